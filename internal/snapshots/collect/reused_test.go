package collect

import (
	"slices"
	"testing"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/test/virtual"
)

func TestAListKeepsWhatItsSiteReusedAndNothingElseThatTheSnapshotNeeds(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		_, sites := start(t, options{sites: 2})
		a, b := sites[0], sites[1]
		inherited, reused, sentToBoth, arrived, garbage := fresh(8), fresh(8), fresh(8), fresh(8), fresh(8)
		parent := everywhere(sites, a.backup(inherited))
		a.write(slices.Concat(reused, sentToBoth, garbage))
		b.write(reused)
		a.Intercept(meshtest.Refuse(settlePath, planPath))
		began := b.leader().Group.Applied()
		snap := b.Admit(b.Upload(treeOf(inherited, reused, sentToBoth, arrived)), parent.ID)
		list, err := b.leader().ReusedBy(t.Context(), parent.Root, snap.Root, began)
		meshtest.Must(t, err)
		a.awaitPending(snap)
		a.write(arrived) // as a transfer that is half done
		a.leader().Reused = func(id record.ID) ([]chunk.Name, bool) { return list, id == snap.ID }
		got := a.gc()
		t.Logf("a list of %d; left: %d inherited, %d reused, %d sent to both sites, %d arrived, %d garbage; %+v",
			len(list), a.stored(inherited), a.stored(reused), a.stored(sentToBoth), a.stored(arrived), a.stored(garbage), got)
		if a.stored(inherited)+a.stored(reused) != 16 || a.stored(slices.Concat(sentToBoth, arrived, garbage)) != 0 {
			t.Fail()
		}
	})
}
