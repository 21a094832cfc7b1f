package gate_test

import (
	"testing"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/manifest/manifesttest"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/shard"
	"github.com/meshvault/meshvault/internal/snapshots/gate"
	"github.com/meshvault/meshvault/test/virtual"
)

// save commits a snapshot of a host that has one pack to itself, and returns both.
func save(s *meshtest.Site, host string) (*meshtest.Snapshot, *packtable.Pack) {
	snap := meshtest.Build(manifesttest.Tree{"/dir/file": manifesttest.File(host)})
	snap.Host = host
	s.Save(snap)
	chunks := s.Lead().Store
	n := chunks.Table.Summary().Last
	s.Eventually("all its shards", func() bool { return len(chunks.Table.Pack(n).Shape().Holders) == 3 })
	return snap, chunks.Table.Pack(n)
}

// lookups counts the chunks that the gate looks for to prove a snapshot unchanged.
func lookups(t *testing.T, s *meshtest.Site, snap *meshtest.Snapshot) (count int) {
	t.Helper()
	_, err := s.Lead().Gate.Check(t.Context(), gate.Check{Root: snap.Root, Base: snap.ID, Found: func(manifest.Item, bool) error {
		count++
		return nil
	}})
	meshtest.Must(t, err)
	return count
}

// weaken leaves a pack without a spare.
func weaken(t *testing.T, s *meshtest.Site, p *packtable.Pack) {
	t.Helper()
	_, err := packtable.MarkBad.Propose(t.Context(), s.Leader().Group, &[]shard.Name{p.Name(0), p.Name(1)})
	meshtest.Must(t, err)
}

func TestACondemnationVoidsOnlyTheChecksThatItTouches(t *testing.T) {
	virtual.Test(t, testACondemnationVoidsOnlyTheChecksThatItTouches)
}

func testACondemnationVoidsOnlyTheChecksThatItTouches(t *testing.T) {
	s := start(t)
	first := s.Upload(meshtest.Build(manifesttest.Tree{"/file": manifesttest.File("first")}))
	second := s.Upload(meshtest.Build(manifesttest.Tree{"/file": manifesttest.File("second")}))
	touched, untouched := s.Prove(first, record.ID{}), s.Prove(second, record.ID{})
	_, err := s.Lead().Store.Reclaimer.Condemn(t.Context(), []packtable.Number{1})
	meshtest.Must(t, err)
	if err := s.Present(first, touched); rpc.CodeOf(err) != rpc.Busy {
		t.Errorf("a check that relied on the pack: %v", err)
	}
	meshtest.Must(t, s.Present(second, untouched))
}

func TestAWeakPackCostsOnlyItsUsersTheShortcut(t *testing.T) {
	virtual.Test(t, testAWeakPackCostsOnlyItsUsersTheShortcut)
}

func testAWeakPackCostsOnlyItsUsersTheShortcut(t *testing.T) {
	s := start(t)
	user, weak := save(s, "user")
	other, _ := save(s, "other")
	early := s.Prove(user, user.ID)
	weaken(t, s, weak)
	if err := s.Present(new(*user), early); rpc.CodeOf(err) != rpc.Busy {
		t.Errorf("a check whose base has since become weak: %v", err)
	}
	if got := lookups(t, s, other); got != 0 {
		t.Errorf("another host's snapshot took %d lookups", got)
	}
	if got := lookups(t, s, user); got != len(user.Chunks) {
		t.Errorf("%d of the user's %d chunks were looked up", got, len(user.Chunks))
	}
}

func TestAHostThatBuiltOnAnothersSnapshotUsesItsPacks(t *testing.T) {
	virtual.Test(t, testAHostThatBuiltOnAnothersSnapshotUsesItsPacks)
}

func testAHostThatBuiltOnAnothersSnapshotUsesItsPacks(t *testing.T) {
	s := start(t)
	lender, p := save(s, "lender")
	borrower := s.Admit(&meshtest.Snapshot{Host: "borrower", Root: lender.Root, Chunks: chunk.Map{}}, lender.ID)
	weaken(t, s, p)
	if got := lookups(t, s, borrower); got == 0 {
		t.Error("the gate trusted a base that is in a weak pack")
	}
}
