package kv_test

import (
	"bytes"
	"iter"
	"maps"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/meshvault/meshvault/internal/site/kv"
)

func keys(pairs iter.Seq2[[]byte, []byte]) (all []string) {
	for key := range pairs {
		all = append(all, string(key))
	}
	return all
}

func shortKey() *rapid.Generator[[]byte] {
	return rapid.SliceOfN(rapid.SampledFrom([]byte{0, 'a', 'b', 0xff}), 1, 3)
}

func TestMemoryScansLikeASortedMap(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		memory, model := kv.NewMemory(), map[string]bool{}
		for _, key := range rapid.SliceOf(shortKey()).Draw(t, "toggled") {
			if model[string(key)] {
				memory.Delete(key)
				delete(model, string(key))
			} else {
				memory.Set(key, key)
				model[string(key)] = true
			}
		}
		bound := rapid.OneOf(rapid.Just[[]byte](nil), shortKey())
		lo, hi := bound.Draw(t, "lo"), bound.Draw(t, "hi")
		want := slices.DeleteFunc(slices.Sorted(maps.Keys(model)), func(key string) bool {
			return key < string(lo) || hi != nil && key >= string(hi)
		})
		forward, back := keys(memory.Scan(lo, hi)), keys(memory.ScanBack(lo, hi))
		slices.Reverse(back)
		if !slices.Equal(forward, want) || !slices.Equal(back, want) {
			t.Fatalf("forward %q, backward %q, want %q", forward, back, want)
		}
	})
}

func TestPrefixEndBoundsExactlyThePrefix(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		prefix, key := shortKey().Draw(t, "prefix"), shortKey().Draw(t, "key")
		end := kv.PrefixEnd(prefix)
		if inside := bytes.Compare(key, prefix) >= 0 && (end == nil || bytes.Compare(key, end) < 0); inside != bytes.HasPrefix(key, prefix) {
			t.Fatalf("%q ends at %q, which is wrong for %q", prefix, end, key)
		}
	})
}

func TestClonesAndScansDoNotSeeLaterWrites(t *testing.T) {
	memory := kv.NewMemory()
	memory.Set([]byte("a"), nil)
	clone := memory.Clone()
	for key := range memory.Scan(nil, nil) {
		memory.Set(append(slices.Clone(key), 'a'), nil)
	}
	if got, old := keys(memory.Scan(nil, nil)), keys(clone.Scan(nil, nil)); len(got) != 2 || len(old) != 1 {
		t.Errorf("got %q, and in the clone %q", got, old)
	}
}

func TestValuesComeBackExactly(t *testing.T) {
	type value struct {
		Name string
		When time.Time
	}
	memory, want := kv.NewMemory(), value{"not UTF-8: \xff", time.Unix(1_800_000_000, 123_456_789)}
	kv.Store(memory, []byte("k"), want)
	if got, ok := kv.Load[value](memory, []byte("k")); !ok || got.Name != want.Name || !got.When.Equal(want.When) {
		t.Errorf("got %+v", got)
	}
}
