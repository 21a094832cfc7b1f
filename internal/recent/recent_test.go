package recent

import (
	"testing"

	"pgregory.net/rapid"
)

func TestItIsBoundedAndNeverStale(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m, model := Map[int, int]{Limit: 10}, map[int]int{}
		for step, key := range rapid.SliceOf(rapid.IntRange(-20, 20)).Draw(t, "keys") {
			if key >= 0 {
				m.Put(key, step, 1)
				model[key] = step
			}
			got, ok := m.Get(max(key, -key))
			if ok && got != model[max(key, -key)] || !ok && key >= 0 {
				t.Fatalf("key %d has %d, %t", key, got, ok)
			}
			if held := len(m.young) + len(m.old); held > 10 {
				t.Fatalf("it holds %d entries", held)
			}
		}
	})
}
