package journal

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/buckets/tree"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/s3/bucket"
	"github.com/meshvault/meshvault/internal/site/kv"
)

// A lock's length counts from its arrival at this site. So a bucket with Object Lock has rows which say
// by what running time the site had the writes of each log up to some number. Dropping a row only makes its writes
// seem to have come with the next one, so a few thousand rows serve for years of writes.
const (
	// A log has at most one row for each arrivalSlot.
	arrivalSlot = 250 * time.Millisecond
	// Every thinEvery, rows are dropped that make a write seem younger by at most one part in arrivalPrecision.
	thinEvery, arrivalPrecision = 10 * time.Minute, 100
)

// Arrivals says that the site had some writes, and the earlier ones of their logs, by a running time.
type Arrivals struct {
	Writes  []record.Dot `cbor:",omitempty"`
	Running time.Duration
}

func arrivalsKey(id bucket.ID, log record.Log) []byte {
	return slices.Clip(numbered(bucketKey(arrivals, id), uint64(log)))
}

// arrivalOf returns a running time by which the site had a write.
func arrivalOf(r kv.Reader, id bucket.ID, write record.Dot) (_ time.Duration, noted bool) {
	log := arrivalsKey(id, write.Log)
	for _, value := range r.Scan(numbered(log, write.Seq), kv.PrefixEnd(log)) {
		return kv.Decode[time.Duration](value), true
	}
	return 0, false
}

// Unnoted returns those last writes of a vector whose arrival the site has not noted.
func Unnoted(r kv.Reader, id bucket.ID, v record.Vector) (writes []record.Dot) {
	for _, log := range slices.Sorted(maps.Keys(v)) {
		write := record.Dot{Log: log, Seq: v[log]}
		if _, noted := arrivalOf(r, id, write); !noted {
			writes = append(writes, write)
		}
	}
	return writes
}

func (a Arrivals) note(tx kv.Tx, id bucket.ID) {
	thin := false
	for _, write := range a.Writes {
		log, last := arrivalsKey(id, write.Log), -thinEvery
		row := numbered(log, write.Seq)
		for key, value := range tx.ScanBack(log, row) {
			if last = kv.Decode[time.Duration](value); last/arrivalSlot == a.Running/arrivalSlot {
				tx.Delete(key)
			}
			break
		}
		kv.Store(tx, row, max(a.Running, last)) // A new leader counts on from the last tick, which may be earlier.
		thin = thin || last/thinEvery < a.Running/thinEvery
	}
	if thin {
		thinArrivals(tx, id, a.Running)
	}
}

func thinArrivals(tx kv.Tx, id bucket.ID, now time.Duration) {
	var log, candidate []byte
	var kept, candidateAt time.Duration
	for key, value := range kv.Prefix(tx, bucketKey(arrivals, id)) {
		at := kv.Decode[time.Duration](value)
		switch {
		case log == nil || !bytes.HasPrefix(key, log):
			log, kept, candidate = bytes.Clone(key[:len(key)-8]), at, nil
			continue
		case candidate == nil:
		case at-kept <= (now-at)/arrivalPrecision:
			tx.Delete(candidate)
		default:
			kept = candidateAt
		}
		candidate, candidateAt = bytes.Clone(key), at
	}
}

// LockLeft returns how much longer the site must run before a version's retention can end.
func (v *View) LockLeft(item *tree.Item, now time.Duration) (left time.Duration) {
	if item.Lock.Length == 0 {
		return 0
	}
	for _, born := range item.Lives {
		at, noted := arrivalOf(v.reader, v.id, born)
		if !noted { // It is in the entry that is being drafted.
			at = now
		}
		left = max(left, at+item.Lock.Length-now)
	}
	return left
}
