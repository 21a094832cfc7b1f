package consensus_test

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/consensus/consensustest"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/test/virtual"
)

type pair struct{ Key, Value string }

var put = consensus.Command[pair, consensus.Position]{
	Kind: "test.put",
	Apply: func(tx kv.Tx, at consensus.Position, p *pair) (*consensus.Position, error) {
		tx.Set([]byte("t"+p.Key), []byte(p.Value))
		if p.Value == "refuse" {
			return nil, rpc.Errorf(rpc.Conflict, "refused")
		}
		return &at, nil
	},
}

// count is not idempotent, so it shows whether a proposal was applied twice.
var count = consensus.Command[struct{}, int]{
	Kind: "test.count",
	Apply: func(tx kv.Tx, _ consensus.Position, _ *struct{}) (*int, error) {
		n, _ := kv.Load[int](tx, []byte("n"))
		kv.Store(tx, []byte("n"), n+1)
		return new(n + 1), nil
	},
}

func options(t testing.TB, nodes int) consensustest.Options {
	o := consensustest.Options{
		Nodes: nodes, Commands: []consensus.AnyCommand{put, count},
		OnColdStart: func(tx kv.Tx, at consensus.Position, nonce [16]byte) {
			kv.Store(tx, append([]byte("o"), nonce[:]...), at)
		},
	}
	if os.Getenv("MESHVAULT_TEST_LOG") != "" {
		o.Log = slog.New(slog.NewTextHandler(t.Output(), nil))
	}
	return o
}

func start(t *testing.T, nodes int) *consensustest.Site {
	t.Helper()
	return consensustest.Start(t, options(t, nodes))
}

func within(t testing.TB, d time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), d)
	t.Cleanup(cancel)
	return ctx
}

func patiently(t testing.TB) context.Context { return within(t, 30*time.Second) }

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func write(t testing.TB, n *consensustest.Node, key, value string) {
	t.Helper()
	_, err := put.Propose(patiently(t), n.Group, &pair{key, value})
	check(t, err)
}

// read returns the current values under a prefix of the state.
func read(t testing.TB, n *consensustest.Node, prefix string) map[string]string {
	t.Helper()
	_, err := n.Group.Barrier(patiently(t))
	check(t, err)
	values := map[string]string{}
	n.Group.View(func(r kv.Reader, _ consensus.Position) {
		for key, value := range kv.Prefix(r, []byte(prefix)) {
			values[string(key[len(prefix):])] = string(value)
		}
	})
	return values
}

func expectEverywhere(t testing.TB, s *consensustest.Site, key, want string) {
	t.Helper()
	for _, n := range s.Running() {
		if got := read(t, n, "t")[key]; got != want {
			t.Errorf("%s has %s = %q, want %q", n.Name, key, got, want)
		}
	}
}

// coldStarts returns the positions of their entries.
func coldStarts(t testing.TB, s *consensustest.Site) (all []consensus.Position) {
	t.Helper()
	for _, at := range read(t, s.Leader(), "o") {
		all = append(all, kv.Decode[consensus.Position]([]byte(at)))
	}
	return all
}

// expectColdStarts counts the forming of a site as one, although it may take several on a busy machine.
func expectColdStarts(t testing.TB, s *consensustest.Site, want int) {
	t.Helper()
	var forming, later int
	for _, at := range coldStarts(t, s) {
		if at <= s.Formed {
			forming = 1
		} else {
			later++
		}
	}
	if got := forming + later; got != want {
		t.Errorf("the site has had %d cold starts, want %d", got, want)
	}
}

// roles returns the indexes of a site of three, leader first.
func roles(s *consensustest.Site) (leader, b, c int) {
	leader = s.Leader().Index
	return leader, (leader + 1) % 3, (leader + 2) % 3
}

func TestEverySizeOfSiteCommitsFromEveryNode(t *testing.T) {
	t.Parallel()
	for nodes, voters := range map[int]int{1: 1, 2: 2, 3: 3, 4: 3, 6: 5, 7: 7} {
		virtual.Run(t, fmt.Sprint(nodes), func(t *testing.T) {
			s := start(t, nodes)
			for _, n := range s.Nodes {
				write(t, n, "last", n.Name)
				expectEverywhere(t, s, "last", n.Name)
			}
			if got := len(votersOf(s.Nodes[0])); got != voters {
				t.Errorf("%d voters, want %d", got, voters)
			}
			s.Restart(0)
			expectEverywhere(t, s, "last", s.Nodes[nodes-1].Name)
		})
	}
}

func TestAFailedCommandLeavesNoWrites(t *testing.T) {
	virtual.Test(t, testAFailedCommandLeavesNoWrites)
}

func testAFailedCommandLeavesNoWrites(t *testing.T) {
	s := start(t, 3)
	if _, err := put.Propose(patiently(t), s.Nodes[1].Group, &pair{"k", "refuse"}); rpc.CodeOf(err) != rpc.Conflict {
		t.Errorf("a refusal: %v", err)
	}
	expectEverywhere(t, s, "k", "")
	huge := &pair{Value: string(make([]byte, consensus.MaxCommandBytes))}
	if _, err := put.Propose(patiently(t), s.Nodes[1].Group, huge); rpc.CodeOf(err) != rpc.Invalid {
		t.Errorf("a command over the limit: %v", err)
	}
}

func TestProposalsApplyOnceAcrossLeaderChanges(t *testing.T) {
	virtual.Test(t, testProposalsApplyOnceAcrossLeaderChanges)
}

func testProposalsApplyOnceAcrossLeaderChanges(t *testing.T) {
	s := start(t, 3)
	a, b, c := roles(s)
	var confirmed atomic.Int64
	var done atomic.Bool
	var writers sync.WaitGroup
	for i := range 16 {
		g := s.Nodes[[]int{b, c}[i%2]].Group
		writers.Go(func() {
			for !done.Load() {
				if _, err := count.Propose(patiently(t), g, nil); err != nil {
					t.Error(err)
					return
				}
				confirmed.Add(1)
			}
		})
	}
	progress := func() {
		goal := confirmed.Load() + 200
		s.Eventually("commits", func() bool { return confirmed.Load() > goal })
	}
	progress()
	s.Kill(a)
	progress()
	s.Restart(a)
	s.Leader().Group.Resign(patiently(t))
	progress()
	done.Store(true)
	writers.Wait()
	total, err := count.Propose(patiently(t), s.Nodes[a].Group, nil)
	check(t, err)
	if want := int(confirmed.Load()) + 1; *total != want {
		t.Errorf("%d proposals were applied %d times", want, *total)
	}
	expectColdStarts(t, s, 1)
}

// resign makes one try, which waits in vain if Raft drops the handover for taking too long.
func resign(t *testing.T, n *consensustest.Node) { n.Group.Resign(within(t, 2*time.Second)) }

func TestWhileLeaderFollowsTheLeadership(t *testing.T) {
	virtual.Test(t, testWhileLeaderFollowsTheLeadership)
}

func testWhileLeaderFollowsTheLeadership(t *testing.T) {
	var leading [3]atomic.Bool
	o := options(t, 3)
	o.Setup = func(n *consensustest.Node) {
		n.Go(func(ctx context.Context) {
			n.Group.WhileLeader(ctx, func(ctx context.Context) {
				leading[n.Index].Store(true)
				<-ctx.Done()
				leading[n.Index].Store(false)
			})
		})
	}
	s := consensustest.Start(t, o)
	a, b, c := roles(s)
	s.Eventually("the leader's work", leading[a].Load)
	s.Eventually("the work to move", func() bool {
		resign(t, s.Nodes[a])
		return !leading[a].Load() && leading[b].Load() != leading[c].Load()
	})
}

// stall blocks a disk's syncs between begin and end.
type stall struct{ ended atomic.Pointer[chan struct{}] }

func (s *stall) begin() { s.ended.Store(new(make(chan struct{}))) }
func (s *stall) end()   { close(*s.ended.Load()) }

func (s *stall) wrap(fs vfs.FS) vfs.FS {
	return errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if ended := s.ended.Load(); ended != nil && isSync(op) {
			<-*ended
		}
		return nil
	}))
}

func TestStalledDisksCauseNoElectionAndConfirmNothing(t *testing.T) {
	virtual.Test(t, testStalledDisksCauseNoElectionAndConfirmNothing)
}

func testStalledDisksCauseNoElectionAndConfirmNothing(t *testing.T) {
	var disks stall
	var terms, leading atomic.Int32
	o := options(t, 3)
	o.WrapFS = func(_ int, fs vfs.FS) vfs.FS { return disks.wrap(fs) }
	o.Setup = func(n *consensustest.Node) {
		n.Go(func(ctx context.Context) {
			n.Group.WhileLeader(ctx, func(ctx context.Context) {
				terms.Add(1)
				leading.Add(1)
				<-ctx.Done()
				leading.Add(-1)
			})
		})
	}
	s := consensustest.Start(t, o)
	s.Eventually("the leader's work", func() bool { return leading.Load() == 1 })
	before := terms.Load()
	disks.begin()
	_, err := put.Propose(within(t, 3*time.Second), s.Nodes[1].Group, &pair{"k", "unsynced"})
	disks.end()
	if rpc.CodeOf(err) != rpc.Unavailable {
		t.Errorf("with no disk syncing, a proposal returned %v", err)
	}
	write(t, s.Nodes[1], "k", "synced")
	expectEverywhere(t, s, "k", "synced")
	if more := terms.Load() - before; more > 0 {
		t.Errorf("the site had %d more leaders", more)
	}
}

func TestTheSiteGoesAroundALeaderWhoseDiskHangs(t *testing.T) {
	virtual.Test(t, testTheSiteGoesAroundALeaderWhoseDiskHangs)
}

func testTheSiteGoesAroundALeaderWhoseDiskHangs(t *testing.T) {
	var disks [3]stall
	o := options(t, 3)
	o.WrapFS = func(i int, fs vfs.FS) vfs.FS { return disks[i].wrap(fs) }
	s := consensustest.Start(t, o)
	a, b, _ := roles(s)
	func() {
		disks[a].begin()
		defer disks[a].end()
		write(t, s.Nodes[b], "k", "v")
		s.Eventually("the slow node to step aside", func() bool {
			return s.Leader().Index != a && !s.Nodes[b].Group.Up(s.Nodes[a].Group.Self().ID)
		})
	}()
	s.Settle()
	expectEverywhere(t, s, "k", "v")
}

func TestACutOffLeaderVouchesForNothing(t *testing.T) {
	virtual.Test(t, testACutOffLeaderVouchesForNothing)
}

func testACutOffLeaderVouchesForNothing(t *testing.T) {
	s := start(t, 3)
	a, b, _ := roles(s)
	s.Cut(a)
	if _, err := put.Propose(within(t, 100*time.Millisecond), s.Nodes[a].Group, &pair{"k", "lost"}); err == nil {
		t.Error("a lone leader confirmed a write")
	}
	write(t, s.Nodes[b], "k", "v")
	if _, err := s.Nodes[a].Group.Barrier(within(t, time.Second)); err == nil {
		t.Error("a deposed leader answered a read")
	}
	s.Cut()
	expectEverywhere(t, s, "k", "v")
	expectColdStarts(t, s, 1)
}

func TestAMemberBehindTheLogIsSentTheState(t *testing.T) {
	virtual.Test(t, testAMemberBehindTheLogIsSentTheState)
}

func testAMemberBehindTheLogIsSentTheState(t *testing.T) {
	o := options(t, 3)
	o.LogEntries = 8
	s := consensustest.Start(t, o)
	a, b, c := roles(s)
	write(t, s.Nodes[c], "0", "stale")
	s.Kill(c)
	value := string(make([]byte, 64<<10)) // so the state takes several pages
	for i := range 60 {
		write(t, s.Nodes[a], fmt.Sprint(i), value)
	}
	s.Restart(c)
	s.Wipe(b)
	s.Restart(b)
	s.Wipe(a) // Now the state is only where it was sent, and must outlast a power cut.
	s.Restart(a, b, c)
	for _, n := range s.Nodes {
		if values := read(t, n, "t"); len(values) != 60 || values["0"] != value {
			t.Errorf("%s holds %d values", n.Name, len(values))
		}
	}
}
