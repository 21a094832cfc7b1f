package s3_test

import (
	"encoding/xml"
	"testing"
	"time"
)

// `aws s3 sync` skips a file that is no newer than its object, so an edit while a PUT waits at a node must be newer.
func TestAnObjectIsDatedFromWhenItsRequestWasSent(t *testing.T) {
	for name, c := range map[string]struct{ signed, dated time.Duration }{
		"it has waited":              {-20 * time.Second, -20 * time.Second},
		"its client's clock is slow": {-10 * time.Minute, -time.Minute},
		"its client's clock is fast": {10 * time.Minute, 0},
	} {
		s := newSite(t, nil)
		before := time.Now().Truncate(time.Second)
		s.check("OK", s.sign(s.request("PUT", "/backups/file", "stale"), before.Add(c.signed)))
		after := time.Now()
		var list struct {
			Contents struct{ LastModified time.Time }
		}
		if err := xml.Unmarshal([]byte(s.expect("OK", "GET", "/backups?list-type=2", "").body), &list); err != nil {
			t.Fatal(err)
		}
		if date := list.Contents.LastModified; date.Before(before.Add(c.dated)) || date.After(after.Add(c.dated)) {
			t.Errorf("%s: it arrived at %v, and is dated %v", name, before, date)
		}
	}
}
