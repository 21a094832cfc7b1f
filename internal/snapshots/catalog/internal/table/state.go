package table

import (
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
)

// State is the catalog's one row of counters. The ledger's and the snapshots' are stored together, so a change writes them once.
type State struct {
	// Log is the log that this site appends to, or zero before the first.
	Log record.Log
	// Synced is set once every member has acknowledged Log, and cleared with it.
	Synced bool
	// Admitted is this site's Join, once every member has acknowledged that.
	Admitted record.Dot
	// Clock is the highest Lamport clock of any record held.
	Clock uint64
	// Arrived counts the records ever stored. Sorting records by the count at
	// their arrival gives a causal order.
	Arrived uint64
	// PendingSeq counts the times that a snapshot became pending.
	PendingSeq uint64
	// BucketChange counts the changes to the snapshots of buckets.
	BucketChange uint64 `cbor:",omitempty"`
	// Elapsed is how long the site has run, by monotonic clocks, in nanoseconds.
	Elapsed uint64
	// Reap, if not nil, is where a pass over the released lives resumes.
	Reap []byte
	// TalliedBelow is the key below which the table Tallies counts the rows of Snapshots.
	TalliedBelow []byte `cbor:",omitempty"`

	Counts Counts
	// OfBuckets has the seals and restore points among the Visible and the Trashed.
	OfBuckets Counts `cbor:",omitzero"`
	History   History
	Review    Review `cbor:",omitzero" format:"5"`
	Recent    Recent `cbor:",omitzero" format:"6"`

	Placement Placement `cbor:",omitzero" format:"6"`
}

// Placement follows the placement rules. It is zero at a site that has never had one.
type Placement struct {
	// Ruled means that there is a rule now, and Digest is that of the rules and the members.
	Ruled  bool
	Digest []byte
	// Epoch counts their changes.
	Epoch uint64
	// Next, if not nil, is where the pass that sorts the snapshots by them resumes.
	Next []byte
	// ElsewhereSeq counts the times that an unexpired snapshot came to be elsewhere.
	ElsewhereSeq uint64
}

// Recent spares readers the logs that were closed long ago.
type Recent struct {
	// Logs has every log that has grown since State.Arrived was Since.
	Logs  []record.Log
	Since uint64
	// PassedOver counts the records that the site's vector covers, and that it never got.
	PassedOver uint64
}

// Kept reports whether a record has been stored since format 6 came on. Until then Recent says nothing.
func (r *Recent) Kept() bool { return len(r.Logs) > 0 }

// Review is the state of the passes over its records that a site makes after it has passed over some.
type Review struct {
	// PassedOver is how many it had passed over when the last review began.
	PassedOver uint64
	// Round is zero unless one is under way, and Last is the record after which that round resumes.
	Round int
	Last  record.Dot
}

// LoadState returns zero for an empty site.
func LoadState(r kv.Reader) State {
	s, _ := kv.Load[State](r, StateRow.Key())
	return s
}

// Counts are totals that the catalog keeps up to date.
type Counts struct {
	// Visible snapshots are listed here and unexpired, Pending ones unexpired
	// but not listed, and Trashed ones expired but not yet freed.
	Visible, Pending, Trashed int64
	// Elsewhere snapshots are unexpired and not listed, and the site does not fetch them.
	Elsewhere int64 `cbor:",omitzero" format:"6"`
	// PendingBytes is the logical size of the pending snapshots.
	PendingBytes int64
	// Records is how many records are stored.
	Records int64
}

// History is the state of checkpointing, which keeps the logs in proportion to
// the snapshots that exist.
//
// A checkpoint is a series of records that lists the lives which are not gone.
// Once every member has acknowledged it, each site drops the records that
// speak only of other lives. A site that is new, rebuilt or rolled back reads
// the remaining records like any others, and the checkpoint among them removes
// the lives whose expiry it will never see. So there is one way to catch up.
type History struct {
	// Lives counts the lives that exist, and Gone the rows of the table Gone.
	Lives, Gone uint64
	// Kept is the number of records after the last trim.
	Kept int64
	// Writing is the span of the checkpoint that this site is writing, if it is,
	// and Next the first position that its next page covers.
	Writing record.Vector
	Next    record.Dot
	// Pages covers every record of a checkpoint that has been applied.
	Pages record.Vector
	// Spanned covers the span of every complete checkpoint. From format 6 on, the table Spanned takes that over.
	Spanned record.Vector
	// Trim, if not nil, is where a pass that drops records resumes.
	Trim []byte
}

// Store writes the row.
func (s *State) Store(tx kv.Tx) { kv.Store(tx, StateRow.Key(), s) }
