package shard

import (
	"testing"

	"pgregory.net/rapid"

	"github.com/meshvault/meshvault/internal/site/kv"
)

func TestAGlanceAtAnEntryAgreesWithIt(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		e := rapid.Make[entry]().Draw(t, "entry")
		encoded := kv.Encode(e)
		if size, home, dropped, err := glanceAt(encoded); err != nil || size != e.Size || home != e.Home || dropped != (e.Dropped != 0) {
			t.Fatalf("got %d, %v, %v, %v", size, home, dropped, err)
		}
		if _, _, _, err := glanceAt(encoded[:rapid.IntRange(0, len(encoded)-1).Draw(t, "cut")]); err == nil {
			t.Fatal("a cut entry was taken")
		}
	})
}
