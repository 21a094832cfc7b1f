package settings

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/ledger"
)

// Of two values that were Set apart, the catalog drops one. So each change that an operator makes is
// a version under a key of its own, which stays until a change that knows of it removes it.
//
// Earlier releases did Set such values, and a site that is upgraded later may bring one that nobody here has seen.
// So no version overwrites it. It counts as one more, until a change that knows of it has named it as replaced.
const (
	versionsTopic = "catalog/1/versions" // topic, name, key -> version
	replacedTopic = "catalog/1/replaced" // topic, name, stamp of the plain setting or key of a void Try
	// versionSeparator is in no topic, and in no last part of a key.
	versionSeparator = "\n"
)

// Assignment is an operator's change to a setting.
type Assignment struct {
	Topic, Name string
	// Value is empty for a removal.
	Value []byte
	// Label names the setting to an operator, as in "quota fleet".
	Label string
	Try
	// Retains says that policies go by the setting, so that the expiries which this change has not heard of are InDoubt.
	Retains bool `cbor:",omitempty"`
	// Date, in Unix milliseconds, is when a policy was set.
	Date int64 `cbor:",omitzero" format:"5"`
	// Causal says that a policy's lock goes by what its record knew. Unless it is CausalOnly
	// it also goes by dates, which is all that a site without format 6 understands.
	Causal, CausalOnly bool `cbor:",omitzero" format:"6"`
	// Heard stays with the version. It covers the changes to other settings that its author knew, and that bear on this one.
	Heard record.Vector `cbor:",omitzero" format:"6"`
	// Level says that its site had just got all the records of every member, so that no member had a change that it lacked.
	Level bool `cbor:",omitzero" format:"7"`
}

type version struct {
	Value []byte
	Label string
	Date  int64 `cbor:",omitzero" format:"5"`
	// Earlier has the values that it has replaced, the oldest first, if it has a Date and is not CausalOnly.
	Earlier            []dated       `cbor:",omitzero" format:"5"`
	Causal, CausalOnly bool          `cbor:",omitzero" format:"6"`
	Heard              record.Vector `cbor:",omitzero" format:"6"`
	Level              bool          `cbor:",omitzero" format:"7"`
}

// Versions are the changes to a setting of which none has replaced another.
type Versions struct {
	Name string
	// Values are different, sorted and not empty.
	Values [][]byte
	// Removed says that one of the changes is a removal.
	Removed bool
	// Changes are all but the removals, even if their values are alike.
	Changes  []Change
	removals []Change
	label    string
}

// Disputed reports whether the changes disagree, and so were made at sites that were apart.
func (v Versions) Disputed() bool { return len(v.Values) > 1 || len(v.Values) > 0 && v.Removed }

func versionKey(parts ...string) string { return strings.Join(parts, versionSeparator) }

func splitVersionKey(key string) (topic, name string) {
	topic, rest, _ := strings.Cut(key, versionSeparator)
	return topic, rest[:max(0, strings.LastIndex(rest, versionSeparator))]
}

// unreplaced reports whether a plain setting still counts, and returns the key that would end that.
func unreplaced(r kv.Reader, topic string, s Stamped) (key string, counts bool) {
	key = versionKey(topic, s.Key, fmt.Sprintf("%d %x", s.Stamp.Clock, kv.Encode(s.Stamp.At.Log)))
	return key, !replaced(r, key)
}

func replaced(r kv.Reader, key string) bool {
	_, is := Get(r, replacedTopic, key)
	return is
}

// Assign replaces every version of a setting that this site has heard of. A Try that is repeated, or void, does nothing.
func Assign(w ledger.Appender, tx kv.Tx, a Assignment) error {
	if a.Key == (record.Key{}) {
		return Set(w, tx, a.Topic, a.Name, a.Value)
	}
	key := versionKey(a.Topic, a.Name, a.Key.String())
	if _, repeated := tx.Get(settingKey(versionsTopic, key)); repeated || replaced(tx, key) {
		return nil
	}
	var olds []string
	for old := range Under(tx, versionsTopic, versionKey(a.Topic, a.Name, ""), "") {
		if _, name := splitVersionKey(old.Key); name == a.Name {
			olds = append(olds, old.Key)
		}
	}
	if slices.ContainsFunc(olds, func(old string) bool { return arrivedAfter(tx, old, a.Seen) }) {
		return rpc.Errorf(rpc.Overtaken, "%s has been changed since this command began", a.Label)
	}
	// The new version goes first, so that no site is ever without one.
	if err := addVersion(w, tx, key, a); err != nil {
		return err
	}
	for _, old := range olds {
		if err := Set(w, tx, versionsTopic, old, nil); err != nil {
			return err
		}
	}
	for _, earlier := range a.Earlier {
		if earlier == a.Key {
			continue
		}
		if err := Set(w, tx, replacedTopic, versionKey(a.Topic, a.Name, earlier.String()), []byte{1}); err != nil {
			return err
		}
	}
	if plain, exists := kv.Load[Stamped](tx, settingKey(a.Topic, a.Name)); exists {
		if key, counts := unreplaced(tx, a.Topic, plain); counts {
			return Set(w, tx, replacedTopic, key, []byte{1})
		}
	}
	return nil
}

// addVersion writes an assignment's version, after the earlier values that it refers to.
func addVersion(w ledger.Appender, tx kv.Tx, key string, a Assignment) error {
	v, added, dropped := versionOf(tx, a)
	encoded := kv.Encode(v)
	err := ledger.CheckValue(versionsTopic, key, encoded)
	if err != nil {
		return err
	}
	for _, s := range added {
		err = errors.Join(err, Set(w, tx, earlierTopic, s.Key, s.Value))
	}
	var knew record.Vector
	if a.Retains {
		knew = ledger.Vector(tx)
	}
	err = errors.Join(err, SetKnowing(w, tx, versionsTopic, key, encoded, knew))
	for _, key := range dropped {
		err = errors.Join(err, Set(w, tx, earlierTopic, key, nil))
	}
	return err
}

// Assigned returns the settings of a topic that have a value, in order of name.
func Assigned(r kv.Reader, topic string) []Versions {
	return slices.DeleteFunc(everAssigned(r, topic), func(v Versions) bool { return len(v.Values) == 0 })
}

// ValuesOf returns the Values of one setting, without reading the rest of its topic.
func ValuesOf(r kv.Reader, topic, name string) [][]byte { return VersionsOf(r, topic, name).Values }

// VersionsOf returns one setting, without reading the rest of its topic.
func VersionsOf(r kv.Reader, topic, name string) Versions {
	for _, v := range assignedUnder(r, topic, name, name+versionSeparator) {
		if v.Name == name {
			return v
		}
	}
	return Versions{}
}

// everAssigned includes the settings that have been removed.
func everAssigned(r kv.Reader, topic string) []Versions { return assignedUnder(r, topic, "", "") }

// assignedUnder reads the plain settings and the versions whose keys have these prefixes.
func assignedUnder(r kv.Reader, topic, plainPrefix, versionPrefix string) (all []Versions) {
	byName := map[string]Versions{}
	add := func(name string, one version, at ledger.Stamp) {
		v := byName[name]
		v.Name, v.label = name, max(v.label, one.Label)
		if change := (Change{one, at.At, at.Clock}); len(one.Value) == 0 {
			v.Removed, v.removals = true, append(v.removals, change)
		} else {
			v.Values, v.Changes = append(v.Values, one.Value), append(v.Changes, change)
		}
		byName[name] = v
	}
	for _, value := range kv.Prefix(r, settingKey(topic, plainPrefix)) {
		plain := kv.Decode[Stamped](value)
		if _, counts := unreplaced(r, topic, plain); counts {
			add(plain.Key, version{Value: plain.Value}, plain.Stamp)
		}
	}
	for _, value := range kv.Prefix(r, settingKey(versionsTopic, versionKey(topic, versionPrefix))) {
		var one version
		setting := kv.Decode[Stamped](value)
		if _, name := splitVersionKey(setting.Key); len(setting.Value) > 0 && kv.Unmarshal(setting.Value, &one) == nil && !replaced(r, setting.Key) {
			add(name, one, setting.Stamp)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(byName)) {
		v := byName[name]
		slices.SortFunc(v.Values, bytes.Compare)
		v.Values = slices.CompactFunc(v.Values, bytes.Equal)
		all = append(all, v)
	}
	return all
}

// IsAssigned reports whether a setting has a value.
func IsAssigned(r kv.Reader, topic, name string) bool {
	return slices.ContainsFunc(Assigned(r, topic), func(v Versions) bool { return v.Name == name })
}

// InForce returns every value of Assigned that decodes as a T. It is never nil.
func InForce[T any](r kv.Reader, topic string) []T {
	all := []T{}
	for _, v := range Assigned(r, topic) {
		for _, encoded := range v.Values {
			var value T
			if kv.Unmarshal(encoded, &value) == nil {
				all = append(all, value)
			}
		}
	}
	return all
}

// Disputes returns the labels of the settings that are Disputed.
func Disputes(r kv.Reader) (labels []string) {
	topics := map[string]bool{}
	for setting := range All(r, versionsTopic) {
		topic, _ := splitVersionKey(setting.Key)
		topics[topic] = true
	}
	for topic := range topics {
		for _, v := range Assigned(r, topic) {
			if v.Disputed() {
				labels = append(labels, v.label)
			}
		}
	}
	slices.Sort(labels)
	return labels
}
