package consensus

import (
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/meshvault/meshvault/internal/site/kv"
)

// pledged is an epoch that a node has agreed to enter. Its disk keeps that until its log
// has got as far. A cold start that goes without a voter thus knows of every epoch
// which that voter may have founded: it must outrank those, and may have to wait for their voters.
type pledged struct {
	Epoch epoch
	// Roster has the epoch's lineage and its first voters.
	Roster membership
}

func (g *Group) loadPledges() {
	all, _ := kv.Load[[]pledged](reader{g.disk.db}, []byte(pledgesKey))
	g.pledges.Store(&all)
}

// openPledges returns the pledges to epochs of which the log has no entry yet.
func (g *Group) openPledges() []pledged {
	reached := epochOf(g.entries.lastID().Term)
	return slices.DeleteFunc(slices.Clone(*g.pledges.Load()), func(p pledged) bool { return p.Epoch <= reached })
}

// notePledge makes a pledge durable. It takes the place of any with the same voters on the same disks.
func (g *Group) notePledge(p pledged) {
	defer g.stopOnDiskError()
	kept := slices.DeleteFunc(g.openPledges(), func(old pledged) bool {
		return old.Epoch < p.Epoch && slices.EqualFunc(old.Roster.Members, p.Roster.Members, func(a, b Member) bool { return a.ID == b.ID })
	})
	kept = append(kept, p)
	must(g.disk.db.Set([]byte(pledgesKey), kv.Encode(kept), pebble.Sync))
	g.pledges.Store(&kept)
}
