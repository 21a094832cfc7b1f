package settings

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/ledger"
)

// Change is one assignment of a value.
type Change struct {
	Value []byte
	// At is the position of its record.
	At record.Dot
	// history has the values that it has replaced, the oldest first, and then its own.
	history []dated
}

// dated is a value, and the Date from which it counts.
type dated struct {
	Value []byte
	Date  int64
}

// maxEarlier is how many replaced values a version remembers. The first stays, and those after it go.
const maxEarlier = 16

// ValueOn returns what the setting was on a date, by this change or those that it replaced. It is nil before the first.
func (c Change) ValueOn(date time.Time) []byte {
	for _, d := range slices.Backward(c.history) {
		if d.Date == 0 || d.Date <= date.UnixMilli() {
			return d.Value
		}
	}
	return nil
}

// LastChanges returns, for each of a topic's settings, the changes that none has replaced, including the removals.
func LastChanges(r kv.Reader, topic string) (all [][]Change) {
	for _, versions := range everAssigned(r, topic) {
		all = append(all, slices.Concat(versions.Changes, versions.removals))
	}
	return all
}

// versionOf returns the version that an assignment makes.
func versionOf(r kv.Reader, a Assignment) version {
	v := version{Value: a.Value, Label: a.Label, Date: a.Date}
	if a.Date == 0 {
		return v
	}
	var history []dated
	for _, versions := range everAssigned(r, a.Topic) {
		for _, c := range slices.Concat(versions.Changes, versions.removals) {
			if versions.Name == a.Name {
				history = append(history, c.history...)
			}
		}
	}
	slices.SortStableFunc(history, func(a, b dated) int { return cmp.Compare(a.Date, b.Date) })
	history = append(history, dated{v.Value, v.Date})
	for i := len(history) - 2; i >= 0; i-- {
		if bytes.Equal(history[i].Value, history[i+1].Value) {
			history = without(history, i)
		}
	}
	for {
		n := len(history) - 1
		v.Earlier, v.Date = history[:n], history[n].Date
		if n == 0 || n <= maxEarlier && len(kv.Encode(v)) <= ledger.MaxValueSize/2 {
			return v
		}
		history = without(history, min(1, n-1))
	}
}

// without drops a value from a history, and gives its time to the next.
func without(history []dated, i int) []dated {
	history[i+1].Date = min(history[i].Date, history[i+1].Date)
	return slices.Delete(history, i, i+1)
}
