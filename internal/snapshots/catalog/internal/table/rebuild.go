package table

import (
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
)

// Stage is how far a rebuild has come. A site is rebuilding from when it starts
// empty, or learns that it was rolled back, until it has every member's catalog
// and every snapshot that they then held, and has caught up with those made meanwhile.
type Stage int

// The stages, in order.
const (
	// Whole means that the site is not rebuilding.
	Whole Stage = iota
	// Replaying means that it does not yet have the whole catalog of any other site.
	Replaying
	// Syncing means that it has one, and waits for those of the other members.
	Syncing
	// Fetching means that it has them all, and lacks some of their snapshots.
	Fetching
)

// Rebuild is the row that exists while the site is rebuilding. Start and Learn create it.
type Rebuild struct {
	Stage      Stage
	RolledBack bool
	// New means that the site has never run before, by the word of an operator or by
	// another site's whole catalog. It then waits only for the members that have.
	New bool
	// Returned means that another site has shown it to have run before.
	Returned bool
	// Lone means that the site is not new, and knows of no other. One that was
	// added later may be about to call, so the site is not synced until GoOnAlone.
	Lone bool
	// HadPeers means that the site is known to have run beside another, so that only an operator may end a wait for others.
	HadPeers bool
	// Goals holds what each site had when it first sent its summary. It is
	// dropped when Replaying ends.
	Goals map[string]Goal
	// Summarized covers the settings that summaries have brought ahead of their records.
	Summarized record.Vector
	// From format 6 on, GoalVectors has the Have of each Goal, and SummarizedVector has Summarized.
	GoalVectors      map[string]Packed `cbor:",omitzero" format:"6"`
	SummarizedVector Packed            `cbor:",omitzero" format:"6"`
	// LeastOrder is below the Order of every commit made before the first summary.
	LeastOrder uint64
	// Through is the PendingSeq of the last snapshot that Fetching waits for.
	Through uint64
	// Extensions counts the times that Through was moved on, to the snapshots that came meanwhile.
	Extensions int
}

// Goal is what another site held when it first sent its summary.
type Goal struct {
	Have record.Vector
	// Whole means that the site was not itself Replaying.
	Whole bool
	// Eventful means that it had had snapshots, and Halfway that it was half way through a replay of its own.
	Eventful, Halfway bool
}

// LoadRebuild returns nil if the site is not rebuilding.
func LoadRebuild(r kv.Reader) *Rebuild {
	if b, ok := kv.Load[Rebuild](r, RebuildRow.Key()); ok {
		return &b
	}
	return nil
}

// GoalOf returns what a site held when it first sent its summary.
func (b *Rebuild) GoalOf(site string) Packed {
	if packed, ok := b.GoalVectors[site]; ok {
		return packed
	}
	return Pack(b.Goals[site].Have)
}

// SetGoal stores a site's goal as the site's format has it.
func (b *Rebuild) SetGoal(r kv.Reader, site string, g Goal) {
	if b.Goals == nil {
		b.Goals = map[string]Goal{}
	}
	if kv.Format(r) >= 6 {
		if b.GoalVectors == nil {
			b.GoalVectors = map[string]Packed{}
		}
		b.GoalVectors[site], g.Have = Pack(g.Have), nil
	}
	b.Goals[site] = g
}

// AllSummarized covers the settings that summaries have brought ahead of their records.
func (b *Rebuild) AllSummarized() record.Vector {
	all := b.SummarizedVector.Vector()
	all.Merge(b.Summarized)
	return all
}

// Summarize raises AllSummarized to cover a vector.
func (b *Rebuild) Summarize(r kv.Reader, more record.Vector) {
	b.Summarized = b.AllSummarized()
	if b.Summarized.Merge(more); kv.Format(r) >= 6 {
		b.Summarized, b.SummarizedVector = nil, Pack(b.Summarized)
	}
}

// Replaying reports whether there is a rebuild, and it is at that stage.
func (b *Rebuild) Replaying() bool { return b != nil && b.Stage == Replaying }
