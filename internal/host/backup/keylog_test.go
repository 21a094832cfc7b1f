package backup

import (
	"path/filepath"
	"testing"
)

func TestKeyLogKeepsEveryKey(t *testing.T) {
	const keys = 150_000
	for _, dir := range []string{t.TempDir(), filepath.Join(t.TempDir(), "missing")} {
		log := keyLog{temp: tempFile{dir: dir}}
		for i := range uint64(keys) {
			log.add([]fileKey{{i, ^i}})
		}
		next := uint64(0)
		err := log.each(func(key fileKey) {
			if key == (fileKey{next, ^next}) {
				next++
			}
		})
		if err != nil || next != keys || log.temp.file != nil && len(log.held) >= heldKeyBytes {
			t.Errorf("%d keys came back, %d bytes are in memory (%v)", next, len(log.held), err)
		}
		log.temp.close()
	}
}
