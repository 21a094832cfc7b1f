package checker

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

func TestAQuotaRefusesNeitherTooLateNorTooSoon(t *testing.T) {
	for name, c := range map[string]struct {
		saved, refused int
		want           []Promise
	}{
		"in time":  {saved: 10, refused: 2},
		"too late": {saved: 11, want: []Promise{Rationed}},
		"at 70%":   {saved: 6, refused: 1, want: []Promise{Available}},
		"too soon": {saved: 2, refused: 1, want: []Promise{Available}},
	} {
		h := History{Header: Header{Sites: []string{"a"}}, Events: []Event{{Seq: 1, Kind: Quota, Site: "a", Host: "h", Limit: 1000, End: 1}}}
		for i := range c.saved + c.refused {
			e := Event{Seq: i + 2, Kind: Backup, Site: "a", Host: "h", Digest: fmt.Sprint(i), Bytes: 100, Start: time.Duration(2*i + 2), End: time.Duration(2*i + 3)}
			if i < c.saved {
				e.ID = e.Digest
			} else {
				e.Exit, e.OverQuota = 1, true
			}
			h.Events = append(h.Events, e)
		}
		var got []Promise
		for _, v := range Judge(h).Violations {
			got = append(got, v.Promise)
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("%s: %v were broken, not %v", name, got, c.want)
		}
	}
}
