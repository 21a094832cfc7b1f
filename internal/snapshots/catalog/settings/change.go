package settings

import (
	"slices"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
)

// Change is one assignment of a value.
type Change struct {
	version
	// At is the position of its record, and Clock that record's Lamport clock.
	At    record.Dot
	Clock uint64
}

// All returns the changes, including the removals.
func (v Versions) All() []Change { return slices.Concat(v.Changes, v.removals) }

// LastChanges returns, for each of a topic's settings, the changes that none has replaced, including the removals.
func LastChanges(r kv.Reader, topic string) (all [][]Change) {
	for _, versions := range everAssigned(r, topic) {
		all = append(all, versions.All())
	}
	return all
}

// Concerns reports whether a Setting record makes or replaces a Change to one of a topic's settings.
func Concerns(r *record.Record, topic string) bool {
	s := r.Body.Setting
	if s.Topic != versionsTopic && s.Topic != replacedTopic {
		return false
	}
	concerned, _ := splitVersionKey(s.Key)
	return concerned == topic
}

// ApartFrom reports whether neither of two changes has Heard the other.
func (c Change) ApartFrom(other Change) bool { return !c.Heard.Has(other.At) && !other.Heard.Has(c.At) }
