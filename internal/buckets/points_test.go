package buckets_test

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/buckets"
	"github.com/meshvault/meshvault/internal/buckets/tree"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/s3/bucket"
	"github.com/meshvault/meshvault/internal/s3/s3err"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/test/virtual"
)

var named = api.NamedBucket{Host: id.Owner, Name: id.Name}

func (s site) points() []api.BucketPoint {
	return meshtest.Ask(s.Site, api.BucketPoints, api.BucketPointsRequest{Bucket: named}).Points
}

func TestAClashPointThatTwoSitesMadeIsForgottenAsOne(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		a, b, m := startTwo(t) // An empty bucket gets no points by itself.
		m.Cut(m.Sites[0], m.Sites[1])
		for _, s := range []site{a, b} {
			s.must(s.Lead().Buckets.Replace(t.Context(), id, func(_ context.Context, seal record.ID, _ tree.State, _ tree.Nodes) (buckets.Next, error) {
				return buckets.Next{Points: []catalog.Point{{Seal: seal, Time: time.Now(), Clash: true}}}, nil
			}))
		}
		m.Heal()
		time.Sleep(20 * time.Second)
		if dismissed := meshtest.Ask(a.Site, api.DismissClashes, named); len(dismissed.IDs) != 2 {
			t.Fatalf("the clash has %d points", len(dismissed.IDs))
		}
		var listed api.IdentifyRequest
		for _, p := range a.points() {
			listed.Prefixes = append(listed.Prefixes, p.ID.String())
		}
		meshtest.Ask(a.Site, api.Forget, *meshtest.Ask(a.Site, api.Identify, listed))
		if left := a.points(); len(left) > 0 {
			t.Errorf("after all were forgotten, the bucket has the points %+v", left)
		}
	})
}

func TestADismissalLeavesAnOperatorsHoldWhichIsNoClash(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		a, b, m := startTwo(t)
		m.Cut(m.Sites[0], m.Sites[1])
		a.put("ledger", []byte("a"))
		b.put("ledger", []byte("b"))
		time.Sleep(20 * time.Second)
		m.Heal()
		time.Sleep(time.Minute)
		clashing := func(s site) (ids []record.ID) {
			for _, p := range s.points() {
				if p.Clash {
					ids = append(ids, p.ID)
				}
			}
			return ids
		}
		sides := clashing(a)
		if len(sides) < 2 {
			t.Fatalf("the clash has the points %v", sides)
		}
		held := func(point record.ID) bool {
			e, _ := a.Lookup(point)
			return e.Held
		}
		for _, holder := range []site{a, b} { // The second holds a point whose clash is over.
			meshtest.Ask(holder.Site, api.Hold, api.IDs{IDs: sides[:1]})
			if again := clashing(holder); holder.Site == b.Site && len(again) > 0 {
				t.Errorf("a hold has made a clash of %v", again)
			}
			meshtest.Ask(a.Site, api.DismissClashes, named)
			time.Sleep(10 * time.Second)
			if left := clashing(a); !held(sides[0]) || held(sides[1]) || len(left) > 0 {
				t.Errorf("the points are held: %v, %v, and %v still clash", held(sides[0]), held(sides[1]), left)
			}
		}
	})
}

func TestALostObjectCostsARestorePointOnlyThatObject(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s, _ := start(t, 1, bucket.Settings{})
		release := s.holdSeals() // So its pack has no nodes of the tree.
		s.put("doomed", noise(1, 3000))
		time.Sleep(20 * time.Second)
		release()
		s.put("precious", noise(2, 3000))
		meshtest.Ask(s.Site, api.MakeBucketPoint, named)
		points := s.points()
		point := points[len(points)-1].ID
		meshtest.Ask(s.Site, api.OpenBucketPoint, api.OpenBucketPointRequest{Point: point.String(), As: "before"})
		s.apply(bucket.Delete{Key: "precious"})
		time.Sleep(20 * time.Second)
		s.lose(noise(1, 3000))
		s.apply(bucket.Delete{Key: "doomed"})
		s.awaitSeal()
		s.collect()

		if !slices.ContainsFunc(s.points(), func(p api.BucketPoint) bool { return p.ID == point && p.Damaged }) {
			t.Errorf("the points are %+v", s.points())
		}
		meshtest.Ask(s.Site, api.OpenBucketPoint, api.OpenBucketPointRequest{Point: point.String(), As: "after"})
		for _, name := range []string{"before", "after"} {
			opened := bucket.ID{Owner: id.Owner, Name: name}
			if got, err := s.getFrom(s.Follower(), opened, "precious"); err != nil || !bytes.Equal(got, noise(2, 3000)) {
				t.Errorf("reading the sound object of the point that was opened %s the loss: %v", name, err)
			}
			if _, err := s.getFrom(s.Follower(), opened, "doomed"); err == nil || errors.Is(err, s3err.NoSuchKey) {
				t.Errorf("reading the lost object gave %v", err)
			}
		}
	})
}

func TestAPointShowsNothingFromLaterInTheSecondBeforeWhichItIsOpened(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s, _ := start(t, 1, bucket.Settings{})
		s.put("k", []byte("good"))
		time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(1010 * time.Millisecond)))
		attack := time.Now()
		s.put("k", []byte("bad"))
		meshtest.Ask(s.Site, api.MakeBucketPoint, named)
		points := s.points()
		meshtest.Ask(s.Site, api.OpenBucketPoint, api.OpenBucketPointRequest{Point: points[len(points)-1].ID.String(), As: "old", Before: attack})
		if got, err := s.getFrom(s.Follower(), bucket.ID{Owner: id.Owner, Name: "old"}, "k"); string(got) != "good" {
			t.Errorf("the key had %q: %v", got, err)
		}
	})
}
