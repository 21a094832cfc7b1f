package replicate_test

import (
	"slices"
	"testing"

	"github.com/meshvault/meshvault/internal/format/manifest/manifesttest"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/test/virtual"
)

// ofJob returns a snapshot of host "h" that names one file.
func ofJob(path string, file manifesttest.Item) *meshtest.Snapshot {
	snap := meshtest.Build(manifesttest.Tree{path: file})
	snap.Paths = [][]byte{[]byte(path)}
	return snap
}

func TestAJobsLastSnapshotIsItsBaseHoweverManyOthersLieBetween(t *testing.T) {
	virtual.Test(t, testAJobsLastSnapshotIsItsBaseHoweverManyOthersLieBetween)
}

func testAJobsLastSnapshotIsItsBaseHoweverManyOthersLieBetween(t *testing.T) {
	m, sites := start(t, 2)
	a, b := sites[0], sites[1]
	dump := noise(1, 32)
	earlier := []*meshtest.Snapshot{a.Save(ofJob("/dump", dump))}
	for i := range 48 {
		earlier = append(earlier, a.Save(ofJob("/logs", manifesttest.File(i+1))))
	}
	arrives(b, earlier...)
	m.Cut(a.Site, b.Site)
	before := received(t, b)
	next := a.Save(ofJob("/dump", edited(dump)))
	m.Heal()
	arrives(b, next)
	if moved := received(t, b) - before; moved > chunkSize {
		t.Errorf("%d bytes crossed the link for an edit of 128", moved)
	}
}

func TestWhatIsLaterThanAllThatTheSiteListsOfItsJobMayLead(t *testing.T) {
	virtual.Test(t, testWhatIsLaterThanAllThatTheSiteListsOfItsJobMayLead)
}

func testWhatIsLaterThanAllThatTheSiteListsOfItsJobMayLead(t *testing.T) {
	_, sites := start(t, 2)
	a, b := sites[0], sites[1]
	a.Intercept(meshtest.Refuse(planPath))
	a.Save(ofJob("/db", noise(1, 1)))
	arrives(b, a.Save(b.Upload(ofJob("/db", noise(2, 1)))))
	var want []record.ID
	for i, path := range []string{"/db", "/db", "/etc"} {
		snap := a.Save(ofJob(path, noise(uint64(i+3), 1)))
		want = append(want, snap.ID)
		hears(b, snap, 1)
	}
	b.Eventually("those three to be ahead", func() bool { return slices.Equal(b.Lead().Replicator.Ahead(), want) })
}

func TestARebuildIsNotEstimatedFromCosts(t *testing.T) {
	virtual.Test(t, testARebuildIsNotEstimatedFromCosts)
}

func testARebuildIsNotEstimatedFromCosts(t *testing.T) {
	_, sites := start(t, 2)
	a, b := sites[0], sites[1]
	arrives(b, a.Save(ofJob("/db", noise(1, 1))))
	a.Intercept(meshtest.Refuse(planPath))
	hears(b, a.Save(ofJob("/db", noise(2, 1))), 1)
	b.Eventually("the cost to count", func() bool { return slices.Equal(b.Lead().Replicator.Unbounded(), []bool{false}) })
	for i := range b.Nodes {
		b.Wipe(i)
	}
	b.Restart(0, 1, 2)
	b.Eventually("no cost to count", func() bool { return slices.Equal(b.Lead().Replicator.Unbounded(), []bool{true, true}) })
}
