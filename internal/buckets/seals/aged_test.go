package seals_test

import (
	"slices"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/buckets/seals"
	"github.com/meshvault/meshvault/internal/buckets/tree"
)

func TestNoNewPointIsMadeOfAStateThatALimitHasEnded(t *testing.T) {
	head := &seals.Seal{Origin: "a", Sites: []string{"a"}, State: tree.State{Totals: tree.Totals{Objects: 1}}}
	b := &seals.Bucket{Site: "a", Members: []string{"a"}, Head: head}
	for _, aged := range []bool{false, true} {
		points := slices.Values([]*seals.Seal{{State: head.State, Sites: head.Sites, Expired: true, Aged: aged}})
		if _, needed := b.UntilPoint(points, time.Now(), time.Hour); needed == aged {
			t.Errorf("with a point that a limit has ended: %t, a new one is needed: %t", aged, needed)
		}
	}
}
