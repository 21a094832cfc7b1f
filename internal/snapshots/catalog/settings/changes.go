package settings

import (
	"iter"
	"strings"

	"github.com/meshvault/meshvault/internal/site/follow"
	"github.com/meshvault/meshvault/internal/site/kv"
)

// Changes follows the settings of some topics, by what subject makes of their keys.
func Changes[K comparable](subject func(key string) (K, bool), topics ...string) *follow.Topic[K] {
	changes := &follow.Topic[K]{Subject: func(_ kv.Reader, row string) (K, bool) {
		_, key, _ := strings.Cut(row, "\x00")
		return subject(key)
	}}
	for _, topic := range topics {
		changes.Prefixes = append(changes.Prefixes, string(settingKey(topic, "")))
	}
	return changes
}

// AnyChange follows the settings of some topics as a whole, and all that operators Assign.
func AnyChange(topics ...string) *follow.Topic[struct{}] {
	return Changes(func(string) (struct{}, bool) { return struct{}{}, true }, append(topics, versionsTopic, replacedTopic)...)
}

// Subjects yields what subject makes of the keys of a topic.
func Subjects[K comparable](r kv.Reader, topic string, subject func(key string) (K, bool)) iter.Seq[K] {
	return func(yield func(K) bool) {
		all := map[K]bool{}
		for setting := range All(r, topic) {
			if k, ok := subject(setting.Key); ok && !all[k] {
				if all[k] = true; !yield(k) {
					return
				}
			}
		}
	}
}
