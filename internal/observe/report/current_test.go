package report

import (
	"bytes"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
)

func TestANameThatAWildcardMatchedForAWhileIsNoJob(t *testing.T) {
	s := newSite(t, "a")
	// Each letter is a night, the oldest first.
	lists := map[rune]string{'u': "/ann /bob", 'g': "/ann /bob /guest", 'l': "/ann", 'o': "/db"}
	for host, nights := range map[string]string{"guest": "ugguu", "away": "ulluu", "other": "uoouu", "between": "ugugu-u"} {
		var parents []record.ID
		for i, night := range nights {
			if list := lists[night]; list != "" {
				snapshot := record.Snapshot{Paths: bytes.Fields([]byte(list)), Parents: parents}
				parents = []record.ID{s.commit(host, time.Duration(len(nights)-1-i)*day, snapshot)}
			}
		}
	}
	s.shows("between[late] other[late] away[] guest[]")
}
