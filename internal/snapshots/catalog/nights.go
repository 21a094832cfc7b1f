package catalog

import (
	"iter"
	"time"

	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/internal/table"
)

// A freed snapshot leaves one bit, for the hour in which it was made, so that a site can still tell on which nights a dataset
// was backed up. The rows are the site's own: one that is rebuilt has none for what a checkpoint has dropped.
const (
	freedHoursPrefix = "r2" // + host, dataset, block -> bits
	blockHours       = 1024
)

func freedHoursKey(name DatasetName) table.Key {
	return table.Key(freedHoursPrefix).Name(name.Host).Name(name.Dataset)
}

func (u *update) noteFreedHour(s *stored) {
	if kv.Format(u.tx) < 6 || s.snapshot.OfBucket() {
		return
	}
	hour := uint64(max(0, s.snapshot.Time.Unix())) / 3600
	key, bits := freedHoursKey(DatasetName{s.snapshot.Host, s.snapshot.Dataset}).Number(hour/blockHours), make([]byte, blockHours/8)
	old, _ := u.tx.Get(key)
	copy(bits, old)
	bits[hour%blockHours/8] |= 1 << (hour % 8)
	u.tx.Set(key, bits)
}

// FreedHours yields the middle of each hour in which a dataset had a snapshot that this site has freed, the earliest first.
func FreedHours(r kv.Reader, name DatasetName) iter.Seq[time.Time] {
	return func(yield func(time.Time) bool) {
		for k, bits := range freedHoursKey(name).All(r) {
			for i := range uint64(len(bits) * 8) {
				if bits[i/8]&(1<<(i%8)) != 0 && !yield(time.Unix(int64(table.LastNumber(k)*blockHours+i)*3600+1800, 0)) {
					return
				}
			}
		}
	}
}

// Times yields the dataset and the time of each snapshot, in any state, whose ID begins with a byte.
// It reads the rows in the order in which they are stored, which costs a fraction of reading them by dataset.
func Times(r kv.Reader, first byte) iter.Seq2[DatasetName, time.Time] {
	return func(yield func(DatasetName, time.Time) bool) {
		for k, v := range append(table.Snapshots.Key(), first).All(r) {
			if s := &decodeStored(table.LastID(k), v).snapshot; !yield(DatasetName{s.Host, s.Dataset}, s.Time) {
				return
			}
		}
	}
}

// FreedDatasets returns the datasets that have FreedHours, in order.
func FreedDatasets(r kv.Reader) (names []DatasetName) {
	for from, end := []byte(freedHoursPrefix), kv.PrefixEnd([]byte(freedHoursPrefix)); ; {
		next := table.Take(r.Scan(from, end), 1)
		if len(next) == 0 {
			return names
		}
		name := datasetOf(next[0].Key)
		names, from = append(names, name), kv.PrefixEnd(freedHoursKey(name))
	}
}
