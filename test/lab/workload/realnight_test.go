package workload

import (
	"strings"
	"testing"
)

func TestInARealNightTheHostsWithNoiseUploadSlowly(t *testing.T) {
	w, err := New(t.Context(), Config{Kind: "real-night", Dir: t.TempDir(), Sites: 4, Scale: 0.01, Seed: 1, Corpus: testCorpus()})
	if err != nil {
		t.Fatal(err)
	}
	for _, h := range w.Hosts {
		if media := strings.HasPrefix(h.Name, "media"); h.Slow != media || h.Noise > 0 != media {
			t.Errorf("%s has %d bytes of noise, and Slow is %v", h.Name, h.Noise, h.Slow)
		}
	}
}
