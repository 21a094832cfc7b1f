package ledger

import (
	"maps"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/internal/table"
)

// Cursor is a moment in one site's catalog.
type Cursor struct {
	_ struct{} `cbor:",toarray"`
	// Log is the site's current log. While that stays the same, the site has
	// forgotten nothing.
	Log     record.Log
	Version uint64
}

// Now returns the present moment.
func Now(r kv.Reader) Cursor {
	s := table.LoadState(r)
	return Cursor{Log: s.Log, Version: s.Arrived}
}

// Progress is what a site tells a peer about the records that it holds.
type Progress struct {
	_  struct{} `cbor:",toarray"`
	At Cursor
	// Have holds the logs that have grown since the cursor that the peer gave.
	Have record.Vector
}

// ProgressSince returns what has changed since an earlier answer. If that was given
// under another log, it returns everything.
func ProgressSince(r kv.Reader, since Cursor) Progress {
	p := Progress{At: Now(r), Have: record.Vector{}}
	if since == p.At {
		return p
	}
	for log, head := range Heads(r) {
		if since.Log != p.At.Log || head.Arrival > since.Version {
			p.Have[log] = head.Seq
		}
	}
	return p
}

// Batch is a run of records for one site, in causal order.
type Batch struct {
	_ struct{} `cbor:",toarray"`
	// To is the receiver's log when it said what it holds. Under another log it
	// may hold less, and takes nothing.
	To    record.Log
	Steps []Step
	// Verified counts the leading steps whose signatures Sift has checked, so that
	// one node of a site does that and not each. It never comes from the wire.
	Verified int `cbor:"-"`
}

// Step is one record, and what the receiver must hold before it takes it,
// beyond the earlier steps and what it has confirmed. Record may be empty.
type Step struct {
	_      struct{} `cbor:",toarray"`
	After  record.Vector
	Record record.Signed
	// verified means that the receiver has checked the signature.
	verified bool
}

// Peer is what a sender knows of a receiver.
type Peer struct {
	// Log is the receiver's log, under which it confirmed that it holds Confirmed.
	Log       record.Log
	Confirmed record.Vector
	// Expected covers Confirmed, and adds what is on its way there.
	Expected record.Vector
	// Hears reports whether the receiver gets a site's records by another path,
	// so that they need not be sent. Nil sends all.
	Hears func(site string) bool
}

// The bounds of a batch. One record may take it past maxBatchBytes. A batch is
// one Raft entry at the receiver, and its own commits wait while it is applied.
const (
	maxBatchBytes   = 32 << 10
	maxBatchRecords = 4096
)

// Missing returns the next records that a peer lacks, and what it can be
// expected to hold once it has taken them.
func Missing(r kv.Reader, peer Peer) (Batch, record.Vector) {
	expected, required := record.Vector{}, record.Vector{}
	expected.Merge(peer.Expected)
	required.Merge(peer.Confirmed)
	var tails []*tail
	for log, head := range Heads(r) {
		if head.Seq > expected[log] {
			t := &tail{at: record.Dot{Log: log, Seq: expected[log]}, last: head.Seq}
			t.skip = peer.Hears != nil && peer.Hears(head.Site)
			t.advance(r)
			tails = append(tails, t)
		}
	}

	batch := Batch{To: peer.Log}
	for n, size := 0, 0; n < maxBatchRecords && size < maxBatchBytes; n++ {
		t := earliest(tails)
		if t == nil {
			break
		}
		if !t.skip {
			step := Step{After: expected.Beyond(required), Record: t.record}
			batch.Steps = append(batch.Steps, step)
			size += len(t.record)
			maps.Copy(required, step.After)
			required[t.at.Log] = t.at.Seq
		}
		expected[t.at.Log] = t.at.Seq
		t.advance(r)
	}
	return batch, expected
}

// tail reads a log's records in order, passing over those that a checkpoint has dropped.
type tail struct {
	at      record.Dot
	last    uint64
	skip    bool
	arrival uint64
	record  record.Signed // nil at the end
}

func (t *tail) advance(r kv.Reader) {
	t.record = nil
	if t.at.Seq >= t.last {
		return
	}
	t.at.Seq++
	next := table.Records.Key().Dot(t.at)
	value, ok := r.Get(next)
	if !ok {
		found := table.Take(r.Scan(next, kv.PrefixEnd(table.Records.Key().Log(t.at.Log))), 1)[0]
		t.at, value = table.LastDot(found.Key), found.Value
	}
	t.arrival, t.record = splitRecord(value)
}

func earliest(tails []*tail) *tail {
	var first *tail
	for _, t := range tails {
		if t.record != nil && (first == nil || t.arrival < first.arrival) {
			first = t
		}
	}
	return first
}

// Sifted is a batch, divided by what the receiver can do with it.
type Sifted struct {
	// Ready can be taken now, and is empty unless it has a new record. Blocked
	// follows it, and starts with a step that must come after something missing.
	Ready, Blocked []Step
	// Verified counts the leading steps of Ready that bear their authors' signatures.
	Verified int
	// Authors holds the sites that wrote the steps before Blocked, and for each
	// whether any of its records is new.
	Authors map[string]bool
}

func signedByAuthor(keyOf Keys, r kv.Reader, signed record.Signed, decoded *record.Record) bool {
	key, known := keyOf(r, decoded.Site)
	return known && signed.SignedBy(key)
}

// Verify checks the signatures of the steps that are new, so that Sift need not. Batches
// that wait for each other can do this side by side, and it is half of a record's cost.
func Verify(keyOf Keys, r kv.Reader, steps []Step) {
	for i, step := range steps {
		if rec, err := step.Record.Decode(); err == nil && rec.At.Seq > HeadOf(r, rec.At.Log).Seq {
			steps[i].verified = signedByAuthor(keyOf, r, step.Record, rec)
		}
	}
}

// Sift lets a receiver keep duplicates and premature records out of its Raft log.
func Sift(keyOf Keys, r kv.Reader, steps []Step) Sifted {
	have, sifted := Vector(r), Sifted{Authors: map[string]bool{}}
	for i, step := range steps {
		if !have.Covers(step.After) {
			sifted.Blocked = steps[i:]
			break
		}
		if len(step.Record) == 0 {
			continue
		}
		rec, err := step.Record.Decode()
		if err != nil {
			sifted.Ready = append(sifted.Ready, step) // for Receive to refuse
			break
		}
		fresh := !have.Has(rec.At)
		sifted.Authors[rec.Site] = sifted.Authors[rec.Site] || fresh
		if fresh {
			have[rec.At.Log] = rec.At.Seq
			if sifted.Verified == len(sifted.Ready) && (step.verified || signedByAuthor(keyOf, r, step.Record, rec)) {
				sifted.Verified++
			}
			sifted.Ready = append(sifted.Ready, step)
		}
	}
	return sifted
}
