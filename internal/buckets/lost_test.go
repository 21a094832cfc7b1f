package buckets_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/buckets/census"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/s3/bucket"
	"github.com/meshvault/meshvault/internal/s3/s3err"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/store"
	"github.com/meshvault/meshvault/internal/site/store/storetest"
	"github.com/meshvault/meshvault/internal/site/vfsutil"
	"github.com/meshvault/meshvault/test/virtual"
)

// lose erases every shard of the pack of an object that is one chunk, and has the site notice.
func (s site) lose(data []byte) {
	time.Sleep(time.Second) // The last shard lands.
	p := s.Lead().Store.Table.Pack(s.presence(data).Pack)
	for i, shard := range p.Shards {
		for _, n := range s.Nodes {
			if n.Group.Self().ID == shard.Node {
				storetest.Editor(s.t, s.Parts(n).Store.Keeper.Shards, p, i)(n.FS, storetest.Erase)
			}
		}
	}
	meshtest.Ask(s.Site, api.Check, api.CheckRequest{ReadData: true})
}

// lost returns the objects that a check says keep the bucket from being sealed.
func (s site) lost() []string {
	for _, d := range meshtest.Ask(s.Site, api.Check, api.CheckRequest{}).Damaged {
		if d.ID.IsZero() {
			return d.Files
		}
	}
	return nil
}

func (s site) awaitLost(v *bucket.Version) {
	s.t.Helper()
	s.Eventually("the check to name "+v.Key, func() bool {
		time.Sleep(time.Second)
		return slices.Equal(s.lost(), []string{fmt.Sprintf("%q, version %s", v.Key, v.ID)})
	})
}

// isWhole demands that the site can read all that it lists, and that it reports no damage.
func (s site) isWhole() {
	s.t.Helper()
	time.Sleep(time.Minute)
	if found := meshtest.Ask(s.Site, api.Check, api.CheckRequest{ReadData: true}); slices.ContainsFunc(found.Damaged, func(d api.Damaged) bool {
		return !strings.HasSuffix(d.Dataset, "+points") // Those from before the loss stay damaged.
	}) {
		s.t.Errorf("%s has damage: %+v", s.Catalog.Site, found.Damaged)
	}
}

func TestABucketGoesOnOnceItsLostObjectIsOverwritten(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		a, m := start(t, 2, bucket.Settings{})
		b, doomed := a.other(1), noise(1, 3000)
		release := a.holdSeals() // So its pack has no nodes of the tree.
		v := a.put("dir/doomed", doomed)
		time.Sleep(20 * time.Second)
		release()
		b.await(v.Key, string(doomed))
		m.Cut(m.Sites[0], m.Sites[1])
		a.lose(doomed)
		b.lose(doomed)
		a.put("from a", noise(2, 100))
		b.put("from b", noise(3, 100))
		m.Heal()
		time.Sleep(time.Minute)
		a.awaitLost(v)
		b.awaitLost(v)
		if _, err := a.get(a.Follower(), v.Key); err == nil || errors.Is(err, s3err.NoSuchKey) {
			t.Errorf("reading the lost object gave %v", err)
		}

		a.put(v.Key, noise(4, 100))
		b.apply(bucket.Delete{Key: v.Key})
		time.Sleep(time.Minute)
		for _, s := range []site{a, b} {
			s.await("from a", string(noise(2, 100)))
			s.await("from b", string(noise(3, 100)))
			s.await(v.Key, string(noise(4, 100)))
			s.isWhole()
		}
	})
}

func TestAFullJournalTakesTheDeleteOfALostObject(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s, _ := start(t, 1, bucket.Settings{})
		release := s.holdSeals()
		v := s.put("doomed", noise(1, 3000))
		s.lose(noise(1, 3000))
		s.put("kept", noise(2, 100))
		filler := bucket.Put{Key: "filler", Object: bucket.Object{Headers: map[string]string{"x": strings.Repeat("x", 2000)}}}
		for full := false; !full; {
			results, err := s.Lead().Buckets.Apply(t.Context(), id, slices.Repeat([]bucket.Change{filler}, 500)...)
			s.must(err)
			if full = errors.Is(results[0].Err, s3err.Overloaded); !full {
				s.must(results[0].Err)
			}
		}
		release()
		s.awaitLost(v)
		if _, err := s.try(s.Follower(), bucket.Delete{Key: "kept"}); !errors.Is(err, s3err.Overloaded) {
			t.Errorf("a full journal answered another delete with %v", err)
		}
		s.apply(bucket.Delete{Key: v.Key})
		s.awaitSeal()
		s.has("kept", noise(2, 100))
		s.isWhole()
	})
}

func TestARemovedVersionIsGivenUpOnlyIfEverySiteLacksIt(t *testing.T) {
	for _, lostThere := range []bool{false, true} {
		virtual.Run(t, fmt.Sprint("lost there ", lostThere), func(t *testing.T) {
			a, m := start(t, 2, bucket.Settings{})
			b, old := a.other(1), noise(1, 3000)
			release := a.holdSeals()
			a.put("key", old)
			time.Sleep(20 * time.Second)
			release()
			b.await("key", string(old))
			m.Cut(m.Sites[0], m.Sites[1])
			a.put("key", noise(2, 100))
			a.awaitSeal()
			damaged := a.head().Seal
			if a.lose(old); lostThere {
				b.lose(old)
			}
			if time.Sleep(15 * time.Second); a.head().Seal != damaged {
				t.Error("the bucket was sealed again before the other site could be asked")
			}
			m.Heal()
			time.Sleep(time.Minute)
			b.await("key", string(noise(2, 100)))
			for _, s := range []site{a, b} {
				if !lostThere && s.presence(old).State != store.Durable {
					t.Errorf("%s lacks the removed version", s.Catalog.Site)
				}
				s.isWhole()
			}
		})
	}
}

func TestAnAcceptedLossOfKeysKeepsWhatAnotherSiteHas(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		a, m := start(t, 2, bucket.Settings{})
		b := a.other(1)
		a.put("old", noise(1, 100))
		b.await("old", string(noise(1, 100)))
		m.Cut(m.Sites[0], m.Sites[1])
		a.put("doomed", noise(2, 100))
		a.awaitSeal()
		top, err := a.Lead().Store.Lenient.Nodes().Get(t.Context(), []chunk.Name{a.head().State.Root})
		a.must(err)
		a.lose(top[0])
		a.Restart(0, 1, 2) // They have the tree in memory.
		a.Settle()
		if _, _, err := a.Follower().Buckets.AcceptLoss(t.Context(), id); err == nil || !strings.Contains(err.Error(), "can't be asked") {
			t.Fatalf("during the cut: %v", err)
		}
		m.Heal()
		a.Eventually("the loss to be accepted", func() bool {
			_, _, err := a.Follower().Buckets.AcceptLoss(t.Context(), id)
			return err == nil
		})
		a.put("new", noise(3, 100))
		for _, s := range []site{a, b} {
			s.await("new", string(noise(3, 100)))
			s.has("old", noise(1, 100))
			s.isWhole()
		}
	})
}

// remount restarts the site with a folder of each node renamed.
func (s site) remount(from, to string) {
	s.Kill(0, 1, 2)
	for i := range s.Nodes {
		disk := s.CopyDisk(i)
		s.must(errors.Join(disk.Rename(from, to), vfsutil.SyncDir(disk, "/")))
		s.SetDisk(i, disk)
	}
	s.Restart(0, 1, 2)
}

func TestNoLossOfKeysIsAcceptedWhileAnotherSiteHasThemOnDisksThatAreAway(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		a, _ := start(t, 2, bucket.Settings{})
		b := a.other(1)
		a.put("ballast", noise(1, 1<<20))
		b.await("ballast", string(noise(1, 1<<20)))
		time.Sleep(time.Minute)
		for _, n := range b.Nodes { // The emptier disk takes what comes next.
			a.must(errors.Join(vfsutil.MakeDir(n.FS, "/second"), b.Parts(n).Store.Keeper.Shards.Registry.AddDisk("/second")))
		}
		a.put("key", noise(2, 100))
		b.await("key", string(noise(2, 100)))
		time.Sleep(time.Minute)
		b.remount("/second", "/away")

		top, err := a.Lead().Store.Lenient.Nodes().Get(t.Context(), []chunk.Name{a.head().State.Root})
		a.must(err)
		a.lose(top[0])
		a.Restart(0, 1, 2) // They have the tree in memory.
		a.Settle()
		for range 10 {
			time.Sleep(3 * time.Second)
			var before, after int64
			if before, after, err = a.Follower().Buckets.AcceptLoss(t.Context(), id); err == nil {
				t.Fatalf("the bucket went from %d objects to %d", before, after)
			}
		}
		if !strings.Contains(err.Error(), "site b") || !strings.Contains(err.Error(), "away") {
			t.Errorf("the refusal does not say why: %v", err)
		}
		b.remount("/away", "/second")
		time.Sleep(2 * time.Minute)
		for _, s := range []site{a, b} {
			s.has("key", noise(2, 100))
		}
	})
}

func TestTheReportLearnsOfALostObjectUntilItIsDeleted(t *testing.T) {
	for name, sealed := range map[string]bool{"sealed": true, "unsealed": false} {
		virtual.Run(t, name, func(t *testing.T) {
			s, _ := start(t, 1, bucket.Settings{})
			doomed, release := noise(1, 3000), s.holdSeals() // So its pack has no nodes of the tree.
			s.put("doomed", doomed)
			time.Sleep(20 * time.Second)
			if sealed {
				release()
				s.awaitSeal()
			}
			if s.lose(doomed); !sealed {
				release()
			}
			for _, want := range []bool{true, false} {
				time.Sleep(time.Minute)
				s.View(func(r kv.Reader) {
					b := slices.Collect(census.Census{Catalog: s.Catalog, Journal: s.Lead().Buckets.Journal}.All(r, "", time.Now()))[0]
					if lost := slices.ContainsFunc(b.Awaited, func(sites []string) bool { return len(sites) == 0 }); lost != want || (b.MissingAt != "") != want {
						t.Errorf("the bucket is %+v, and its loss should be %v", b, want)
					}
				})
				s.apply(bucket.Delete{Key: "doomed"})
			}
		})
	}
}
