// Package settings holds the values that all sites come to agree on, by topic and key. It does not look inside them.
//
//   - Sites that hold the same records show the same values. Of two that were [Set] apart, the higher stamp wins.
//   - Of two changes that operators [Assign] apart, neither is lost: both stay until one that knows of them replaces them.
//   - A site that is rebuilding may show a value ahead of its record, until [Settle]. It never drops a revocation that it has shown.
//
// Reads need only the tables. Writes need a ledger.Appender, and check before they write.
package settings

import (
	"iter"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/internal/table"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/ledger"
)

// Setting is a value that every site comes to agree on, such as a policy, a
// rate cap or a revocation. The catalog does not look inside it.
type Setting struct {
	Key   string
	Value []byte
	// Site is the site that assigned it, and signed for that.
	Site string
}

// Stamped is a setting as it is stored, and as a summary carries it.
type Stamped struct {
	Setting
	Stamp ledger.Stamp
}

func settingKey(topic, name string) table.Key {
	return append(table.Settings.Key().Name(topic), name...)
}

// Set assigns a value to a key of a topic at every site, or removes the key if
// the value is empty. It overrides every assignment that this site has heard
// of. Of two made apart, all sites pick the same one. So give a fact that must
// never be overridden, such as a revocation, a key of its own.
func Set(w ledger.Appender, tx kv.Tx, topic, name string, value []byte) error {
	return SetKnowing(w, tx, topic, name, value, nil)
}

// SetKnowing is Set for a value that the retention policies go by. Its record says which others its author knew.
func SetKnowing(w ledger.Appender, tx kv.Tx, topic, name string, value []byte, knew record.Vector) error {
	if err := ledger.CheckValue(topic, name, value); err != nil {
		return err
	}
	w.Append(tx, record.Body{Setting: &record.Setting{Topic: topic, Key: name, Value: value}, Knew: knew})
	return nil
}

// Apply makes the tables reflect a Setting record, and reports whether it is valid.
func Apply(tx kv.Tx, r *record.Record) bool {
	s := r.Body.Setting
	if ledger.CheckValue(s.Topic, s.Key, s.Value) != nil {
		return false
	}
	assigned, k := &Stamped{Setting{s.Key, s.Value, r.Site}, ledger.StampOf(r)}, settingKey(s.Topic, s.Key)
	if old, _ := kv.Load[Stamped](tx, k); assigned.Stamp.Beats(old.Stamp) {
		kv.Store(tx, k, assigned)
	}
	if old, aside := kv.Load[Stamped](tx, table.RecordedSettings.Rekey(k)); aside && assigned.Stamp.Beats(old.Stamp) {
		kv.Store(tx, table.RecordedSettings.Rekey(k), assigned)
	}
	return true
}

// Get returns the value of a key of a topic.
func Get(r kv.Reader, topic, name string) (Setting, bool) {
	s, _ := kv.Load[Stamped](r, settingKey(topic, name))
	return s.Setting, len(s.Value) > 0
}

// All yields the keys of a topic that have a value, in order.
func All(r kv.Reader, topic string) iter.Seq[Setting] {
	return Under(r, topic, "", "")
}

// Decoded returns the values of a topic that decode as a T, in order of key. It is never nil.
func Decoded[T any](r kv.Reader, topic string) []T {
	all := []T{}
	for setting := range All(r, topic) {
		var value T
		if kv.Unmarshal(setting.Value, &value) == nil {
			all = append(all, value)
		}
	}
	return all
}

// Under is Settings for the keys that start with prefix and sort after
// the given one, which is empty at first.
func Under(r kv.Reader, topic, prefix, afterKey string) iter.Seq[Setting] {
	return func(yield func(Setting) bool) {
		start := settingKey(topic, prefix)
		end := kv.PrefixEnd(start)
		if afterKey != "" && afterKey >= prefix {
			start = table.After(settingKey(topic, afterKey))
		}
		for _, v := range r.Scan(start, end) {
			if s := kv.Decode[Stamped](v); len(s.Value) > 0 && !yield(s.Setting) {
				return
			}
		}
	}
}

// InEffect reports whether no other record has overridden a Setting record.
func InEffect(r kv.Reader, rec *record.Record) bool {
	k := settingKey(rec.Body.Setting.Topic, rec.Body.Setting.Key)
	current, aside := kv.Load[Stamped](r, table.RecordedSettings.Rekey(k))
	if !aside {
		current, _ = kv.Load[Stamped](r, k)
	}
	return current.Stamp.At == rec.At
}

// LastClock returns the highest Lamport clock among a topic's keys with a prefix, or zero. A record that knew of them has a higher one.
func LastClock(r kv.Reader, topic, prefix string) (clock uint64) {
	for _, v := range kv.Prefix(r, settingKey(topic, prefix)) {
		clock = max(clock, kv.Decode[Stamped](v).Stamp.Clock)
	}
	return clock
}
