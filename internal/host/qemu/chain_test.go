package qemu

import (
	"os"
	"path/filepath"
	"testing"
)

func TestKnownBugAWriteToABackingFileThatQEMUHasOpenedAsWritableIsMissed(t *testing.T) {
	for _, readOnly := range []bool{true, false} {
		base := imageInfo{Filename: filepath.Join(t.TempDir(), "base"), Format: "raw"}
		succeeds(t, os.WriteFile(base.Filename, []byte("old"), 0o600))
		disks := guestDisks{nodes: map[string]*node{"base": {ReadOnly: readOnly, Image: base}}}
		unwritten := (&imageInfo{Format: "qcow2", Backing: &base}).watchBackingOfRunning(from("/"), disks.writableImages())
		succeeds(t, os.WriteFile(base.Filename, []byte("newer"), 0o600))
		if err := unwritten(); (err != nil) != readOnly {
			t.Errorf("with read-only=%t, the error is %v", readOnly, err)
		}
	}
}
