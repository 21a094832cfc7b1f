package s3_test

import (
	"io"
	"testing"
)

func TestACopyOntoItselfUndoesNoWriteSinceItsRead(t *testing.T) {
	s := newSite(t, nil)
	for method, want := range map[string]string{"PUT": "OK", "DELETE": "NoSuchKey"} {
		s.expect("OK", "PUT", "/backups/k", "old")
		s.store.onRead = func(io.Writer) error { // The copy reads the bytes for their checksum.
			s.expect("OK", method, "/backups/k", "")
			return nil
		}
		s.expect("SlowDown", "PUT", "/backups/k", "", "x-amz-copy-source: backups/k", "x-amz-checksum-algorithm: SHA256")
		s.store.onRead = nil
		if got := s.expect(want, "GET", "/backups/k", ""); got.body == "old" {
			t.Errorf("the copy has undone a %s", method)
		}
	}
}
