package access

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"

	"github.com/meshvault/meshvault/internal/config"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/ledger"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/settings"
	"github.com/meshvault/meshvault/internal/trust"
)

// The catalog goes back with the data disks. So each node also keeps the revocations that it has
// heard of in a file beside its credentials. It obeys them from its start, and enters again those that
// its site has lost. Nothing undoes a revocation, so the file cannot be wrong, only incomplete.

// revocationTopics is in the order in which a key is entered again: what qualifies a revocation comes before
// it, so that no site sees one without the other, wherever a batch or an exchange ends.
var revocationTopics = []string{completeTopic, revokedKeysTopic, revokedOperatorsTopic, revokedHostsTopic, revokedWithSignerTopic, revokedNodeTopic, revokedTopic}

// revocation is a key of one of the revocationTopics, and a line of the file.
type revocation struct {
	Topic string
	Key   trust.Fingerprint
}

// memory is the file. The zero value keeps nothing.
type memory struct {
	path string
	log  *slog.Logger

	mu  sync.Mutex
	all map[revocation]bool
	// version is that of the catalog when all was last filled in.
	version uint64
	// unsaved says that the file lacks some of all, and warned that the log has said so.
	unsaved, warned bool
}

// Remember has the node keep the revocations in a file, and obey those that it holds. Call it before the node serves.
func (s *Service) Remember(path string, log *slog.Logger) error {
	text, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("reading this node's list of revocations: %w", err)
	}
	all := map[revocation]bool{}
	for line := range strings.Lines(string(text)) {
		topic, key, _ := strings.Cut(strings.TrimSpace(line), " ")
		if rev := (revocation{topic, trust.Fingerprint(key)}); slices.Contains(revocationTopics, topic) && rev.Key.Valid() {
			all[rev] = true
		}
	}
	s.memory = memory{path: path, log: log, all: all}
	s.register.remembered = maps.Clone(all)
	s.copyRevokedNodes()
	return nil
}

// remember adds to the file what this node's state has and it lacks.
func (s *Service) remember() {
	m := &s.memory
	if m.path == "" {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	before := len(m.all)
	s.group.Look(func(r kv.Reader) {
		if version := ledger.Version(r); version != m.version {
			m.version = version
			for _, topic := range revocationTopics {
				for setting := range settings.All(r, topic) {
					m.all[revocation{topic, trust.Fingerprint(setting.Key)}] = true
				}
			}
		}
	})
	if len(m.all) > before || m.unsaved {
		m.save()
	}
}

func (m *memory) save() {
	lines := make([]string, 0, len(m.all))
	for rev := range m.all {
		lines = append(lines, fmt.Sprintln(rev.Topic, rev.Key))
	}
	slices.Sort(lines)
	err := config.WriteFile(m.path, []byte(strings.Join(lines, "")))
	if m.unsaved = err != nil; m.unsaved && !m.warned {
		m.warned = true
		m.log.Warn("can't keep the revocations beside node.toml, so older data disks would undo them", "error", err)
	}
}

// revokeAgain enters lines as they are, and audits nothing.
func (reg Register) revokeAgain() consensus.Command[[]revocation, rpc.Empty] {
	return consensus.Revocation("access.revoke-again", func(tx kv.Tx, all *[]revocation) error {
		for _, rev := range *all {
			if reg.recorded(tx, rev) {
				continue
			}
			if err := settings.Set(reg.Catalog.Log, tx, rev.Topic, string(rev.Key), []byte{1}); err != nil {
				return err
			}
		}
		return nil
	})
}

// lost returns what this node remembered at its start and the site lacks, in the order in which to enter it.
func (reg Register) lost(r kv.Reader) []revocation {
	all := slices.SortedFunc(maps.Keys(reg.remembered), func(a, b revocation) int {
		return cmp.Or(cmp.Compare(a.Key, b.Key), slices.Index(revocationTopics, a.Topic)-slices.Index(revocationTopics, b.Topic))
	})
	return slices.DeleteFunc(all, func(rev revocation) bool { return reg.recorded(r, rev) })
}

// restoreRevocations gives the site what it has lost.
func (s *Service) restoreRevocations(ctx context.Context) error {
	var lost []revocation
	s.group.Look(func(r kv.Reader) { lost = s.register.lost(r) })
	return s.enterRevocations(ctx, lost)
}

func (s *Service) enterRevocations(ctx context.Context, all []revocation) error {
	for batch := range slices.Chunk(all, revocationsAtOnce) {
		if _, err := s.register.revokeAgain().Propose(ctx, s.group, &batch); err != nil {
			return err
		}
	}
	return nil
}
