package checker

import (
	"slices"
	"testing"
)

func TestAnArchiveMustGiveBackTheTreeThatWasBackedUp(t *testing.T) {
	for name, c := range map[string]struct {
		exit   int
		digest string
		want   []Promise
	}{
		"the same":     {digest: "tree"},
		"another tree": {digest: "other", want: []Promise{Same}},
		"a failure":    {exit: 1, want: []Promise{Archived}},
	} {
		var got []Promise
		for _, v := range Judge(History{Header: Header{Sites: []string{"a"}}, Events: []Event{
			{Seq: 1, Kind: Backup, Site: "a", Host: "h", ID: "s", Digest: "tree", Start: 1, End: 2},
			{Seq: 2, Kind: Archive, Site: "a", ID: "s", Start: 3, End: 4},
			{Seq: 3, Kind: ReadArchive, ID: "s", Digest: c.digest, Exit: c.exit, Start: 5, End: 6},
		}}).Violations {
			got = append(got, v.Promise)
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("%s: %v were broken, not %v", name, got, c.want)
		}
	}
}
