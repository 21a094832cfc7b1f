package catalog

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
)

// logHead is the last record held of a log. That record is never dropped.
type logHead struct {
	_    struct{} `cbor:",toarray"`
	Site string
	Seq  uint64
	Hash record.Hash
	// Arrival is state.Arrived as of that record.
	Arrival uint64
	// Closed is set once a newer log of the same site has seen this one.
	Closed bool
}

func loadHead(r kv.Reader, log record.Log) logHead {
	head, _ := kv.Load[logHead](r, logTable.key().log(log))
	return head
}

func loadHeads(r kv.Reader) map[record.Log]logHead {
	heads := map[record.Log]logHead{}
	for k, v := range logTable.key().all(r) {
		heads[record.Log(lastNumber(k))] = kv.Decode[logHead](v)
	}
	return heads
}

// Vector returns how much of each log this site holds.
func (c *Catalog) Vector(r kv.Reader) record.Vector { return c.Progress(r, Cursor{}).Have }

// OpenLog starts a new log. The site calls it before it answers anything,
// whenever its state may be older than what it has told other sites.
func (c *Catalog) OpenLog(tx kv.Tx, nonce [16]byte) {
	u := c.begin(tx)
	u.Synced = false
	u.openLog(nonce[:])
	u.finish()
}

// ContinueLog starts a new log for a new leader, of a site that has forgotten nothing.
// An old disk may hold commands of the last leader that were never committed. If
// the site is rolled back to it, their records lengthen the last leader's log, and
// so must not find their positions taken.
func (c *Catalog) ContinueLog(tx kv.Tx, term uint64) {
	u := c.begin(tx)
	seed := sha256.Sum256(logTable.key().log(u.Log).number(term))
	u.openLog(seed[:])
	u.finish()
}

func (u *update) openLog(random []byte) {
	u.Log = record.Log(binary.BigEndian.Uint64(random) >> 1)
	for u.Log == 0 || loadHead(u.tx, u.Log).Seq > 0 {
		u.Log++
	}
	u.History.Writing = nil
	u.appendSeen()
}

// append signs a record, adds it to this site's log and applies it.
func (u *update) append(body record.Body) {
	head := loadHead(u.tx, u.Log)
	r := &record.Record{
		Site: u.Site, At: record.Dot{Log: u.Log, Seq: head.Seq + 1},
		Clock: u.Clock + 1, Prev: head.Hash, Body: body,
	}
	u.store(r, r.Sign(u.key), head)
}

// appendBatches appends items in as many records as they need.
func appendBatches[T any](u *update, items []T, body func([]T) record.Body) {
	for batch := range slices.Chunk(items, u.limits.batch) {
		u.append(body(batch))
	}
}

func (u *update) appendSeen() {
	if u.Superseded(u.tx) {
		return // It would close the log of the site's present machines.
	}
	u.append(record.Body{Seen: &record.Seen{Vector: u.Vector(u.tx), Synced: u.Synced}})
	u.acknowledge = false
}

// store adds a record after head, and applies it.
func (u *update) store(r *record.Record, signed record.Signed, head logHead) {
	u.Arrived++
	u.state.Counts.Records++
	u.Clock = max(u.Clock, r.Clock)
	u.tx.Set(recordTable.key().dot(r.At), append(binary.BigEndian.AppendUint64(nil, u.Arrived), signed...))
	kv.Store(u.tx, logTable.key().log(r.At.Log),
		&logHead{Site: r.Site, Seq: r.At.Seq, Hash: signed.Hash(), Arrival: u.Arrived, Closed: head.Closed})
	if r.At.Log != u.Log && (head.Seq == 0 || r.Site == u.Site) {
		// Another site waits to be admitted, or this one has learnt what it said before.
		u.acknowledge = true
	}
	u.apply(r)
}

// apply makes the tables reflect a record. It cannot fail: a record that makes
// no sense has no effect, at any site, and so does not hold up its log.
func (u *update) apply(r *record.Record) {
	switch b := &r.Body; {
	case b.Commit != nil:
		u.applyCommit(r)
	case b.Listed != nil:
		u.applyClaims(r, b.Listed, true)
	case b.Unlisted != nil:
		u.applyClaims(r, b.Unlisted, false)
	case b.Verdicts != nil:
		u.applyVerdicts(b.Verdicts)
	case b.Expire != nil:
		u.applyExpire(r)
	case b.Revive != nil:
		u.applyRevive(r)
	case b.Unhold != nil:
		u.applyUnhold(b.Unhold)
	case b.Release != nil:
		u.applyRelease(r)
	case b.Seen != nil:
		u.applySeen(r)
	case b.Introduce != nil:
		u.applyIntroduce(b.Introduce)
	case b.Join != nil:
		u.applyJoin(r)
	case b.Retire != nil:
		u.applyRetire(r)
	case b.Setting != nil:
		u.applySetting(r)
	case b.Event != nil:
		u.applyEvent(r)
	case b.Survivors != nil:
		u.applySurvivors(r)
	case b.Checkpoint != nil:
		u.applyCheckpoint(r)
	}
}

// splitRecord takes apart a value of recordTable.
func splitRecord(value []byte) (arrival uint64, signed record.Signed) {
	return binary.BigEndian.Uint64(value), value[8:]
}
