// Package events holds the histories that all sites share, such as the audit log. It does not look inside an event.
//
// Sites that hold the same records list a topic in the same order, which agrees with what each author had heard of.
// A topic keeps a fixed number of its newest events, and none comes back once it is dropped.
package events

import (
	"bytes"
	"iter"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/internal/table"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/ledger"
)

// Event is one line of a history that all sites share, such as the audit log.
type Event struct {
	Data []byte
	// Site is the site where it happened, and which signed for that.
	Site string
	// Cursor is the position from which Events continues after this one.
	Cursor []byte `cbor:"-"`
}

func eventKey(r *record.Record) table.Key {
	return table.Events.Key().Name(r.Body.Event.Topic).Number(r.Clock).Log(r.At.Log)
}

// Note adds an event to a topic at every site. A topic keeps its newest million.
func Note(w ledger.Appender, tx kv.Tx, topic string, data []byte) error {
	if err := ledger.CheckValue(topic, "", data); err != nil {
		return err
	}
	w.Append(tx, record.Body{Event: &record.Event{Topic: topic, Data: data}})
	return nil
}

// topic is the extent of a topic's events.
type topic struct {
	Events uint64
	// Dropped is the key of the newest event that has made room for others. It
	// saves a scan over deleted rows.
	Dropped []byte
}

// Apply adds an Event record to its topic, which keeps the newest limit.
func Apply(tx kv.Tx, r *record.Record, limit uint64) {
	e := r.Body.Event
	t, _ := kv.Load[topic](tx, table.Topics.Key().Name(e.Topic))
	if ledger.CheckValue(e.Topic, "", e.Data) != nil || bytes.Compare(eventKey(r), t.Dropped) < 0 {
		return
	}
	kv.Store(tx, eventKey(r), &Event{Data: e.Data, Site: r.Site})
	t.Events++
	if t.Events > limit {
		events := table.Events.Key().Name(e.Topic)
		if t.Dropped == nil {
			t.Dropped = events
		}
		t.Dropped = table.Take(tx.Scan(t.Dropped, kv.PrefixEnd(events)), 1)[0].Key
		tx.Delete(t.Dropped)
		t.Events--
	}
	kv.Store(tx, table.Topics.Key().Name(e.Topic), &t)
}

// All yields a topic's events, newest first, after a cursor that is empty at
// first. An event comes before every other that its site had heard of.
func All(r kv.Reader, topic string, cursor []byte) iter.Seq[Event] {
	return func(yield func(Event) bool) {
		events := table.Events.Key().Name(topic)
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

// Kept reports whether an Event record is still in its topic.
func Kept(r kv.Reader, rec *record.Record) bool {
	_, kept := r.Get(eventKey(rec))
	return kept
}
