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

func TestANewNameInOneJobDoesNotHideAnotherThatHasStopped(t *testing.T) {
	s := newSite(t, "a")
	for host, srvFirst := range map[string]bool{"srv-first": true, "srv-last": false} {
		var parents []record.ID
		run := func(age int, paths ...[]byte) {
			parents = []record.ID{s.commit(host, time.Duration(age)*day, record.Snapshot{Paths: paths, Parents: parents})}
		}
		homes := [][]byte{[]byte("/home/ann")}
		for age := 6; age >= 0; age-- {
			if age == 3 {
				homes = append(homes, []byte("/home/bob"))
			}
			if age > 3 && srvFirst {
				run(age, []byte("/srv"))
			}
			if run(age, homes...); age > 3 && !srvFirst {
				run(age, []byte("/srv"))
			}
		}
	}
	s.shows("srv-first[late] srv-last[late]")
}

func TestAJobWhoseMatchesChangeIsNotLateBesideAnother(t *testing.T) {
	s := newSite(t, "a")
	for host, later := range map[string]record.Snapshot{
		"renamed": {Paths: bytes.Fields([]byte("/srv/a /srv/c")), Recipe: 1},
		"added":   {Paths: bytes.Fields([]byte("/srv/a /srv/b /srv/c")), Recipe: 2},
		"other":   {Paths: bytes.Fields([]byte("/db")), Recipe: 2},
		"reused":  {Paths: bytes.Fields([]byte("/db")), Recipe: 1},
	} {
		var parents []record.ID
		first := record.Snapshot{Paths: bytes.Fields([]byte("/srv/a /srv/b")), Recipe: 1}
		for age := 6; age >= 0; age-- {
			if age == 3 {
				first = later
			}
			for _, snapshot := range []record.Snapshot{first, {Paths: bytes.Fields([]byte("/etc"))}} {
				snapshot.Parents = parents
				parents = []record.ID{s.commit(host, time.Duration(age)*day, snapshot)}
			}
		}
	}
	s.shows("other[late] reused[late] added[] renamed[]")
}
