package gate_test

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/manifest/manifesttest"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus/consensustest"
	"github.com/meshvault/meshvault/internal/site/keeper"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/pin"
	"github.com/meshvault/meshvault/internal/site/store/storetest"
	"github.com/meshvault/meshvault/internal/snapshots/gate"
	"github.com/meshvault/meshvault/internal/wait"
	"github.com/meshvault/meshvault/test/virtual"
)

// backup takes a host's snapshot through the gate, as ingest does.
type backup struct {
	t       *testing.T
	s       *meshtest.Site
	key     record.Key
	base    record.ID
	lastOld packtable.Number
	// asked counts the shards that the nodes were asked to check.
	asked atomic.Int64
	// silent is a node that makes no review, or zero.
	silent atomic.Uint64
}

func begin(t *testing.T, s *meshtest.Site) *backup {
	t.Helper()
	b := &backup{t: t, s: s, key: record.NewKey(), lastOld: s.Lead().Store.Table.Summary().Last}
	for _, n := range s.Running() {
		n.Mux.Intercept(func(_ context.Context, call rpc.Request, handle func() error) error {
			if call.Path == keeper.Inspect.Path {
				b.asked.Add(int64(len(call.Body.(*keeper.ReadRequest).Wants)))
			} else if call.Path == keeper.Review.Path && b.silent.Load() == n.Group.Self().ID {
				return rpc.Errorf(rpc.Busy, "it is recording a lost disk")
			}
			return handle()
		})
	}
	opened, err := s.Lead().Gate.Begin(t.Context(), gate.Opening{Host: "h", Dataset: "d", Key: b.key, Afresh: true})
	meshtest.Must(t, err)
	b.base = opened.Base
	return b
}

// runFor keeps the backup's pin for a while.
func (b *backup) runFor(d time.Duration) {
	for end := time.Now().Add(d); time.Now().Before(end) && wait.Sleep(b.t.Context(), pin.Lease/2); {
		_, err := pin.Renew.Propose(b.t.Context(), b.s.Leader().Group, &pin.Pin{Key: b.key})
		meshtest.Must(b.t, err)
	}
}

// confirm calls meanwhile, if set, while the first claim is on its way to the log.
func (b *backup) confirm(snap *meshtest.Snapshot, meanwhile func()) {
	b.t.Helper()
	g, ctx := b.s.Lead().Gate, b.t.Context()
	proof, err := g.Check(ctx, gate.Check{Root: snap.Root, Base: b.base, FromHost: true, Found: func(manifest.Item, bool) error { return nil }})
	meshtest.Must(b.t, err)
	draft := record.Snapshot{Host: "h", Dataset: "d", Key: b.key, Root: snap.Root, Time: time.Now()}
	for _, data := range snap.Chunks {
		draft.Bytes += uint64(len(data))
	}
	if !b.base.IsZero() {
		draft.Parents = []record.ID{b.base}
	}
	var once sync.Once
	meshtest.Must(b.t, g.Confirm(ctx, gate.Write{
		Host: "h", Charge: gate.Prepaid, Reuse: gate.Reuse{Snapshot: &draft, Base: b.base, LastOld: b.lastOld, Key: b.key, Proof: proof},
		Propose: func(c gate.Claim) (err error) {
			if meanwhile != nil {
				once.Do(meanwhile)
			}
			snap.ID, err = g.Commit(ctx, draft, c, record.Added{})
			return err
		},
	}))
}

// first saves a tree, and returns its one pack once that has all its shards.
func first(t *testing.T, s *meshtest.Site, tree manifesttest.Tree) (*meshtest.Snapshot, *packtable.Pack) {
	b := begin(t, s)
	snap := s.Upload(meshtest.Build(tree))
	b.confirm(snap, nil)
	return snap, lastPack(s)
}

func lastPack(s *meshtest.Site) (p *packtable.Pack) {
	table := s.Lead().Store.Table
	s.Eventually("all its shards", func() bool {
		p = table.Pack(table.Summary().Last)
		return len(p.Shape().Holders) == len(p.Shards)
	})
	return p
}

// holders returns the followers that have a shard of p.
func holders(s *meshtest.Site, p *packtable.Pack) []*consensustest.Node {
	return slices.DeleteFunc(s.Running(), func(n *consensustest.Node) bool {
		return n == s.Leader() || !slices.Contains(p.Shape().Holders, n.Group.Self().ID)
	})
}

func TestALoneSiteReadsOnlyReusedDataThatLacksThreeSpares(t *testing.T) {
	type site struct {
		*meshtest.Site
		*backup
		own *packtable.Pack
	}
	spoilOwn := func(s site) { spoil(s.t, s.Site, s.own, holders(s.Site, s.own)[0]) }
	for name, c := range map[string]struct {
		nodes             int
		before, meanwhile func(site)
		reads             bool
	}{
		"twelve nodes":   {nodes: 12},
		"seven nodes":    {nodes: 7},
		"six nodes":      {nodes: 6, reads: true},
		"a node is down": {nodes: 7, reads: true, before: func(s site) { killHolder(s.Site, s.own) }},
		"a node is silent": {nodes: 7, reads: true, before: func(s site) {
			s.silent.Store(holders(s.Site, s.own)[0].Group.Self().ID)
		}},
		"a shard is bad":                     {nodes: 7, reads: true, before: spoilOwn},
		"a shard goes bad during the commit": {nodes: 7, reads: true, meanwhile: spoilOwn},
		"a shard of another host is bad": {nodes: 7, before: func(s site) {
			other := meshtest.Build(adding(nil, 7))
			other.Host = "other"
			s.Save(other)
			p := lastPack(s.Site)
			spoil(s.t, s.Site, p, holders(s.Site, p)[0])
		}},
	} {
		for _, onBase := range []bool{true, false} {
			virtual.Run(t, name+map[bool]string{false: ", without a base"}[onBase], func(t *testing.T) {
				_, sites := meshtest.Start(t, meshtest.Options{Nodes: c.nodes, Idle: []string{"repair"}})
				s, tree := site{Site: sites[0]}, adding(nil, 1)
				_, s.own = first(t, s.Site, tree)
				if s.backup = begin(t, s.Site); !onBase {
					s.base = record.ID{}
				}
				snap := s.Upload(meshtest.Build(adding(tree, 2)))
				if c.before != nil {
					c.before(s)
				}
				s.confirm(snap, func() {
					if c.meanwhile != nil {
						c.meanwhile(s)
					}
				})
				if asked := s.asked.Load(); asked > 0 != c.reads {
					t.Errorf("the nodes checked %d shards", asked)
				}
			})
		}
	}
}

func TestUnreadDataSurvivesRotOnTwoNodesAndTheLossOfAThird(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		_, sites := meshtest.Start(t, meshtest.Options{Nodes: 7, Idle: []string{"repair"}})
		s := sites[0]
		snap, p := first(t, s, adding(nil, 1))
		for _, n := range s.Running() {
			n.Mux.Intercept(func(_ context.Context, call rpc.Request, handle func() error) error {
				if call.Path == keeper.Review.Path { // A review would notice that the files were written to, which real rot doesn't show.
					return nil
				}
				return handle()
			})
		}
		nodes := holders(s, p)
		for _, n := range nodes[:2] {
			i := slices.IndexFunc(p.Shards, func(s packtable.Shard) bool { return s.Node == n.Group.Self().ID })
			k := s.Parts(n).Store.Keeper
			storetest.Editor(t, k.Shards, p, i)(k.FS, storetest.Erase)
		}
		(&backup{t: t, s: s, key: record.NewKey(), base: snap.ID, lastOld: p.Number}).confirm(snap, nil)
		s.Kill(nodes[2].Index)
		s.Restore(snap)
	})
}

func TestTheBasesOfNewPatchesNeedThreeSparesToo(t *testing.T) {
	for name, spoiled := range map[string]bool{"three": false, "two": true} {
		virtual.Run(t, name, func(t *testing.T) {
			_, sites := meshtest.Start(t, meshtest.Options{Nodes: 7, Idle: []string{"repair"}})
			s := sites[0]
			bases := storetest.Chunks(1, 20, 64<<10)
			old := &meshtest.Snapshot{Chunks: chunk.Map{}}
			for _, c := range bases {
				old.Chunks[c.Name] = c.Data
			}
			s.Upload(old)
			p, b, tree := lastPack(s), begin(t, s), manifesttest.Tree{}
			for _, c := range storetest.Edit(t, s.Lead().Store, bases) {
				tree["/"+c.Name.String()] = manifesttest.File(string(c.Data))
			}
			if lastPack(s).Dependencies == nil {
				t.Fatal("the edited chunks are no patches")
			}
			if spoiled {
				spoil(t, s, p, holders(s, p)[0])
			}
			if b.confirm(s.Upload(meshtest.Build(tree)), nil); b.asked.Load() > 0 != spoiled {
				t.Errorf("the nodes checked %d shards", b.asked.Load())
			}
		})
	}
}

func TestALongBackupReadsThePacksThatItReusesAndNotItsOwn(t *testing.T) {
	for name, reused := range map[string]bool{"its own": false, "those of another running backup": true} {
		virtual.Run(t, name, func(t *testing.T) {
			s := start(t)
			first(t, s, adding(nil, 9))
			b, snap := begin(t, s), meshtest.Build(adding(nil, 1))
			if reused {
				s.Upload(snap)
			}
			lacking, kept, err := s.Lead().Store.Locator.LackingFor(t.Context(), b.key, snap.Blocks())
			meshtest.Must(t, err)
			meshtest.Must(t, kept())
			meshtest.Must(t, s.Lead().Store.Writer.Write(t.Context(), lacking))
			b.runFor(time.Hour + time.Minute)
			if b.confirm(snap, nil); b.asked.Load() > 0 != reused {
				t.Errorf("the nodes checked %d shards", b.asked.Load())
			}
		})
	}
}

func TestANarrowLoneSiteReadsALargeBaseDuringTheBackup(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		var read atomic.Int64
		_, sites := meshtest.Start(t, meshtest.Options{Setup: func(_ *meshtest.Site, n *meshtest.Node) { n.Gate.InspectAtOnce(mib) }})
		s, tree := sites[0], adding(adding(adding(nil, 1), 2), 3)
		night := func(tree manifesttest.Tree) (during, atCommit int64) {
			checked := func() int64 {
				now := int64(s.Lead().Store.Keeper.Inspected())
				return (now - read.Swap(now) + mib/2) / mib
			}
			b := begin(t, s)
			b.runFor(time.Minute)
			during = checked()
			b.confirm(s.Upload(meshtest.Build(tree)), nil)
			return during, checked()
		}
		night(tree)
		for range 2 { // A read from before a backup began does not count for it.
			if during, atCommit := night(tree); during != 3 || atCommit != 0 {
				t.Errorf("of 3 MiB, a node read %d during the backup and %d at the commit", during, atCommit)
			}
		}
		night(adding(adding(nil, 4), 5))
		if during, atCommit := night(adding(adding(nil, 6), 7)); during+atCommit != 0 {
			t.Errorf("for a job that replaces all its files, a node read %d MiB", during+atCommit)
		}
	})
}
