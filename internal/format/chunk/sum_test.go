package chunk

import (
	"math/rand/v2"
	"testing"

	"lukechampine.com/blake3"
)

func TestSumIsBLAKE3AroundEveryBoundary(t *testing.T) {
	data := make([]byte, MaxSize+1)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	for edge := 0; edge <= MaxSize; edge += hashStep / 4 {
		for size := max(edge-1, 0); size <= edge+1; size++ {
			if got, want := Sum(data[:size]), Name(blake3.Sum256(data[:size])); got != want {
				t.Fatalf("%d bytes are named %s, want %s", size, got, want)
			}
		}
	}
}
