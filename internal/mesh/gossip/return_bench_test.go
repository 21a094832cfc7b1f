package gossip_test

import (
	"context"
	"flag"
	"fmt"
	"log/slog"
	"os"
	"runtime/pprof"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/mesh/expiry"
	"github.com/meshvault/meshvault/internal/mesh/gossip"
	"github.com/meshvault/meshvault/internal/mesh/gossip/gossiptest"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/consensus/consensustest"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/ledger"
	"github.com/meshvault/meshvault/internal/version"
	"github.com/meshvault/meshvault/internal/wait"
)

var (
	returnHosts = flag.Int("hosts", 12_000, "the hosts of BenchmarkReturn and BenchmarkMassExpiry")
	farNights   = flag.Int("far-nights", 12, "the far site's own nights in BenchmarkReturn; with none, the others leave it the machine")
	farNodes    = flag.Int("far-nodes", 1, "the far site's nodes")
	busyApplier = flag.Duration("busy", 0, "how long each of the far site's appliers spends on other entries in each 10 ms of BenchmarkReturn")
	profilePath = flag.String("return-profile", "", "a file for the CPU profile of the timed part alone")
	syncTime    = flag.Duration("sync", 0, "the time that is added to each sync of a log")
)

// backupsCommand commits and judges a snapshot of each host.
func backupsCommand(c *catalog.Catalog) consensus.Command[[]record.Snapshot, []record.ID] {
	return consensus.Command[[]record.Snapshot, []record.ID]{Kind: "backups", Apply: func(tx kv.Tx, _ consensus.Position, all *[]record.Snapshot) (*[]record.ID, error) {
		var ids []record.ID
		for _, s := range *all {
			id, err := c.Listings.CommitAdding(tx, s, record.Added{Stored: 1 << 28, Wire: 1 << 27})
			if err != nil {
				return nil, err
			}
			renewed := []byte("\x01\x02\x01\x01\x03\x01\x02\x01\x01\x01\x02\x01")
			c.Listings.Judge(tx, record.Judgement{ID: id, Verdict: record.Verdict{Judged: true, Compared: s.Parents, Backups: 12, Renewed: [2][]byte{renewed, renewed}}})
			ids = append(ids, id)
		}
		return &ids, nil
	}}
}

// copiesCommand lists snapshots, each in a record of its own, as on a real night.
func copiesCommand(c *catalog.Catalog) consensus.Command[[]record.ID, rpc.Empty] {
	return consensus.Change("copies", func(tx kv.Tx, ids *[]record.ID) error {
		for _, id := range *ids {
			c.Listings.List(tx, id)
		}
		return nil
	})
}

// playNights has a site back its hosts up, and others copy the snapshots. It returns those, night by night.
func playNights(b *testing.B, nights, hosts int, origin *gossiptest.Site, others ...*gossiptest.Site) (all []record.ID) {
	const atOnce = 200
	heads := make([][]record.ID, hosts)
	for first := 0; first < nights*hosts; first += atOnce {
		var snapshots []record.Snapshot
		for i := first; i < first+atOnce; i++ {
			began := time.Unix(1_800_000_000+int64(i/hosts*86_400+i%hosts*10), 0)
			snapshots = append(snapshots, record.Snapshot{
				Host: fmt.Sprintf("host-%05d.%s", i*7919%hosts, origin.Catalog.Site), Dataset: "default", Time: began, Started: began, Previous: began,
				Paths: [][]byte{[]byte("/srv")}, Parents: heads[i%hosts], Key: record.NewKey(), Root: [32]byte{1}, MadeBy: record.Job{1},
				Files: 50_000, Bytes: 1 << 34, Began: 1, Recipe: 1 << 60, Machine: 1 << 60,
			})
		}
		ids, err := backupsCommand(origin.Catalog).Propose(b.Context(), origin.Leader().Group, &snapshots)
		if err != nil {
			b.Error(err)
			return nil
		}
		all = append(all, *ids...)
		for i, id := range *ids {
			heads[(first+i)%hosts] = []record.ID{id}
		}
		for _, other := range others {
			awaitSnapshot(other, (*ids)[atOnce-1])
			if _, err := copiesCommand(other.Catalog).Propose(b.Context(), other.Leader().Group, ids); err != nil {
				b.Error(err)
			}
		}
	}
	return all
}

var toil = consensus.Change("toil", func(_ kv.Tx, long *time.Duration) error {
	time.Sleep(*long)
	return nil
})

func slowSyncs() vfs.FS {
	return errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSyncData && strings.HasSuffix(op.Path, ".log") {
			time.Sleep(*syncTime)
		}
		return nil
	}))
}

// keepBusy gives a site's appliers small entries until ctx ends.
func keepBusy(ctx context.Context, s *gossiptest.Site) {
	var entries sync.WaitGroup
	defer entries.Wait()
	for group := s.Leader().Group; *busyApplier > 0 && wait.Sleep(ctx, 10*time.Millisecond); {
		for range *busyApplier / time.Millisecond {
			entries.Go(func() { _, _ = toil.Propose(ctx, group, new(time.Millisecond)) })
		}
	}
}

func processorTime() time.Duration {
	var used syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &used) // It can't fail for this process.
	return time.Duration(used.Utime.Nano() + used.Stime.Nano())
}

// startFour starts four sites, on real files and at the latest format.
func startFour(b *testing.B, setup func(*gossiptest.Site, *consensustest.Node, *gossip.Gossip)) *gossiptest.Mesh {
	m := gossiptest.Start(b, gossiptest.Options{
		Sites: []string{"a", "b", "c", "far"}, Nodes: 1, NodesAt: map[string]int{"far": *farNodes}, Setup: setup,
		Log:       slog.New(slog.NewTextHandler(os.Stderr, nil)),
		Configure: func(_ int, cfg *consensus.Config) { cfg.FS, cfg.Dir = slowSyncs(), b.TempDir() },
		Commands: func(c *catalog.Catalog) []consensus.AnyCommand {
			return append(expiry.Commands(c), backupsCommand(c), copiesCommand(c), displaceCommand(c), toil)
		},
	})
	for _, s := range m.Sites {
		s.Eventually("the latest format is on", func() bool { return s.Leader().Group.RaiseFormat(b.Context(), version.Latest) == nil })
	}
	m.Spread(m.Sites[0].Commit("first", time.Now()))
	return m
}

// slowest does something every 20 ms until ctx ends, and reports the 99th percentile of its times.
func slowest(ctx context.Context, b *testing.B, unit string, do func()) {
	var took []time.Duration
	for ; len(took) == 0 || ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
		began := time.Now()
		do()
		took = append(took, time.Since(began))
	}
	slices.Sort(took)
	b.ReportMetric(float64(took[len(took)*99/100].Milliseconds()), unit+"-p99")
	b.ReportMetric(float64(took[len(took)-1].Milliseconds()), unit+"-most")
}

// profile starts the CPU profile that -return-profile asks for.
func profile(b *testing.B) (stop func()) {
	if *profilePath == "" {
		return func() {}
	}
	file, err := os.Create(*profilePath)
	if err == nil {
		err = pprof.StartCPUProfile(file)
	}
	if err != nil {
		b.Fatal(err)
	}
	b.Cleanup(func() { _ = file.Close() })
	return pprof.StopCPUProfile
}

func awaitSnapshot(s *gossiptest.Site, id record.ID) {
	for _, known := s.Lookup(id); !known; _, known = s.Lookup(id) {
		time.Sleep(2 * time.Millisecond)
	}
}

// BenchmarkReturn times how long a site, 250 ms from three others, takes to read what it missed in twelve nights. They read its own
// nights meanwhile. It also times commits at that site, and a fresh record's way between two of the others.
func BenchmarkReturn(b *testing.B) {
	const nights, way = 12, 125 * time.Millisecond
	var sent atomic.Int64
	m := startFour(b, func(s *gossiptest.Site, n *consensustest.Node, _ *gossip.Gossip) {
		n.Mux.Intercept(func(ctx context.Context, call rpc.Request, handle func() error) error {
			if request, ok := call.Body.(*gossip.Request); ok && (s.Catalog.Site == "far" || rpc.Caller(ctx).Site == "far") {
				if s.Catalog.Site == "far" {
					sent.Add(int64(len(request.Batch.Steps)))
				}
				time.Sleep(way)
				defer time.Sleep(way)
			}
			return handle()
		})
	})
	near, far := m.Sites[:3], m.Sites[3]
	for b.Loop() {
		b.StopTimer()
		m.Cut(far, near...)
		var work sync.WaitGroup
		work.Go(func() { playNights(b, *farNights, *returnHosts/4, far) })
		for i, s := range near {
			work.Go(func() { playNights(b, nights, *returnHosts/4, s, slices.Delete(slices.Clone(near), i, i+1)...) })
		}
		work.Wait()
		tonight, missed := near[0].Commit("tonight", time.Now()), uint64(0)
		near[0].View(func(r kv.Reader) { far.View(func(at kv.Reader) { missed = ledger.Short(at, ledger.Vector(r)) }) })
		farTonight := far.Commit("tonight", time.Now())
		sent.Store(0)
		time.Sleep(2 * time.Second) // The others' compactions end.
		stopProfile, used := profile(b), processorTime()
		m.Heal()
		b.StartTimer()

		caughtUp, end := context.WithCancel(b.Context())
		work.Go(func() { slowest(caughtUp, b, "ms/commit", func() { far.Commit("local", time.Now()) }) })
		work.Go(func() {
			slowest(caughtUp, b, "ms/record", func() { awaitSnapshot(near[1], near[2].Commit("fresh", time.Now())) })
		})
		work.Go(func() { keepBusy(caughtUp, far) })
		healed := time.Now()
		awaitSnapshot(far, tonight)
		b.ReportMetric(time.Since(healed).Seconds(), "s/in")
		awaitSnapshot(near[1], farTonight)
		end()
		work.Wait()
		stopProfile()
		b.ReportMetric(float64((processorTime()-used).Microseconds())/float64(missed), "µs/record")
		b.ReportMetric(float64(missed), "records")
		b.ReportMetric(float64(sent.Load())/float64(missed), "sent/record")
	}
}

func displaceCommand(c *catalog.Catalog) consensus.Command[[]catalog.Displacement, rpc.Empty] {
	return consensus.Change("displace", func(tx kv.Tx, going *[]catalog.Displacement) error {
		c.Lives.DisplaceKnowing(tx, ledger.Vector(tx), *going)
		return nil
	})
}

// startExpiring is startFour with sites that release and free what has expired, with no trash period.
func startExpiring(b *testing.B) *gossiptest.Mesh {
	return startFour(b, func(s *gossiptest.Site, n *consensustest.Node, g *gossip.Gossip) {
		n.Go(expiry.New(expiry.Config{Catalog: s.Catalog, Group: n.Group, Gossip: g, Mux: n.Mux}).Run)
	})
}

// playToExpire plays fourteen nights at all sites, and returns the expiry of the first twelve.
func playToExpire(b *testing.B, m *gossiptest.Mesh) (going []catalog.Displacement) {
	const nights, kept = 14, 2
	hosts := *returnHosts / 4
	var work sync.WaitGroup
	made := make([][]record.ID, len(m.Sites))
	for i, s := range m.Sites {
		work.Go(func() { made[i] = playNights(b, nights, hosts, s, slices.Delete(slices.Clone(m.Sites), i, i+1)...) })
	}
	work.Wait()
	m.Spread(m.Sites[0].Commit("last", time.Now()))
	for _, ids := range made {
		for i := range hosts * (nights - kept) { // A policy goes host by host.
			host, night := i/(nights-kept), i%(nights-kept)
			going = append(going, catalog.Displacement{ID: ids[night*hosts+host], Successor: ids[(nights-kept)*hosts+host]})
		}
	}
	return going
}

// expireAll has the first site expire snapshots, and waits until all sites have freed them.
func expireAll(b *testing.B, m *gossiptest.Mesh, going []catalog.Displacement) {
	first, parts := m.Sites[0], &consensus.Bulk{Least: 100, Most: 200}
	if err := consensus.InParts(b.Context(), first.Leader().Group, parts, going, func(ctx context.Context, part []catalog.Displacement) error {
		_, err := displaceCommand(first.Catalog).Propose(ctx, first.Leader().Group, &part)
		return err
	}); err != nil {
		b.Fatal(err)
	}
	for _, s := range m.Sites {
		for left := true; left; time.Sleep(10 * time.Millisecond) {
			s.View(func(r kv.Reader) {
				left = s.Catalog.Snapshots.Freed() < uint64(len(going)) || s.Catalog.Snapshots.Counts(r).Trashed > 0
			})
		}
	}
}

// BenchmarkMassExpiry has one of four sites expire twelve of fourteen nights. It times that until all sites have freed them.
func BenchmarkMassExpiry(b *testing.B) {
	m := startExpiring(b)
	for b.Loop() {
		b.StopTimer()
		going := playToExpire(b, m)
		b.StartTimer()

		var work sync.WaitGroup
		began, stopProfile := time.Now(), profile(b)
		freed, end := context.WithCancel(b.Context())
		work.Go(func() { slowest(freed, b, "ms/commit", func() { m.Sites[0].Commit("local", time.Now()) }) })
		expireAll(b, m, going)
		b.ReportMetric(float64(len(going))/time.Since(began).Seconds(), "freed/s")
		end()
		work.Wait()
		stopProfile()
	}
}

// BenchmarkReplay times how long a site that has lost everything takes to read such a history.
func BenchmarkReplay(b *testing.B) {
	m := startExpiring(b)
	wiped := m.Sites[3]
	for b.Loop() {
		b.StopTimer()
		expireAll(b, m, playToExpire(b, m))
		last := m.Sites[0].Commit("newest", time.Now())
		for i := range wiped.Nodes {
			wiped.Wipe(i)
		}
		time.Sleep(2 * time.Second) // The others' compactions end.
		stopProfile, used := profile(b), processorTime()
		b.StartTimer()

		began, snapshots := time.Now(), float64(14**returnHosts)
		for i := range wiped.Nodes {
			wiped.Restart(i)
		}
		awaitSnapshot(wiped, last)
		stopProfile()
		b.ReportMetric(snapshots/time.Since(began).Seconds(), "snapshots/s")
		b.ReportMetric(float64((processorTime()-used).Microseconds())/snapshots, "µs/snapshot")
	}
}
