package catalog_test

import (
	"slices"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/catalogtest"
)

func commitSeal(t *testing.T, s *catalogtest.Site, parents ...record.ID) record.ID {
	t.Helper()
	id, err := s.Listings.Commit(s.Disk, record.Snapshot{Host: "h", Dataset: record.SealsDataset("repo"), Kind: record.KindSeal, Root: chunk.Name{1}, Parents: parents})
	if err != nil {
		t.Fatal(err)
	}
	return id
}

func TestACoveredSealIsNotFetchedAndSkipsTheTrash(t *testing.T) {
	a, b, c := catalogtest.Found(t)
	first := commitSeal(t, a)
	second := commitSeal(t, a, first)
	catalogtest.Talk(a, b, c)
	b.Listings.List(b.Disk, second)
	if e, _ := b.Snapshots.Lookup(b.Disk, first); b.Snapshots.Counts(b.Disk).Pending != 0 || e.Seq != 0 || e.Undeletable || c.Snapshots.Counts(c.Disk).Pending != 2 {
		t.Fatalf("site b has %+v, and site c %+v", b.Snapshots.Counts(b.Disk), c.Snapshots.Counts(c.Disk))
	}

	a.Buckets.ExpireSeals(a.Disk, []catalog.Displacement{{ID: first, Successor: second}})
	release := func(wantLeft int) {
		t.Helper()
		for _, s := range []*catalogtest.Site{a, b, c} {
			catalogtest.Talk(a, b, c)
			if trash := slices.Collect(s.Trash.All(s.Disk, time.Hour)); len(trash) > 0 {
				t.Errorf("site %s has a seal in its trash", s.Site)
			}
			s.Trash.Release(s.Disk, s.Trash.Due(s.Disk, time.Hour), time.Hour)
		}
		if catalogtest.Talk(a, b, c); a.Buckets.UnfreedSeals(a.Disk, "h", "repo") != wantLeft || c.Buckets.UnfreedSeals(c.Disk, "h", "repo") != wantLeft {
			t.Fatalf("%d seals are left, and not %d", a.Buckets.UnfreedSeals(a.Disk, "h", "repo"), wantLeft)
		}
	}
	release(2) // Site c lacks the successor.
	c.Listings.List(c.Disk, second)
	release(1)
}

func TestOnlyALostSealCanBeForgotten(t *testing.T) {
	a, b, c := catalogtest.Found(t)
	seal := commitSeal(t, a)
	catalogtest.Talk(a, b, c)
	if err := b.Lives.Forget(b.Disk, seal); rpc.CodeOf(err) != rpc.Conflict {
		t.Fatalf("forgetting a seal that another site has: %v", err)
	}
	a.StartOn(kv.NewMemory())
	catalogtest.Talk(a, b, c)
	if a.Buckets.Awaits(a.Disk, "h", "repo", record.ID{}, atAMember) {
		t.Error("the site waits for a bucket that nobody has")
	}
	if err := b.Lives.Forget(b.Disk, seal); err != nil || len(b.Trash.Due(b.Disk, time.Hour)) > 0 {
		t.Errorf("a lost seal must go to the trash: %v", err)
	}
}

func atAMember(_ kv.Reader, e *catalog.Entry) bool { return !e.Lost() }

func TestARebuildingSiteAwaitsABucketUntilItShowsASeal(t *testing.T) {
	a, b, c := catalogtest.Found(t)
	seal := commitSeal(t, a)
	awaits := func(when string, want ...bool) {
		t.Helper()
		for i, name := range []string{"repo", "other", ""} {
			if b.Buckets.Awaits(b.Disk, "h", name, record.ID{}, atAMember) != want[i] {
				t.Errorf("%s, the answer for %q is not %t", when, name, want[i])
			}
		}
	}
	catalogtest.Talk(a, b, c)
	awaits("while it only lags", false, false, false)
	b.StartOn(kv.NewMemory())
	awaits("without a catalog", true, true, true)
	catalogtest.Talk(a, b, c)
	awaits("without the seal", true, false, true)
	b.Listings.List(b.Disk, seal)
	awaits("before the switch", true, false, false)
	if b.Buckets.Awaits(b.Disk, "h", "repo", seal, atAMember) {
		t.Error("it waits after the switch")
	}
}

func TestAClashThatTwoSitesFindCountsOnceUntilItIsDismissed(t *testing.T) {
	a, b, c := catalogtest.Found(t)
	sides, name := []record.ID{commitSeal(t, a), commitSeal(t, b)}, catalog.BucketName{Host: "h", Bucket: "repo"}
	find := func(s *catalogtest.Site) {
		s.Listings.List(s.Disk, sides...)
		for _, seal := range sides {
			if err := s.Buckets.CommitPoint(s.Disk, catalog.Point{Seal: seal, Clash: true}); err != nil {
				t.Fatal(err)
			}
		}
	}
	catalogtest.Talk(a, b, c)
	_, since := c.Buckets.Changed(c.Disk, 0)
	find(a)
	find(b)
	catalogtest.Talk(a, b, c)
	changed, since := c.Buckets.Changed(c.Disk, since)
	if later, _ := c.Buckets.Changed(c.Disk, since); !slices.Equal(changed, []catalog.BucketName{name}) || len(later) > 0 {
		t.Errorf("%v have changed, and then %v", changed, later)
	}
	points := c.Buckets.ClashPoints(c.Disk, "h", "repo")
	if n := c.Buckets.Clashes(c.Disk, catalog.BucketName{})[name]; n != 1 || len(points) != 4 || c.Lives.Forget(c.Disk, points[0]) == nil {
		t.Fatalf("%d clashes have %d points, which must be held", n, len(points))
	}
	if err := c.Lives.Unhold(c.Disk, points...); err != nil {
		t.Fatal(err)
	}
	find(c)
	if catalogtest.Talk(a, b, c); len(a.Buckets.Clashes(a.Disk, name)) > 0 {
		t.Error("the dismissed clash is back")
	}
}
