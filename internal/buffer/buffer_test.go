package buffer

import (
	"testing"

	"pgregory.net/rapid"
)

func TestABufferFitsWhateverWasPutBack(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		for _, size := range rapid.SliceOf(rapid.IntRange(0, 1<<20)).Draw(t, "sizes") {
			b := Get(size)
			if len(b) != size || cap(b) > 2*(size+size/4) {
				t.Fatalf("%d bytes of %d for %d", len(b), cap(b), size)
			}
			Put(b[:0])
			Put(make([]byte, size))
		}
	})
}

func TestTheLargestBufferHasAClass(t *testing.T) {
	if class, capacity := classOf(most); class+1<<stepBits >= len(shelves) || capacity != most {
		t.Errorf("class %d of %d bytes", class, capacity)
	}
}
