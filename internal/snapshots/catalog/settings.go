package catalog

import (
	"bytes"
	"iter"
	"strings"
	"unicode/utf8"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
)

// MaxValueSize bounds the value of a setting and the data of an event.
const MaxValueSize = 64 << 10

// Setting is a value that every site comes to agree on, such as a policy, a
// rate cap or a revocation. The catalog does not look inside it.
type Setting struct {
	Key   string
	Value []byte
	// Site is the site that assigned it, and signed for that.
	Site string
}

type storedSetting struct {
	Setting
	Stamp stamp
}

func settingKey(topic, name string) key { return append(settingTable.key().name(topic), name...) }

func checkValue(topic, name string, value []byte) error {
	if topic == "" || strings.ContainsRune(topic, 0) || !utf8.ValidString(topic) || !utf8.ValidString(name) {
		return rpc.Errorf(rpc.Invalid, "topic %q and key %q must be text", topic, name)
	}
	if size := len(topic) + len(name) + len(value); size > MaxValueSize {
		return rpc.Errorf(rpc.Invalid, "an entry of %s takes %d bytes, and the limit is %d", topic, size, MaxValueSize)
	}
	return nil
}

// Set assigns a value to a key of a topic at every site, or removes the key if
// the value is empty. It overrides every assignment that this site has heard
// of. Of two made apart, all sites pick the same one. So give a fact that must
// never be overridden, such as a revocation, a key of its own.
func (c *Catalog) Set(tx kv.Tx, topic, name string, value []byte) error {
	return c.set(tx, topic, name, value, nil)
}

func (c *Catalog) set(tx kv.Tx, topic, name string, value []byte, knew record.Vector) error {
	if err := checkValue(topic, name, value); err != nil {
		return err
	}
	u := c.begin(tx)
	u.append(record.Body{Setting: &record.Setting{Topic: topic, Key: name, Value: value}, Knew: knew})
	u.finish()
	return nil
}

func (u *update) applySetting(r *record.Record) {
	s := r.Body.Setting
	if checkValue(s.Topic, s.Key, s.Value) != nil {
		return
	}
	if len(r.Body.Knew) > 0 {
		u.noteChange(r)
	}
	assigned, k := &storedSetting{Setting{s.Key, s.Value, r.Site}, stampOf(r)}, settingKey(s.Topic, s.Key)
	if old, _ := kv.Load[storedSetting](u.tx, k); assigned.Stamp.beats(old.Stamp) {
		kv.Store(u.tx, k, assigned)
	}
	if old, aside := kv.Load[storedSetting](u.tx, recordedTable.rekey(k)); aside && assigned.Stamp.beats(old.Stamp) {
		kv.Store(u.tx, recordedTable.rekey(k), assigned)
	}
}

// Setting returns the value of a key of a topic.
func (c *Catalog) Setting(r kv.Reader, topic, name string) (Setting, bool) {
	s, _ := kv.Load[storedSetting](r, settingKey(topic, name))
	return s.Setting, len(s.Value) > 0
}

// Settings yields the keys of a topic that have a value, in order.
func (c *Catalog) Settings(r kv.Reader, topic string) iter.Seq[Setting] {
	return c.SettingsUnder(r, topic, "", "")
}

// Decoded returns the values of a topic that decode as a T, in order of key. It is never nil.
func Decoded[T any](c *Catalog, r kv.Reader, topic string) []T {
	all := []T{}
	for setting := range c.Settings(r, topic) {
		var value T
		if kv.Unmarshal(setting.Value, &value) == nil {
			all = append(all, value)
		}
	}
	return all
}

// SettingsUnder is Settings for the keys that start with prefix and sort after
// the given one, which is empty at first.
func (c *Catalog) SettingsUnder(r kv.Reader, topic, prefix, afterKey string) iter.Seq[Setting] {
	return func(yield func(Setting) bool) {
		start := settingKey(topic, prefix)
		end := kv.PrefixEnd(start)
		if afterKey != "" && afterKey >= prefix {
			start = after(settingKey(topic, afterKey))
		}
		for _, v := range r.Scan(start, end) {
			if s := kv.Decode[storedSetting](v); len(s.Value) > 0 && !yield(s.Setting) {
				return
			}
		}
	}
}

// Event is one line of a history that all sites share, such as the audit log.
type Event struct {
	Data []byte
	// Site is the site where it happened, and which signed for that.
	Site string
	// Cursor is the position from which Events continues after this one.
	Cursor []byte `cbor:"-"`
}

func eventKey(r *record.Record) key {
	return eventTable.key().name(r.Body.Event.Topic).number(r.Clock).log(r.At.Log)
}

// Note adds an event to a topic at every site. A topic keeps its newest million.
func (c *Catalog) Note(tx kv.Tx, topic string, data []byte) error {
	if err := checkValue(topic, "", data); err != nil {
		return err
	}
	u := c.begin(tx)
	u.append(record.Body{Event: &record.Event{Topic: topic, Data: data}})
	u.finish()
	return nil
}

// topic is the extent of a topic's events.
type topic struct {
	Events uint64
	// Dropped is the key of the newest event that has made room for others. It
	// saves a scan over deleted rows.
	Dropped []byte
}

func (u *update) applyEvent(r *record.Record) {
	e := r.Body.Event
	t, _ := kv.Load[topic](u.tx, topicTable.key().name(e.Topic))
	if checkValue(e.Topic, "", e.Data) != nil || bytes.Compare(eventKey(r), t.Dropped) < 0 {
		return
	}
	kv.Store(u.tx, eventKey(r), &Event{Data: e.Data, Site: r.Site})
	t.Events++
	if t.Events > u.limits.events {
		events := eventTable.key().name(e.Topic)
		if t.Dropped == nil {
			t.Dropped = events
		}
		t.Dropped = take(u.tx.Scan(t.Dropped, kv.PrefixEnd(events)), 1)[0].key
		u.tx.Delete(t.Dropped)
		t.Events--
	}
	kv.Store(u.tx, topicTable.key().name(e.Topic), &t)
}

// Events yields a topic's events, newest first, after a cursor that is empty at
// first. An event comes before every other that its site had heard of.
func (c *Catalog) Events(r kv.Reader, topic string, cursor []byte) iter.Seq[Event] {
	return func(yield func(Event) bool) {
		events := eventTable.key().name(topic)
		end := kv.PrefixEnd(events)
		if len(cursor) > 0 {
			end = append(bytes.Clone(events), cursor...)
		}
		for k, v := range r.ScanBack(events, end) {
			e := kv.Decode[Event](v)
			e.Cursor = bytes.Clone(k[len(events):])
			if !yield(e) {
				return
			}
		}
	}
}
