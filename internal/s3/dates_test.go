package s3_test

import (
	"encoding/xml"
	"testing"
	"time"
)

// `aws s3 sync` skips a file that is no newer than its object, so an edit while its PUT waits at a paused node is never sent.
func TestKnownBugAnObjectIsDatedAfterItsPutHasWaitedInASocket(t *testing.T) {
	s := newSite(t, nil)
	read := time.Now().Add(-20 * time.Second)
	s.check("OK", s.sign(s.request("PUT", "/backups/file", "stale"), read))
	var list struct {
		Contents struct{ LastModified time.Time }
	}
	if err := xml.Unmarshal([]byte(s.expect("OK", "GET", "/backups?list-type=2", "").body), &list); err != nil {
		t.Fatal(err)
	}
	if date := list.Contents.LastModified; !date.After(read) {
		t.Errorf("the file was read at %v, and its object is dated %v, so the known issue is fixed", read, date)
	}
}
