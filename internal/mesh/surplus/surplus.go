// Package surplus drops the copies that a site has of hosts which it does not keep. Its leader
// asks their keepers whether they show them, and the leaders of those answer.
// catalog.Surplus has the rules, and package collect reclaims the space.
package surplus

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/mesh/gossip"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/follow"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/roster"
	"github.com/meshvault/meshvault/internal/site/store"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/wait"
)

const (
	// The leader rests for leastRest between two turns, and looking for surplus takes at most one part in restRatio of the time.
	leastRest, restRatio = time.Second, 10
	// A dataset whose surplus stays is looked at again after retryAfter, and then ever more seldom.
	retryAfter, longestRetry = time.Second, time.Minute
	// batch bounds the snapshots of one question.
	batch = 1000
	// A keeper waits for the asker's records for recordsTime, and the asker for the answer for answerTime.
	recordsTime, answerTime = 5 * time.Second, 30 * time.Second
)

var (
	askShown = rpc.Method[catalog.Question, []record.ID]{Path: "/v1/mesh/shown", Allow: rpc.MeshNodes}
	passOn   = rpc.Method[catalog.Question, []record.ID]{Path: "/v1/surplus/shown", Allow: rpc.SiteNodes}
	dropping = &consensus.Bulk{Least: 32, Most: 128}
)

// Config is what a node's part is built from.
type Config struct {
	Catalog *catalog.Catalog
	// Group must know Commands.
	Group  *consensus.Group
	Gossip *gossip.Gossip
	Mux    *rpc.Mux
	// Client reaches the nodes of this site.
	Client *rpc.Client
	// CheckRot is gate.Gate.CheckRot.
	CheckRot func(ctx context.Context, e, sound *catalog.Entry) error
	// Health is that of the site's store.
	Health *store.Health
	// Trash is the site's trash period.
	Trash time.Duration
	// Settle returns once the site's disks alone would list all that this node shows.
	Settle func(context.Context) error
	Log    *slog.Logger
}

// Service is one node's part.
type Service struct {
	config Config
	vetter vetter
}

// New answers the other sites on config.Mux. Run does the leader's work.
func New(config Config) *Service {
	config.Log = cmp.Or(config.Log, slog.New(slog.DiscardHandler))
	s := &Service{config: config, vetter: vetter{wake: make(chan struct{}, 1), sound: map[record.ID]time.Time{}}}
	askShown.Handle(config.Mux, func(ctx context.Context, q *catalog.Question) (*[]record.ID, error) {
		return consensus.CallLeader(ctx, config.Group, config.Client, passOn, q) // It remembers the looks for rot.
	})
	passOn.Handle(config.Mux, s.answer)
	return s
}

// Commands returns what the site's Raft group must know to apply.
func Commands(c *catalog.Catalog) []consensus.AnyCommand { return []consensus.AnyCommand{drop(c)} }

func drop(c *catalog.Catalog) consensus.Command[catalog.Handover, int] {
	return consensus.Command[catalog.Handover, int]{Kind: "catalog.drop", Format: 6, Irreversible: true, Apply: func(tx kv.Tx, _ consensus.Position, h *catalog.Handover) (*int, error) {
		return new(c.Surplus.Drop(tx, h)), nil
	}}
}

// answer says which snapshots this site shows. The asker deletes its own on that word, so the
// site must be able to read them after the loss of a node, and must still list them after the loss of its flash.
func (s *Service) answer(ctx context.Context, q *catalog.Question) (*[]record.ID, error) {
	var shown []record.ID
	for deadline := time.Now().Add(recordsTime); ; {
		changed := s.config.Group.Changed()
		err := s.config.Group.Read(ctx, func(r kv.Reader) (err error) {
			shown, err = s.config.Catalog.Surplus.Answer(r, q)
			shown = s.vetted(r, shown)
			return err
		})
		if err == nil {
			break
		}
		if rpc.CodeOf(err) != rpc.Busy || !time.Now().Before(deadline) || !wait.Nap(ctx, time.Until(deadline), changed) {
			return nil, err
		}
	}
	if !s.config.Gossip.Readable() {
		return nil, rpc.Errorf(rpc.DisksAway, "site %s can't read all of its data", s.config.Catalog.Site)
	}
	shown, err := s.withSpares(ctx, shown)
	if err != nil {
		return nil, err
	}
	return &shown, s.config.Settle(ctx)
}

// withSpares returns those of some snapshots whose hosts' data has a spare on the nodes that answer now, as a commit would need.
func (s *Service) withSpares(ctx context.Context, ids []record.ID) ([]record.ID, error) {
	if len(ids) == 0 {
		return nil, nil
	}
	spared := func(nodes *roster.View) (spared []record.ID) {
		s.config.Group.Look(func(r kv.Reader) {
			lookup, byHost := s.config.Catalog.Snapshots.Lookups(r), map[string]bool{}
			spared = slices.DeleteFunc(slices.Clone(ids), func(id record.ID) bool {
				e, known := lookup(id)
				host := e.Snapshot.Host
				if _, judged := byHost[host]; !judged {
					byHost[host] = s.config.Health.HaveSpares(r, nodes, host, nil)
				}
				return !known || !byHost[host]
			})
		})
		return spared
	}
	nodes, err := s.config.Health.Witnesses(ctx, func(nodes *roster.View) bool { return len(spared(nodes)) == len(ids) })
	if err != nil {
		return nil, err
	}
	return spared(nodes), nil
}

// Run drops surplus copies whenever this node leads, until ctx ends.
func (s *Service) Run(ctx context.Context) { s.config.Group.WhileLeader(ctx, s.lead) }

// watch has the datasets that may have surplus, and when each is due.
type watch struct {
	epoch uint64
	mark  follow.Mark
	due   map[catalog.DatasetName]retry
}

type retry struct {
	at    time.Time
	pause time.Duration
}

// advance adds the datasets that have changed, or all after a change of the rules.
func (w *watch) advance(c *catalog.Catalog, r kv.Reader) {
	if !catalog.Ruled(r) {
		*w = watch{}
		return
	}
	names, all, mark := catalog.DatasetChanges.Since(r, w.mark)
	if epoch := catalog.PlacementEpoch(r); all || epoch != w.epoch {
		names, w.epoch, w.due = slices.Collect(c.Snapshots.Datasets(r, catalog.DatasetName{})), epoch, map[catalog.DatasetName]retry{}
	}
	w.mark = mark
	keeps := c.Snapshots.Keeping(r, c.Site)
	for _, name := range names {
		if !keeps(name.Host) {
			w.due[name] = retry{}
		}
	}
}

func (s *Service) lead(ctx context.Context) {
	var vetting sync.WaitGroup
	defer vetting.Wait()
	for range vetLanes {
		vetting.Go(func() { s.vet(ctx) })
	}
	var w watch
	for rest := leastRest; wait.Sleep(ctx, rest); {
		s.config.Group.Look(func(r kv.Reader) { w.advance(s.config.Catalog, r) })
		rest = max(leastRest, restRatio*s.turn(ctx, &w))
	}
}

// turn hands over the surplus of the datasets that are due. It returns the time that it has spent on looking for that.
func (s *Service) turn(ctx context.Context, w *watch) (looking time.Duration) {
	var ids []record.ID
	silent := map[string]bool{}
	flush := func() {
		for part := range slices.Chunk(ids, batch) {
			if err := s.handOver(ctx, part, silent); err != nil && ctx.Err() == nil {
				s.config.Log.Debug("surplus copies were not dropped", "error", err)
			}
		}
		ids = nil
	}
	for _, name := range slices.SortedFunc(maps.Keys(w.due), catalog.DatasetName.Compare) {
		began, last := time.Now(), w.due[name]
		if began.Before(last.at) || ctx.Err() != nil {
			continue
		}
		var surplus []record.ID
		s.config.Group.Look(func(r kv.Reader) { surplus = s.config.Catalog.Surplus.Of(r, name) })
		ids = append(ids, surplus...)
		pause := min(max(2*last.pause, retryAfter), longestRetry)
		if w.due[name] = (retry{began.Add(pause), pause}); len(surplus) == 0 {
			delete(w.due, name)
		}
		if looking += time.Since(began); len(ids) >= batch {
			flush()
		}
	}
	flush()
	return min(looking, longestRetry)
}

// handOver asks the keepers about some snapshots, and drops those that all of them show. It notes the keepers that fail to answer, and does not ask those.
func (s *Service) handOver(ctx context.Context, ids []record.ID, silent map[string]bool) (err error) {
	c := s.config.Catalog
	var h catalog.Handover
	var questions map[string]*catalog.Question
	s.config.Group.Look(func(r kv.Reader) { h, questions, err = c.Surplus.Ask(r, ids) })
	if err != nil || len(questions) == 0 {
		return err
	}
	maps.DeleteFunc(questions, func(site string, _ *catalog.Question) bool { return silent[site] })
	var mu sync.Mutex
	var calls sync.WaitGroup
	for site, q := range questions {
		calls.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, answerTime)
			defer cancel()
			shown, err := gossip.Ask(ctx, s.config.Gossip, site, askShown, q)
			mu.Lock()
			defer mu.Unlock()
			if silent[site] = err != nil; err == nil {
				h.Hear(site, *shown)
			} else {
				s.config.Log.Debug("a keeper has not answered for surplus copies", "site", site, "error", err)
			}
		})
	}
	calls.Wait()
	h.Trash = s.config.Trash
	s.config.Group.Look(func(r kv.Reader) { h.Copies = c.Surplus.Droppable(r, &h) })
	return consensus.InParts(ctx, s.config.Group, dropping, h.Copies, func(ctx context.Context, part []catalog.SurplusCopy) error {
		some := h
		some.Copies = part
		dropped, err := drop(c).Propose(ctx, s.config.Group, &some)
		if err == nil {
			s.config.Log.Debug("dropped surplus copies", "snapshots", *dropped)
		}
		return err
	})
}
