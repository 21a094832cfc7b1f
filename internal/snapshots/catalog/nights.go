package catalog

import (
	"iter"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/internal/table"
)

// A freed snapshot leaves one bit, for the hour in which it was made, so that a site can still tell on which nights a dataset
// was backed up. The rows are the site's own: one that is rebuilt has none for what a checkpoint has dropped.
const (
	freedHoursPrefix = "r2" // + host, dataset, block -> bits
	blockHours       = 1024
	// An age limit can end all that is left of a dataset that has stopped, which must not make the dataset look well.
	agedOutPrefix = "r3" // + host, dataset -> the last hour of a snapshot that a limit ended, and on which no other built
)

func freedHoursKey(name DatasetName) table.Key {
	return table.Key(freedHoursPrefix).Name(name.Host).Name(name.Dataset)
}

func hourOf(t time.Time) uint64 { return uint64(max(0, t.Unix())) / 3600 }

func middleOf(hour uint64) time.Time { return time.Unix(int64(hour)*3600+1800, 0) }

func (u *update) noteFreedHour(s *stored) {
	if kv.Format(u.tx) < 6 || s.snapshot.OfBucket() {
		return
	}
	hour := hourOf(s.snapshot.Time)
	key, bits := freedHoursKey(DatasetName{s.snapshot.Host, s.snapshot.Dataset}).Number(hour/blockHours), make([]byte, blockHours/8)
	old, _ := u.tx.Get(key)
	copy(bits, old)
	bits[hour%blockHours/8] |= 1 << (hour % 8)
	u.tx.Set(key, bits)
}

// FreedHours yields the middle of each hour in which a dataset had a snapshot that this site has freed, the earliest first.
func FreedHours(r kv.Reader, name DatasetName) iter.Seq[time.Time] {
	return freedHoursFrom(r, name, time.Time{})
}

// freedHoursFrom yields the FreedHours from that of a date on.
func freedHoursFrom(r kv.Reader, name DatasetName, from time.Time) iter.Seq[time.Time] {
	return func(yield func(time.Time) bool) {
		first := hourOf(from)
		for k, bits := range r.Scan(freedHoursKey(name).Number(first/blockHours), kv.PrefixEnd(freedHoursKey(name))) {
			for i := range uint64(len(bits) * 8) {
				if hour := table.LastNumber(k)*blockHours + i; hour >= first && bits[i/8]&(1<<(i%8)) != 0 && !yield(middleOf(hour)) {
					return
				}
			}
		}
	}
}

// noteAgedOut is for a snapshot that an age limit has expired.
func (u *update) noteAgedOut(s *stored) {
	if kv.Format(u.tx) < 7 || len(s.Down) > 0 || s.snapshot.OfBucket() {
		return
	}
	key := table.Key(agedOutPrefix).Name(s.snapshot.Host).Name(s.snapshot.Dataset)
	last, _ := kv.Load[uint64](u.tx, key)
	kv.Store(u.tx, key, max(last, hourOf(s.snapshot.Time)))
}

// AgedOut yields those of the datasets that pass a test whose newest freed snapshot an age limit has ended, with the middle of its hour.
func AgedOut(r kv.Reader, test func(DatasetName) bool) iter.Seq2[DatasetName, time.Time] {
	return func(yield func(DatasetName, time.Time) bool) {
		for _, row := range table.Take(table.Key(agedOutPrefix).All(r), -1) {
			name, last := datasetOf(row.Key), middleOf(kv.Decode[uint64](row.Value))
			if test(name) && len(slices.Collect(freedHoursFrom(r, name, last.Add(time.Hour)))) == 0 && !yield(name, last) {
				return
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
