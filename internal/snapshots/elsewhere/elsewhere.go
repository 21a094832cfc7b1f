// Package elsewhere reads chunks by name at other sites: the manifest nodes that a site has no room to store, and those that have rotted.
package elsewhere

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/wait"
)

const (
	// NamesAtOnce is the most chunks that one request to another site names.
	NamesAtOnce = 64
	// A site is asked for the same nodes that many times, after pauses that grow by tryPause.
	tries, tryPause = 3, 250 * time.Millisecond
)

// Ask has this site's leader fetch chunks from another site, since only it keeps account of the links. Replication serves it.
var Ask = rpc.Method[ChunksOrder, ChunksResult]{Path: "/v1/replicate/chunks", Allow: rpc.SiteNodes, Reserve: 8 << 20}

// ChunksOrder names chunks, and the site to ask. Turn counts the earlier tries.
type ChunksOrder struct {
	Site  string
	Turn  int
	Names []chunk.Name
}

// ChunksResult has as its bulk the blocks of those that the site has, unless it has a Failure.
type ChunksResult struct {
	rpc.Bulk
	Failure string
	// Unsure says that a node or disk that is away there may have the others.
	Unsure bool `cbor:",omitzero"`
}

// Nodes is a source of manifest nodes that reads those that are not here from other
// sites. It stores none, and so needs no room. A node that none of them supplies is absent.
type Nodes struct {
	here   chunk.Source
	group  *consensus.Group
	client *rpc.Client
	log    *slog.Logger

	mu sync.Mutex
	// sites are those that have not failed, and unsure those that may have more than they sent.
	sites, unsure []string
	failed        []string
	moved         uint64
}

// NodesWith returns the nodes that are here, at the site of group, and those of some other sites. It works at any node.
func NodesWith(here chunk.Source, group *consensus.Group, client *rpc.Client, sites []string, log *slog.Logger) *Nodes {
	return &Nodes{here: here, group: group, client: client, log: log, sites: slices.Clone(sites)}
}

// Moved returns the bytes that have come from other sites, as they are stored.
func (m *Nodes) Moved() uint64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.moved
}

// Answering returns the sites that have not failed.
func (m *Nodes) Answering() []string {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.Clone(m.sites)
}

// Unsure returns the sites that lacked chunks while a node or disk of theirs was away.
func (m *Nodes) Unsure() []string {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.Clone(m.unsure)
}

// Unheard returns the sites that may have a node which was absent: those that failed, and the Unsure.
func (m *Nodes) Unheard() []string {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.Concat(m.failed, m.unsure)
}

// Get implements chunk.Source.
func (m *Nodes) Get(ctx context.Context, names []chunk.Name) ([][]byte, error) {
	nodes, err := m.here.Get(ctx, names)
	if err != nil {
		return nil, err
	}
	var lacking []chunk.Name
	for i, data := range nodes {
		if data == nil {
			lacking = append(lacking, names[i])
		}
	}
	came, err := m.Fetch(ctx, lacking)
	if err != nil {
		return nil, err
	}
	for i, data := range nodes {
		if data == nil {
			nodes[i] = came[names[i]]
		}
	}
	return nodes, nil
}

// Fetch returns those of the chunks, of any kind, that the other sites have. Several calls may run at once.
func (m *Nodes) Fetch(ctx context.Context, names []chunk.Name) (chunk.Map, error) {
	came := chunk.Map{}
	for batch := range slices.Chunk(slices.Clone(names), NamesAtOnce) {
		for _, site := range m.Answering() {
			if err := m.ask(ctx, site, batch, came); err != nil {
				return nil, err
			}
			if batch = slices.DeleteFunc(batch, func(name chunk.Name) bool { return came[name] != nil }); len(batch) == 0 {
				break
			}
		}
	}
	return came, nil
}

// ask adds what a site has of some nodes to came. It returns an error only if the fault is this site's.
func (m *Nodes) ask(ctx context.Context, site string, names []chunk.Name, came chunk.Map) error {
	var why error
	for turn := range tries {
		result, err := consensus.CallLeader(ctx, m.group, m.client, Ask, &ChunksOrder{site, turn, names})
		if err != nil {
			return err
		}
		if result.Failure != "" {
			why = errors.New(result.Failure)
			wait.Sleep(ctx, time.Duration(turn)*tryPause)
			continue
		}
		var blocks []block.Block
		if blocks, why = block.DecodeAll(result.Bytes()); why != nil {
			continue
		}
		for _, b := range blocks {
			for _, c := range b.Chunks {
				came[c.Name] = c.Data
			}
		}
		m.noteAnswer(site, result)
		return nil
	}
	m.log.Info("can't read chunks at another site", "site", site, "error", why)
	m.mu.Lock()
	defer m.mu.Unlock()
	if i := slices.Index(m.sites, site); i >= 0 {
		m.sites, m.failed = slices.Delete(m.sites, i, i+1), append(m.failed, site)
	}
	return ctx.Err()
}

func (m *Nodes) noteAnswer(site string, result *ChunksResult) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if result.Unsure && !slices.Contains(m.unsure, site) {
		m.unsure = append(m.unsure, site)
	}
	m.moved += uint64(len(result.Bytes()))
}
