// Package expiry runs the catalog's rules for expiry on a node. It serves
// forget, undelete, hold, lock and changes of membership, and its leader counts the
// trash period and the locks, releases what is due and does the catalog's background work.
// Package collect reclaims the space of what the catalog has freed.
package expiry

import (
	"cmp"
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/mesh/gossip"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/lockclock"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/members"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/rebuild"
)

// Config is what a node's expiry is built from.
type Config struct {
	Catalog *catalog.Catalog
	// Group must know Commands.
	Group  *consensus.Group
	Gossip *gossip.Gossip
	Mux    *rpc.Mux
	// Client reaches the site's nodes.
	Client *rpc.Client
	// Clock runs while this node leads. The default has lockclock.System.
	Clock *lockclock.Clock
	// Trash is how long this site lets an expired snapshot be undeleted.
	Trash time.Duration
	// Unexplained, if set, says which shards hold backups that no catalog knows, or returns "".
	Unexplained func(context.Context) string
	// Stranded, if set, returns those of such backups that an old catalog on this site's disks names.
	Stranded func(context.Context) []api.Brief
	Log      *slog.Logger
}

// Expiry is one node's part.
type Expiry struct {
	config   Config
	commands commands
	// examined is the time.Duration from which expiries have yet to be searched for orphans.
	examined atomic.Int64
}

// New serves operators on config.Mux. Run does the leader's work.
func New(config Config) *Expiry {
	config.Log = cmp.Or(config.Log, slog.New(slog.DiscardHandler))
	config.Clock = cmp.Or(config.Clock, &lockclock.Clock{Source: lockclock.System})
	e := &Expiry{config: config, commands: newCommands(config.Catalog)}
	e.serveSnapshots()
	e.serveSites()
	tickNow.Handle(config.Mux, e.serveTick)
	askAges.Handle(config.Mux, e.serveAges)
	leaderAges.Handle(config.Mux, e.serveLeaderAges)
	return e
}

type commands struct {
	forget, undelete, hold, unhold, rescue consensus.Command[api.IDs, rpc.Empty]

	tick    consensus.Command[time.Duration, rpc.Empty]
	start   consensus.Command[startRequest, rpc.Empty]
	release consensus.Command[releaseRequest, rpc.Empty]
	prolong consensus.Command[[]record.Dot, rpc.Empty]
	restate consensus.Command[[]record.Expiry, rpc.Empty]
	tidy    consensus.Command[rpc.Empty, rpc.Empty]
	tally   consensus.Command[rpc.Empty, rpc.Empty]
	fresh   consensus.Command[rpc.Empty, rpc.Empty]
	join    consensus.Command[record.Site, rpc.Empty]
	retire  consensus.Command[[]string, rpc.Empty]

	lock         consensus.Command[locking, rpc.Empty]
	advanceLocks consensus.Command[catalog.LockTime, rpc.Empty]
	answerAges   consensus.Command[catalog.AgeAnswer, rpc.Empty]

	intend                     consensus.Command[members.Intent, rpc.Empty]
	dropIntent, retireIntended consensus.Command[record.Key, rpc.Empty]
}

type startRequest struct {
	Now   time.Duration
	Lives []record.Dot
}

// releaseRequest carries the trash period, since nodes' configurations may differ.
type releaseRequest struct {
	Lives []record.Dot
	Trash time.Duration
}

// Commands returns what the site's Raft group must know to apply.
func Commands(c *catalog.Catalog) []consensus.AnyCommand {
	all := newCommands(c)
	return []consensus.AnyCommand{
		all.forget, all.undelete, all.hold, all.unhold, all.rescue, all.tick, all.start, all.release, all.restate, all.tidy, all.fresh, all.join, all.retire,
		all.intend, all.dropIntent, all.retireIntended, all.tally, all.lock, all.advanceLocks, all.prolong, NoteGuest(c),
		all.answerAges,
	}
}

// NoteGuest returns the command for catalog.Trash.NoteGuest.
func NoteGuest(c *catalog.Catalog) consensus.Command[record.ID, rpc.Empty] {
	return consensus.Command[record.ID, rpc.Empty]{Kind: "catalog.guest", Format: 5, Apply: func(tx kv.Tx, _ consensus.Position, id *record.ID) (*rpc.Empty, error) {
		c.Trash.NoteGuest(tx, *id)
		return &rpc.Empty{}, nil
	}}
}

// UnlessOvertaken returns a command that is refused if its snapshots have other lives than its proposer saw.
func UnlessOvertaken(c *catalog.Catalog, kind string, apply func(kv.Tx, ...record.ID) error) consensus.Command[api.IDs, rpc.Empty] {
	return unlessOvertaken(c, kind, func(tx kv.Tx, req *api.IDs) error { return apply(tx, req.IDs...) })
}

func unlessOvertaken(c *catalog.Catalog, kind string, apply func(kv.Tx, *api.IDs) error) consensus.Command[api.IDs, rpc.Empty] {
	return consensus.Change(kind, func(tx kv.Tx, req *api.IDs) error {
		if err := c.Lives.Check(tx, req.IDs, req.Lives); err != nil && len(req.Lives) > 0 {
			return err
		}
		return apply(tx, req)
	})
}

func newCommands(c *catalog.Catalog) commands {
	byID := func(kind string, apply func(kv.Tx, ...record.ID) error) consensus.Command[api.IDs, rpc.Empty] {
		return consensus.Change(kind, func(tx kv.Tx, req *api.IDs) error { return apply(tx, req.IDs...) })
	}
	return commands{
		prolong: consensus.Command[[]record.Dot, rpc.Empty]{Kind: "catalog.prolong", Format: 5, Apply: func(tx kv.Tx, _ consensus.Position, lives *[]record.Dot) (*rpc.Empty, error) {
			c.Trash.Prolong(tx, *lives)
			return &rpc.Empty{}, nil
		}},
		forget:   UnlessOvertaken(c, "catalog.forget.2", c.Lives.Forget),
		undelete: byID("catalog.undelete.2", c.Lives.Undelete),
		hold:     consensus.Change("catalog.hold.2", func(tx kv.Tx, req *api.IDs) error { return hold(c, tx, req.Reason, req.IDs) }),
		unhold: unlessOvertaken(c, "catalog.unhold", func(tx kv.Tx, req *api.IDs) error {
			return c.Lives.UnholdFor(tx, req.Reason, req.IDs...)
		}),
		rescue: byID("catalog.rescue", c.Retrials.Rescue),
		lock:   consensus.Change("catalog.lock", func(tx kv.Tx, l *locking) error { return c.Lives.Lock(tx, l.Lock, l.IDs...) }),
		advanceLocks: consensus.Change("catalog.advance-locks", func(tx kv.Tx, now *catalog.LockTime) error {
			c.Trash.Tick(tx, now.Running) // A new leader counts on from there.
			c.Lives.AdvanceLocks(tx, *now)
			return nil
		}),
		answerAges: consensus.Command[catalog.AgeAnswer, rpc.Empty]{
			Kind: "catalog.answer-ages", Format: 7,
			Apply: func(tx kv.Tx, _ consensus.Position, a *catalog.AgeAnswer) (*rpc.Empty, error) {
				c.Lives.AnswerAges(tx, a)
				return &rpc.Empty{}, nil
			},
		},
		tick: consensus.Change("catalog.tick.2", func(tx kv.Tx, now *time.Duration) error {
			c.Trash.Tick(tx, *now)
			return nil
		}),
		start: consensus.Command[startRequest, rpc.Empty]{Kind: "catalog.start-trash", Format: 6, Apply: func(tx kv.Tx, _ consensus.Position, req *startRequest) (*rpc.Empty, error) {
			c.Trash.Start(tx, req.Now, req.Lives)
			return &rpc.Empty{}, nil
		}},
		release: consensus.Irreversible(consensus.Change("catalog.release", func(tx kv.Tx, req *releaseRequest) error {
			c.Trash.Release(tx, notOnHold(c, tx, req.Lives), req.Trash)
			return nil
		})),
		restate: consensus.Change("catalog.restate", func(tx kv.Tx, expiries *[]record.Expiry) error {
			c.Retrials.Restate(tx, *expiries)
			return nil
		}),
		tidy: consensus.Change("catalog.tidy.4", func(tx kv.Tx, _ *rpc.Empty) error {
			c.Log.Tidy(tx)
			return nil
		}),
		tally: consensus.Change("catalog.tally", func(tx kv.Tx, _ *rpc.Empty) error {
			c.Tallies.Extend(tx)
			return nil
		}),
		fresh:  consensus.Change("catalog.new", func(tx kv.Tx, _ *rpc.Empty) error { return rebuild.DeclareNew(c.Mesh, c.Log, tx) }),
		join:   consensus.Change("catalog.join", func(tx kv.Tx, site *record.Site) error { return c.Mesh.Join(c.Log, tx, *site) }),
		retire: consensus.Change("catalog.retire.2", func(tx kv.Tx, sites *[]string) error { return c.Mesh.Retire(c.Log, tx, *sites...) }),
		intend: consensus.Change("catalog.intend", func(tx kv.Tx, intent *members.Intent) error {
			members.Intend(tx, *intent)
			return nil
		}),
		dropIntent: consensus.Change("catalog.drop-intent", func(tx kv.Tx, key *record.Key) error {
			members.DropIntent(tx, *key)
			return nil
		}),
		retireIntended: consensus.Change("catalog.retire-intended", func(tx kv.Tx, key *record.Key) error { return c.Mesh.RetireAsIntended(c.Log, tx, *key) }),
	}
}
