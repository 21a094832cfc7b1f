package ledger

import (
	"crypto/ed25519"
	"encoding/binary"
	"fmt"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/internal/table"
)

// Keys returns the key with which a site signs, if the site is known.
type Keys func(r kv.Reader, site string) (ed25519.PublicKey, bool)

// UnusedLog makes the name of a new log from eight random bytes.
func UnusedLog(r kv.Reader, random []byte) record.Log {
	log := record.Log(binary.BigEndian.Uint64(random) >> 1)
	for log == 0 || HeadOf(r, log).Seq > 0 {
		log++
	}
	return log
}

// Accepted is a record that may be stored next.
type Accepted struct {
	Record *record.Record
	signed record.Signed
	after  Head
}

// OpensLog reports whether the site holds nothing else of the record's log.
func (a *Accepted) OpensLog() bool { return a.after.Seq == 0 }

// FollowsGap reports whether the site lacks the record before this one, which a checkpoint has dropped.
func (a *Accepted) FollowsGap() bool { return a.Record.At.Seq > a.after.Seq+1 }

// Sign makes the next record of this site's log.
func Sign(r kv.Reader, s *table.State, site string, key ed25519.PrivateKey, body record.Body) *Accepted {
	head := HeadOf(r, s.Log)
	rec := &record.Record{Site: site, At: record.Dot{Log: s.Log, Seq: head.Seq + 1}, Clock: s.Clock + 1, Prev: head.Hash, Body: body}
	return &Accepted{rec, rec.Sign(key), head}
}

// Accept checks a record that another site has sent, and its signature unless that is verified already.
// It returns nil and no error for one that is empty, or that this site holds.
func Accept(keyOf Keys, r kv.Reader, s *table.State, signed record.Signed, verified bool) (*Accepted, error) {
	if len(signed) == 0 {
		return nil, nil
	}
	rec, err := signed.Decode()
	if err != nil {
		return nil, err
	}
	head := HeadOf(r, rec.At.Log)
	if rec.At.Seq <= head.Seq {
		return nil, nil
	}
	key, known := keyOf(r, rec.Site)
	switch {
	case !known:
		return nil, fmt.Errorf("site %q is not in the mesh: add it with `meshvault site add`", rec.Site)
	case !verified && !signed.SignedBy(key):
		return nil, fmt.Errorf("%w: %v does not bear the signature of site %q", record.ErrCorrupt, rec.At, rec.Site)
	case head.Seq > 0 && head.Site != rec.Site:
		return nil, fmt.Errorf("%w: site %q wrote %v in a log of site %q", record.ErrCorrupt, rec.Site, rec.At, head.Site)
	case rec.At.Log == s.Log, rec.At.Seq == head.Seq+1 && rec.Prev != head.Hash:
		return nil, fmt.Errorf("the log of site %q forks at %v: the site was rolled back while running, or runs twice", rec.Site, rec.At)
	}
	return &Accepted{rec, signed, head}, nil
}

// Store adds a record to its log, and counts it in s.
func Store(tx kv.Tx, s *table.State, a *Accepted) {
	r := a.Record
	noteGrowth(tx, s, a)
	s.Arrived++
	s.Counts.Records++
	s.Clock = max(s.Clock, r.Clock)
	value := append(binary.BigEndian.AppendUint64(make([]byte, 0, 8+len(a.signed)), s.Arrived), a.signed...)
	kv.Insert(tx, table.Records.Key().Dot(r.At), value) // No record lies beyond the head of its log.
	kv.Store(tx, table.Heads.Key().Log(r.At.Log),
		&Head{Site: r.Site, Seq: r.At.Seq, Hash: a.signed.Hash(), Arrival: s.Arrived, Closed: a.after.Closed})
}

// Close marks the logs that a record's site has left, by what it has seen, and returns them.
func Close(tx kv.Tx, r *record.Record, seen record.Vector) (closed []record.Log) {
	for _, log := range SortedLogs(seen) {
		if head := HeadOf(tx, log); log != r.At.Log && head.Site == r.Site && !head.Closed {
			head.Closed = true
			kv.Store(tx, table.Heads.Key().Log(log), &head)
			closed = append(closed, log)
		}
	}
	return closed
}

// Trim goes on, for a batch of records, with the pass that drops those which a checkpoint spans and which no longer matter.
func Trim(tx kv.Tx, s *table.State, batch int, matters func(*record.Record) bool) {
	h, end := &s.History, kv.PrefixEnd(table.Records.Key())
	rows := table.Take(tx.Scan(h.Trim, end), batch)
	for work := 0; len(rows) > 0 && work < 4*batch; rows = rows[1:] {
		_, signed := splitRecord(rows[0].Value)
		r, err := signed.Decode()
		if err == nil && Spanned(tx, h, r.At) && r.At.Seq < HeadOf(tx, r.At.Log).Seq && !matters(r) {
			tx.Delete(rows[0].Key)
			s.Counts.Records--
		}
		h.Trim, work = table.After(rows[0].Key), work+1+len(signed)/256
	}
	if len(table.Take(tx.Scan(h.Trim, end), 1)) == 0 {
		h.Trim, h.Kept = nil, s.Counts.Records
	}
}
