//go:build linux

package harness

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/meshvault/meshvault/test/virtual"
)

func TestAMeshWaitsUntilItsNodesFit(t *testing.T) {
	const slots = 10
	for name, c := range map[string]struct {
		first, second    int
		firstEnds, waits time.Duration
	}{
		"both fit":               {6, 4, time.Minute, 0},
		"one node too many":      {6, 5, time.Minute, time.Minute},
		"more nodes than slots":  {1, 50, time.Minute, time.Minute},
		"the first does not end": {6, 5, time.Hour, longestWait},
	} {
		virtual.Run(t, name, func(t *testing.T) {
			path, began := filepath.Join(t.TempDir(), "slots"), time.Now()
			first := takeSlots(t, path, c.first, slots)
			defer time.AfterFunc(c.firstEnds, func() { _ = first.Close() }).Stop()
			takeSlots(t, path, c.second, slots)
			if waited := time.Since(began).Round(time.Second); waited != c.waits {
				t.Errorf("the second waited %v, want %v", waited, c.waits)
			}
		})
	}
}
