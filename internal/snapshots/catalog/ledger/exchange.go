package ledger

import (
	"cmp"
	"crypto/ed25519"
	"slices"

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
	s := table.GlanceAt(r)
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
	s := table.LoadState(r)
	p := Progress{At: Cursor{Log: s.Log, Version: s.Arrived}, Have: record.Vector{}}
	if since == p.At {
		return p
	}
	if since.Log != s.Log {
		since.Version = 0
	}
	p.Have = Grown(r, &s, since.Version)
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
	// decoded is nil until decode has been called, or if that failed.
	decoded *record.Record
}

// decode writes to the step only the first time that it succeeds, so goroutines may share a step that has been through it.
func (s *Step) decode() (*record.Record, error) {
	if s.decoded == nil {
		decoded, err := s.Record.Decode()
		if err != nil {
			return nil, err
		}
		s.decoded = decoded
	}
	return s.decoded, nil
}

// lifeWork is what it costs to expire or free a life, in the bytes of commits that cost as much.
const lifeWork = 300

// Work estimates what it costs to apply the step, in bytes of commits. A release names a life in a dozen bytes.
func (s *Step) Work() int {
	work := len(s.Record)
	if r, err := s.decode(); err == nil {
		work += lifeWork * (len(r.Body.Release) + len(r.Body.Expire))
	}
	return work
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
	// Among has how much the sender holds of the logs in which the receiver may lack records. Nil stands for all logs.
	Among record.Vector
	// Upcoming, unless nil, is where Missing remembers what it has read of each log for the next call.
	Upcoming map[record.Log]Upcoming
	// ExtraBytes makes the batch larger, for a receiver that has been quick.
	ExtraBytes int
}

// Upcoming is the record that follows a position of a log. A site that is far behind lacks thousands of
// logs, and a batch comes from a few. Dropping records can only make the true arrival a later one.
type Upcoming struct {
	after, arrival uint64
	site           string
}

// The bounds of a batch. One record may take it past maxBatchBytes.
const (
	maxBatchBytes   = 32 << 10
	maxBatchRecords = 4096
)

// Missing returns the next records that a peer lacks, and what it can be
// expected to hold once it has taken them.
func Missing(r kv.Reader, peer Peer) (Batch, record.Vector) {
	expected, have := record.Vector{}, peer.Among
	expected.Merge(peer.Expected)
	if have == nil {
		have = Vector(r)
	}
	var tails []*tail
	for log, last := range have {
		if last <= expected[log] {
			continue
		}
		t := &tail{Upcoming: peer.Upcoming[log], log: log, last: last}
		if t.site == "" || t.after != expected[log] {
			t.after, t.site = expected[log], HeadOf(r, log).Site
			t.read(r)
		}
		tails = append(tails, t)
	}
	slices.SortFunc(tails, byArrival)

	batch, assumed := Batch{To: peer.Log}, expected.Beyond(peer.Confirmed)
	for n, size := 0, 0; n < maxBatchRecords && size < maxBatchBytes+peer.ExtraBytes && len(tails) > 0; {
		t := tails[0]
		if tails = tails[1:]; t.record != nil {
			switch {
			case peer.Hears == nil || !peer.Hears(t.site):
				batch.Steps, assumed = append(batch.Steps, Step{After: assumed, Record: t.record}), nil
				size += len(t.record)
			case assumed == nil:
				assumed = record.Vector{t.log: t.seq}
			default:
				assumed[t.log] = t.seq
			}
			n, expected[t.log], t.after = n+1, t.seq, t.seq
		}
		if t.after >= t.last {
			delete(peer.Upcoming, t.log)
			continue
		}
		t.read(r)
		i, _ := slices.BinarySearchFunc(tails, t, byArrival)
		tails = slices.Insert(tails, i, t)
	}
	if peer.Upcoming != nil {
		for _, t := range tails {
			peer.Upcoming[t.log] = t.Upcoming
		}
	}
	return batch, expected
}

// tail reads a log's records in order, passing over those that a checkpoint has dropped.
type tail struct {
	Upcoming
	log  record.Log
	last uint64
	// record is the upcoming one, or nil until it has been read, and seq its position.
	record record.Signed
	seq    uint64
}

func (t *tail) read(r kv.Reader) {
	t.seq = t.after + 1
	next := table.Records.Key().Dot(record.Dot{Log: t.log, Seq: t.seq})
	value, ok := r.Get(next)
	if !ok {
		found := table.Take(r.Scan(next, kv.PrefixEnd(table.Records.Key().Log(t.log))), 1)[0]
		t.seq, value = table.LastNumber(found.Key), found.Value
	}
	t.arrival, t.record = splitRecord(value)
}

func byArrival(a, b *tail) int { return cmp.Compare(a.arrival, b.arrival) }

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

// holdings remembers what a state says of the few logs and authors of a batch.
type holdings struct {
	r     kv.Reader
	keyOf Keys
	heads record.Vector
	keys  map[string]ed25519.PublicKey
}

func holdingsOf(keyOf Keys, r kv.Reader) *holdings {
	return &holdings{r: r, keyOf: keyOf, heads: record.Vector{}, keys: map[string]ed25519.PublicKey{}}
}

func (h *holdings) has(at record.Dot) bool {
	if _, read := h.heads[at.Log]; !read {
		h.heads[at.Log] = HeadOf(h.r, at.Log).Seq
	}
	return at.Seq <= h.heads[at.Log]
}

func (h *holdings) signedByAuthor(signed record.Signed, decoded *record.Record) bool {
	key, known := h.keys[decoded.Site]
	if !known {
		if key, known = h.keyOf(h.r, decoded.Site); known {
			h.keys[decoded.Site] = key
		}
	}
	return known && signed.SignedBy(key)
}

// Verify checks the signatures of the steps that are new, so that Sift need not. Batches
// that wait for each other can do this side by side, and it is half of a record's cost.
func Verify(keyOf Keys, r kv.Reader, steps []Step) {
	h := holdingsOf(keyOf, r)
	for i, step := range steps {
		if rec, err := steps[i].decode(); err == nil && !h.has(rec.At) {
			steps[i].verified = h.signedByAuthor(step.Record, rec)
		}
	}
}

// Held counts the leading steps that bring the site nothing, and lack nothing. It returns their authors as Sift does.
func Held(r kv.Reader, steps []Step) (held int, authors map[string]bool) {
	h, authors := holdingsOf(nil, r), map[string]bool{}
	for ; held < len(steps) && Short(r, steps[held].After) == 0; held++ {
		if len(steps[held].Record) == 0 {
			continue
		}
		rec, err := steps[held].decode()
		if err != nil || !h.has(rec.At) {
			break
		}
		authors[rec.Site] = false
	}
	return held, authors
}

// Sift lets a receiver keep duplicates and premature records out of its Raft log.
func Sift(keyOf Keys, r kv.Reader, steps []Step) Sifted {
	// taken has the logs that the steps so far would lengthen.
	taken, h, sifted := record.Vector{}, holdingsOf(keyOf, r), Sifted{Authors: map[string]bool{}}
	for i, step := range steps {
		if Short(r, step.After.Beyond(taken)) > 0 {
			sifted.Blocked = steps[i:]
			break
		}
		if len(step.Record) == 0 {
			continue
		}
		rec, err := step.decode()
		if err != nil {
			sifted.Ready = append(sifted.Ready, step) // for Receive to refuse
			break
		}
		fresh := !taken.Has(rec.At) && !h.has(rec.At)
		sifted.Authors[rec.Site] = sifted.Authors[rec.Site] || fresh
		if fresh {
			taken[rec.At.Log] = rec.At.Seq
			if sifted.Verified == len(sifted.Ready) && (step.verified || h.signedByAuthor(step.Record, rec)) {
				sifted.Verified++
			}
			sifted.Ready = append(sifted.Ready, step)
		}
	}
	return sifted
}
