package store

import (
	"testing"

	"github.com/meshvault/meshvault/internal/site/index"
	"github.com/meshvault/meshvault/internal/site/packtable"
)

// Collection moves a chunk from pack 1 to pack 3 while it is being looked up.
func TestALookupThatCollectionOvertookIsRepeated(t *testing.T) {
	before, dropped := packtable.Summary{Last: 2}, packtable.Summary{Last: 3, DroppedChunks: 9}
	for name, c := range map[string]struct {
		copies []index.Location
		after  packtable.Summary
		want   bool
	}{
		"the table is ahead of the index": {[]index.Location{{Pack: 1}}, dropped, true},
		"the index is ahead of the table": {[]index.Location{{Pack: 3}}, before, true},
		"dropped long ago":                {[]index.Location{{Pack: 1}}, before, false},
		"another copy lives":              {[]index.Location{{Pack: 1}, {Pack: 2}}, dropped, false},
		"never stored":                    {nil, dropped, false},
	} {
		l := located{copies: [][]index.Location{c.copies}, packs: map[packtable.Number]*packtable.Pack{2: {}}}
		if l.overtaken(before, c.after) != c.want {
			t.Errorf("%s: want %v", name, c.want)
		}
	}
}
