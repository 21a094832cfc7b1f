package clock

import (
	"os"
	"path/filepath"
	"testing"
	"time"
)

// fixedZoneFile returns a file of RFC 8536's first version, for a zone that is always some hours ahead.
func fixedZoneFile(hours int) []byte {
	offset := hours * 3600
	header := append([]byte("TZif"), make([]byte, 16+4*4)...)
	return append(header, 0, 0, 0, 1, 0, 0, 0, 2, 0, 0, byte(offset>>8), byte(offset), 0, 0, 'X', 0)
}

func TestTheHostsZoneIsReadEachTime(t *testing.T) {
	path := filepath.Join(t.TempDir(), "localtime")
	for _, hours := range []int{0, 8} {
		if err := os.WriteFile(path, fixedZoneFile(hours), 0o600); err != nil {
			t.Fatal(err)
		}
		if got := time.Unix(0, 0).In(zoneIn(path)).Hour(); got != hours {
			t.Errorf("the zone is %d hours ahead, and not %d", got, hours)
		}
	}
}
