package tree_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/buckets/tree"
	"github.com/meshvault/meshvault/internal/buckets/tree/treetest"
	"github.com/meshvault/meshvault/internal/s3/bucket"
)

// One site deletes data while the other shows it. The data may return only if both sites have put the index.
func TestALockIsNoWriteOfItsKey(t *testing.T) {
	// A step takes a site from one state to the next.
	type step func(*treetest.Nodes, *site, tree.State) tree.State
	type steps = []step
	put := func(etag string) step {
		return func(n *treetest.Nodes, at *site, s tree.State) tree.State {
			return at.change(t, n, s, bucket.Put{Key: "index", Object: bucket.Object{ETag: etag}})
		}
	}
	remove := func(etag string) step {
		return func(n *treetest.Nodes, at *site, s tree.State) tree.State {
			v := n.Versions(s)[slices.IndexFunc(n.Versions(s), func(v bucket.Version) bool { return v.ETag == etag })]
			return at.change(t, n, s, bucket.Delete{Key: v.Key, VersionID: v.ID})
		}
	}
	lock := func(c bucket.Change, part bucket.LockPart) step {
		return func(n *treetest.Nodes, at *site, s tree.State) tree.State {
			number := at.number()
			w, err := n.Decide(s, number, bucket.Stamp{Time: epoch, Write: fmt.Sprint(number.Seq)}, c)
			w.Relocked = part
			return n.Apply(n.Done(s, err), w)
		}
	}
	empty := func(n *treetest.Nodes, _ *site, s tree.State) tree.State {
		return n.Done(tree.Empty(t.Context(), n, s, s))
	}
	holding := bucket.SetLegalHold{Key: "index", On: true}
	hold, holdInFormat4 := lock(holding, bucket.HoldPart), lock(holding, bucket.WholeLock)
	retain := lock(bucket.SetRetention{Key: "index", Retention: bucket.Retention{Mode: bucket.Compliance, Until: epoch.Add(time.Hour)}}, bucket.RetentionPart)
	dropBoth := steps{remove("older"), remove("common"), put("x")} // The common index ranks above the new one.
	for name, c := range map[string]struct {
		shower, deleter steps
		returns         bool
	}{
		"both put":                              {steps{put("a"), put("b")}, steps{put("x")}, true},
		"both put, and both lock":               {steps{put("a"), put("b"), hold}, steps{put("x"), retain}, true},
		"both put, and lock in format 4":        {steps{put("a"), put("b"), holdInFormat4}, steps{put("x"), holdInFormat4}, true},
		"the loser is held":                     {steps{put("a")}, steps{hold}, false},
		"the loser is retained":                 {steps{put("a")}, steps{retain}, false},
		"the loser is held in format 4":         {steps{put("a")}, steps{holdInFormat4}, false},
		"the loser is held, and pruned":         {steps{put("a"), remove("common"), empty}, steps{hold}, false},
		"the loser is held in format 4, pruned": {steps{put("a"), remove("common")}, steps{holdInFormat4}, false},
		"the winner is held":                    {steps{hold}, append(dropBoth, empty), false},
		"the winner is held in format 4":        {steps{holdInFormat4}, dropBoth, false},
	} {
		n := treetest.NewNodes()
		a, b, base := twoSites(n, bucket.Settings{Versioning: bucket.Enabled, Locking: true})
		take := func(at *site, s tree.State, all ...step) tree.State {
			for _, next := range all {
				s = next(n, at, s)
			}
			return s
		}
		base = take(a, b.change(t, n, base, bucket.Put{Key: "data", Object: bucket.Object{ETag: "data"}}), put("older"), put("common"))
		shower, deleter := take(a, base, c.shower...), take(b, remove("data")(n, b, base), c.deleter...)
		for _, sides := range [][2]tree.State{{shower, deleter}, {deleter, shower}} {
			merged, clash, err := tree.Merge(t.Context(), n, sides[0], sides[1])
			merged = n.Done(tree.KeepWinners(t.Context(), n, n.Done(merged, err), sides, clash.Won, bucket.DefaultLongestLock))
			if returned := slices.ContainsFunc(n.Versions(merged), func(v bucket.Version) bool { return v.Key == "data" }); returned != c.returns || !clash.Found {
				t.Errorf("%s: the deleted object is back: %t, with %+v", name, returned, clash)
			}
		}
	}
}
