package settings

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/site/kv"
)

// Up to format 5, a policy remembers the values that it has replaced, with their dates. This stays for the
// entries of a site's log from that time, and for as long as some site has not turned on format 6.

const (
	// earlierTopic has the values that dated versions have replaced. One alone may fill a record.
	earlierTopic = "catalog/1/earlier" // topic, name, hash -> value
	// maxEarlier is how many replaced values a version remembers. The first stays, and those after it go.
	maxEarlier = 16
)

// dated is the key of a value in earlierTopic, or "" for a removal, and the Date from which it counts.
type dated struct {
	Key  string
	Date int64
}

// ValueOn returns what the setting was on a date, by this change or those that it replaced. It is nil before the first.
// If a site that was apart has dropped a value, the next one takes its time.
func (c Change) ValueOn(r kv.Reader, date time.Time) []byte {
	value, from := c.Value, c.Date
	for i := len(c.Earlier) - 1; from != 0 && from > date.UnixMilli(); i-- {
		if i < 0 {
			return nil
		}
		d := c.Earlier[i]
		if earlier, has := Get(r, earlierTopic, d.Key); has || d.Key == "" {
			value = earlier.Value
		}
		from = d.Date
	}
	return value
}

// Knew reports whether the change has replaced a value, or may have: one without a date, or with a full history, does not tell.
func (c Change) Knew(r kv.Reader, value []byte) bool {
	return c.Date == 0 || len(c.Earlier) >= maxEarlier || slices.ContainsFunc(c.Earlier, func(d dated) bool {
		earlier, has := Get(r, earlierTopic, d.Key)
		return d.Key != "" && (!has || bytes.Equal(earlier.Value, value))
	})
}

// earlierKey returns the key that a value of the assignment's setting has, once it is replaced.
func (a Assignment) earlierKey(value []byte) string {
	if len(value) == 0 {
		return ""
	}
	hash := sha256.Sum256(value)
	return versionKey(a.Topic, a.Name, hex.EncodeToString(hash[:16]))
}

// versionOf returns the version that an assignment makes, and the changes to earlierTopic that go with it.
func versionOf(r kv.Reader, a Assignment) (v version, added []Setting, dropped []string) {
	v = version{Value: a.Value, Label: a.Label, Date: a.Date, Causal: a.Causal, CausalOnly: a.CausalOnly, Heard: a.Heard, Level: a.Level}
	if a.Date == 0 {
		return v, nil, nil
	}
	var history []dated
	for _, versions := range everAssigned(r, a.Topic) {
		for _, c := range slices.Concat(versions.Changes, versions.removals) {
			if versions.Name == a.Name {
				key := a.earlierKey(c.Value)
				history, added = slices.Concat(history, c.Earlier, []dated{{key, c.Date}}), append(added, Setting{Key: key, Value: c.Value})
			}
		}
	}
	slices.SortStableFunc(history, func(a, b dated) int { return cmp.Compare(a.Date, b.Date) })
	if !a.CausalOnly { // Such a version remembers nothing, and so drops the whole history.
		v.Earlier, v.Date = shortened(append(slices.Clone(history), dated{a.earlierKey(v.Value), v.Date}))
	}
	remembers := func(key string) bool {
		return slices.ContainsFunc(v.Earlier, func(d dated) bool { return d.Key == key })
	}
	for _, d := range history {
		if _, has := Get(r, earlierTopic, d.Key); has && !remembers(d.Key) {
			dropped = append(dropped, d.Key)
		}
	}
	return v, slices.DeleteFunc(added, func(s Setting) bool { return s.Key == "" || !remembers(s.Key) }), dropped
}

// shortened returns what is remembered of a history before its last value, and the date from which that one counts.
func shortened(history []dated) (earlier []dated, date int64) {
	for i := len(history) - 2; i >= 0; i-- {
		if history[i].Key == history[i+1].Key {
			history = without(history, i)
		}
	}
	for len(history) > maxEarlier+1 {
		history = without(history, 1)
	}
	n := len(history) - 1
	return history[:n], history[n].Date
}

// without drops a value from a history, and gives its time to the next.
func without(history []dated, i int) []dated {
	history[i+1].Date = min(history[i].Date, history[i+1].Date)
	return slices.Delete(history, i, i+1)
}
