package tree_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/buckets/tree"
	"github.com/meshvault/meshvault/internal/buckets/tree/treetest"
	"github.com/meshvault/meshvault/internal/s3/bucket"
)

func (at *site) change(t *testing.T, n *treetest.Nodes, s tree.State, changes ...bucket.Change) tree.State {
	t.Helper()
	for _, c := range changes {
		number := at.number()
		w, err := n.Decide(s, number, bucket.Stamp{Time: epoch, Write: fmt.Sprintf("%x%x", uint64(number.Log), number.Seq)}, c)
		if err != nil {
			t.Fatal(err)
		}
		s = n.Apply(s, w)
	}
	return s
}

func TestLocksThatWereChangedApart(t *testing.T) {
	type changes = []bucket.Change
	plain, held := bucket.Put{Key: "k"}, bucket.Put{Key: "k", Lock: bucket.Lock{LegalHold: true}}
	hold, lift := bucket.SetLegalHold{Key: "k", On: true}, bucket.SetLegalHold{Key: "k"}
	retain := bucket.SetRetention{Key: "k", Retention: bucket.Retention{Mode: bucket.Compliance, Until: epoch.Add(time.Hour), Length: time.Hour}}
	for name, c := range map[string]struct {
		first        bucket.Change
		ours, theirs changes
		theyDelete   bool
		// want is the lock that the version has in the end, or nil if it is gone.
		want *bucket.Lock
	}{
		"both lift, and one deletes":       {held, changes{lift}, changes{lift}, true, nil},
		"lifting what was never held":      {plain, changes{lift}, nil, true, nil},
		"a hold that is over":              {plain, changes{hold, lift}, nil, true, nil},
		"a new hold":                       {plain, changes{hold}, nil, true, &held.Lock},
		"a hold that is set again":         {held, changes{hold}, changes{lift}, true, &held.Lock},
		"a retention beside a lifted hold": {held, changes{retain, lift}, changes{lift}, true, &bucket.Lock{Retention: retain.Retention}},
		"a retention brings no hold back":  {held, changes{retain}, changes{lift}, false, &bucket.Lock{Retention: retain.Retention}},
		"a hold and a retention":           {plain, changes{retain}, changes{hold}, false, &bucket.Lock{Retention: retain.Retention, LegalHold: true}},
	} {
		n := treetest.NewNodes()
		a, b, s := twoSites(n, bucket.Settings{Versioning: bucket.Enabled, Locking: true})
		s = a.change(t, n, s, c.first)
		ours, theirs := a.change(t, n, s, c.ours...), b.change(t, n, s, c.theirs...)
		if c.theyDelete {
			theirs = b.change(t, n, theirs, bucket.Delete{Key: "k", VersionID: n.Versions(s)[0].ID})
		}
		for _, sides := range [][2]tree.State{{ours, theirs}, {theirs, ours}} {
			merged, clash := n.Merge(sides[0], sides[1])
			got := n.Versions(merged)
			if (c.want == nil) != (len(got) == 0) || len(got) > 0 && got[0].Lock != *c.want || clash != c.theyDelete {
				t.Errorf("%s: the merge has %+v, clash %t", name, got, clash)
			}
		}
	}
}

func TestLiftingLocksApartDeletesNothing(t *testing.T) {
	hold, lift, release := bucket.SetLegalHold{Key: "k", On: true}, bucket.SetLegalHold{Key: "k"}, bucket.SetRetention{Key: "k"}
	retain := bucket.SetRetention{Key: "k", Retention: bucket.Retention{Mode: bucket.Compliance, Until: epoch.Add(time.Hour)}}
	for _, changes := range [][]bucket.Change{{lift}, {lift, lift}, {hold, lift}} {
		n := treetest.NewNodes()
		a, b, s := twoSites(n, bucket.Settings{Versioning: bucket.Enabled, Locking: true})
		s = a.change(t, n, s, bucket.Put{Key: "k"})
		s, _ = n.Merge(a.change(t, n, s, bucket.Delete{Key: "k", VersionID: n.Versions(s)[0].ID}), b.change(t, n, s, hold, retain))
		released, err := n.Decide(s, b.number(), bucket.Stamp{Time: epoch.Add(2 * time.Hour)}, release)
		if err != nil {
			t.Fatal(err)
		}
		ours, theirs := a.change(t, n, s, changes...), n.Apply(s, released)
		for _, sides := range [][2]tree.State{{ours, theirs}, {theirs, ours}} {
			merged, clash := n.Merge(sides[0], sides[1])
			if got := n.Versions(merged); len(got) != 1 || got[0].Lock != (bucket.Lock{}) || clash {
				t.Errorf("after %+v the merge has %+v, clash %t", changes, got, clash)
			}
		}
	}
}
