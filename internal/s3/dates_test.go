package s3_test

import (
	"context"
	"encoding/xml"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/s3"
)

// `aws s3 sync` skips a file that is no newer than its object, so an object must be dated before an edit that is made while its PUT waits.
func TestAnObjectIsDatedBeforeItsWaitButNeverByAWrongClock(t *testing.T) {
	const second = time.Second
	for name, c := range map[string]struct{ waited, signedAgo, datedAgo time.Duration }{
		"it has waited at a paused node":         {200 * second, 200 * second, 200 * second},
		"the client's clock is slow":             {0, 300 * second, 0},
		"it is slow, and the request has waited": {200 * second, 500 * second, 200 * second},
		"the client's clock is fast":             {0, -300 * second, 0},
		"the connection was opened in advance":   {200 * second, 0, 0},
	} {
		s := newSite(t, func(_ *site, config *s3.Config) {
			config.Waited = func(context.Context) time.Duration { return c.waited }
		})
		before := time.Now()
		s.check("OK", s.sign(s.request("PUT", "/backups/file", "text"), before.Add(-c.signedAgo)))
		after := time.Now()
		var list struct {
			Contents struct{ LastModified time.Time }
		}
		if err := xml.Unmarshal([]byte(s.expect("OK", "GET", "/backups?list-type=2", "").body), &list); err != nil {
			t.Fatal(err)
		}
		if date := list.Contents.LastModified.Add(c.datedAgo); date.Before(before.Truncate(second)) || date.After(after) {
			t.Errorf("%s: an object that is put at %v is dated %v", name, before, list.Contents.LastModified)
		}
	}
}
