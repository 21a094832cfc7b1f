package buckets_test

import (
	"bytes"
	"context"
	"encoding/hex"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/buckets"
	"github.com/meshvault/meshvault/internal/buckets/census"
	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/s3/bucket"
	"github.com/meshvault/meshvault/internal/s3/s3err"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/store"
	"github.com/meshvault/meshvault/test/virtual"
)

// sendNoData lets only the site's records reach the others.
func (s site) sendNoData() {
	stall := func(ctx context.Context, call rpc.Request, handle func() error) error {
		if slices.Contains([]string{"/v1/mesh/segment", "/v1/mesh/plan", "/v1/mesh/remains", "/v1/mesh/push"}, call.Path) {
			<-ctx.Done()
			return ctx.Err()
		}
		return handle()
	}
	for _, other := range s.all {
		other.Intercept(meshtest.Refuse("/v1/mesh/news"))
	}
	s.Intercept(stall)
}

// sendAllBut gives another site the record of this one's seal, and those of its chunks that don't end one of the withheld objects.
func (s site) sendAllBut(to site, withheld ...[]byte) {
	s.awaitSeal()
	ctx, from, head := s.t.Context(), s.Lead().Store.Lenient, s.head()
	var chunks []chunk.Chunk
	s.must(manifest.Diff(ctx, from.Nodes(), chunk.Name{}, head.State.Root, func(item manifest.Item) error {
		data, err := from.Get(ctx, []chunk.Name{item.Name})
		if err == nil && !slices.ContainsFunc(withheld, func(object []byte) bool { return bytes.HasSuffix(object, data[0]) }) {
			chunks = append(chunks, chunk.Chunk{Name: item.Name, Data: data[0]})
		}
		return err
	}))
	s.must(to.Lead().Store.Writer.Write(ctx, block.Build(chunks)))
	to.Eventually("the seal's record", func() bool {
		_, known := to.Lookup(head.Seal)
		return known
	})
}

func (s site) clashPoints() []api.BucketPoint {
	points := meshtest.Ask(s.Site, api.BucketPoints, api.BucketPointsRequest{Bucket: api.NamedBucket{Host: id.Owner, Name: id.Name}}).Points
	return slices.DeleteFunc(points, func(p api.BucketPoint) bool { return !p.Clash })
}

// findsRescued opens the only restore point of a clash, and compares its objects. A nil one must be missing.
func (s site) findsRescued(as string, removed bool, objects map[string][]byte) {
	s.t.Helper()
	s.Eventually("the restore point", func() bool { return len(s.clashPoints()) == 1 })
	meshtest.Ask(s.Site, api.OpenBucketPoint, api.OpenBucketPointRequest{Point: s.clashPoints()[0].ID.String(), As: as, Removed: removed})
	for key, want := range objects {
		got, err := s.getFrom(s.Follower(), bucket.ID{Owner: id.Owner, Name: as}, key)
		if !bytes.Equal(got, want) || errors.Is(err, s3err.NoSuchKey) != (want == nil) {
			s.t.Errorf("%s has %d bytes, and not its %d: %v", key, len(got), len(want), err)
		}
	}
}

func TestObjectsThatHadCrossedOutliveTheirSite(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		a, m := start(t, 3, bucket.Settings{})
		b, c := a.other(1), a.other(2)
		for _, key := range []string{"kept", "replaced", "half replaced"} {
			a.put(key, []byte("old"))
		}
		b.await("half replaced", "old")
		c.await("half replaced", "old")
		a.sendNoData()
		whole, half, gone := noise(1, 3<<20), noise(2, 1<<20), noise(3, 100_000)
		for key, data := range map[string][]byte{"whole": whole, "replaced": whole[:5000], "half": half, "half replaced": half, "gone": gone} {
			a.put(key, data)
		}
		a.apply(bucket.Delete{Key: "gone"})
		a.sendAllBut(b, half)
		a.put("unheard", whole[:9000])
		a.awaitSeal()
		time.Sleep(time.Second)
		m.Cut(m.Sites[0], m.Sites[1], m.Sites[2])
		meshtest.Ask(b.Site, api.RetireSites, api.RetireRequest{Sites: []string{a.Catalog.Site}})
		b.collect()

		for _, s := range []site{b, c} {
			s.findsRescued("rescued", false, map[string][]byte{
				"kept": []byte("old"), "half replaced": []byte("old"), "whole": whole, "replaced": whole[:5000], "half": nil, "gone": nil, "unheard": nil,
			})
			s.findsRescued("with-removed", true, map[string][]byte{"gone": gone})
			if said := s.bucketWarnings(); strings.Contains(said, "bucket revert") || !strings.Contains(said, s.clashPoints()[0].ID.Short()) {
				t.Errorf("the status says %q", said)
			}
			if _, err := s.get(s.Follower(), "whole"); !errors.Is(err, s3err.NoSuchKey) {
				t.Errorf("the bucket shows a state that nobody wrote: %v", err)
			}
		}
		meshtest.Ask(b.Site, api.DismissClashes, api.NamedBucket{Host: id.Owner, Name: id.Name})
		b.put("later", []byte("later"))
		c.await("later", "later")
		time.Sleep(15 * time.Second)
		if left := slices.Concat(b.clashPoints(), c.clashPoints()); len(left) > 0 {
			t.Errorf("the clash has come back: %+v", left)
		}
	})
}

func TestObjectsOfABucketThatNeverArrivedOutliveTheirSite(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		m, all := meshtest.Start(t, meshtest.Options{Sites: 2})
		a := site{Site: all[0], t: t, all: all}
		b, whole, half := a.other(1), noise(1, 200_000), noise(2, 200_000)
		a.sendNoData()
		a.Eventually("the bucket", func() bool { return a.Lead().Buckets.Create(t.Context(), id, bucket.Settings{}) == nil })
		a.put("whole", whole)
		a.put("half", half)
		a.sendAllBut(b, half)
		meshtest.Ask(b.Site, api.RetireSites, api.RetireRequest{Sites: []string{a.Catalog.Site}, Force: true})
		time.Sleep(15 * time.Second)
		if len(b.clashPoints()) > 0 {
			t.Error("a retired site that is in reach counts as lost")
		}
		m.Cut(m.Sites[0], m.Sites[1])
		b.findsRescued("rescued", false, map[string][]byte{"whole": whole, "half": nil})
		b.View(func(r kv.Reader) {
			listed := slices.Collect(census.Census{Catalog: b.Catalog, Journal: b.Lead().Buckets.Journal}.All(r, "", time.Now()))
			if len(listed) != 2 || listed[0].Clashes != 1 || listed[0].Changed.IsZero() {
				t.Errorf("the buckets are %+v", listed)
			}
		})
	})
}

// An object crosses during its upload. A large one then holds up the seal before its own.
func TestObjectsThatCameAheadOfTheirSealsOutliveTheirSite(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		// With a short trash period, a restore point would soon bring a list of keys of its own.
		m, all := meshtest.Start(t, meshtest.Options{Sites: 2, Trash: time.Hour})
		a := site{Site: all[0], t: t, all: all}
		b, small := a.other(1), noise(1, 10_000)
		a.Eventually("the bucket", func() bool { return a.Lead().Buckets.Create(t.Context(), id, bucket.Settings{}) == nil })
		_, err := a.tryWith(small, func(span bucket.Span) bucket.Change {
			time.Sleep(2 * time.Second) // Its bytes cross.
			meshtest.Ask(b.Site, api.SetLimit, api.Limit{Site: a.Catalog.Site, Peer: b.Catalog.Site, BitsPerSecond: 8e6})
			b.Intercept(meshtest.Refuse("/v1/mesh/news"))
			time.Sleep(time.Second)
			a.put("large", noise(0, 12<<20))
			a.awaitSeal()
			return bucket.Put{Key: "small", Object: bucket.Object{Size: span.Size}, Data: span}
		})
		a.must(err)
		time.Sleep(7 * time.Second)
		m.Cut(m.Sites[0], m.Sites[1])
		meshtest.Ask(b.Site, api.RetireSites, api.RetireRequest{Sites: []string{a.Catalog.Site}})
		b.findsRescued("rescued", false, map[string][]byte{"small": small, "large": nil})
	})
}

// fill leaves a site just too little room for copies.
func (s site) fill() {
	for seed := byte(100); s.Lead().Store.Capacity.Space(s.t.Context()).TakesCopies(0) == nil; seed++ {
		size := 100_000
		if s.Lead().Store.Capacity.Space(s.t.Context()).TakesCopies(2<<20) == nil {
			size = 1 << 20
		}
		s.must(s.Lead().Store.Writer.Write(s.t.Context(), block.Build([]chunk.Chunk{chunk.New(noise(seed, size))})))
	}
}

// An object crosses during its upload, and the site is full before its seal is made.
func TestObjectsThatCameJustBeforeASiteWasFullOutliveTheirSite(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		m, all := meshtest.Start(t, meshtest.Options{Sites: 2, Trash: time.Hour, Capacity: 48 << 20})
		a := site{Site: all[0], t: t, all: all}
		b, small := a.other(1), noise(1, 10_000)
		a.Eventually("the bucket", func() bool { return a.Lead().Buckets.Create(t.Context(), id, bucket.Settings{}) == nil })
		_, err := a.tryWith(small, func(span bucket.Span) bucket.Change {
			time.Sleep(2 * time.Second) // Its bytes cross.
			b.fill()
			a.put("large", noise(0, 1<<20))
			return bucket.Put{Key: "small", Object: bucket.Object{Size: span.Size}, Data: span}
		})
		a.must(err)
		time.Sleep(10 * time.Second)
		m.Cut(m.Sites[0], m.Sites[1])
		meshtest.Ask(b.Site, api.RetireSites, api.RetireRequest{Sites: []string{a.Catalog.Site}})
		b.findsRescued("rescued", false, map[string][]byte{"small": small, "large": nil})
	})
}

func TestListsOfKeysTakeLittleOfAFullSitesRoom(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		_, all := meshtest.Start(t, meshtest.Options{Sites: 2, Trash: time.Hour, Capacity: 48 << 20})
		a := site{Site: all[0], t: t, all: all}
		b := a.other(1)
		a.Eventually("the bucket", func() bool { return a.Lead().Buckets.Create(t.Context(), id, bucket.Settings{}) == nil })
		b.fill()
		for seed := range byte(8) { // Together the keys are a seventh of that room.
			var puts []bucket.Change
			for key := range slices.Chunk(noise(seed, 200_000), 500) {
				puts = append(puts, bucket.Put{Key: hex.EncodeToString(key)})
			}
			_, err := a.Lead().Buckets.Apply(t.Context(), id, puts...)
			a.must(err)
			time.Sleep(3 * time.Second)
		}
		if space := b.Lead().Store.Capacity.Space(t.Context()); space.Free < space.Kept()/100*90 || space.Free > space.Kept()/100*97 {
			t.Errorf("%d bytes are left of the %d that the site keeps for its hosts", space.Free, space.Kept())
		}
	})
}

func TestTheReportLearnsHowFarItsOwnSiteIsBehind(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		a, b, _ := startTwo(t)
		a.sendNoData()
		for seed := range byte(2) {
			a.put("dump", noise(seed, 1<<20))
			time.Sleep(20 * time.Second)
		}
		b.View(func(r kv.Reader) {
			got := slices.Collect(census.Census{Catalog: b.Catalog, Journal: b.Lead().Buckets.Journal}.All(r, "", time.Now()))[0]
			if got.MissingAt != b.Catalog.Site || got.Behind[b.Catalog.Site] < 30 {
				t.Errorf("the bucket is %+v", got)
			}
		})
	})
}

// keeps reports whether the bucket, or else a restore point of a clash, has an object.
func (s site) keeps(key string, data []byte) bool {
	s.t.Helper()
	places := []bucket.ID{id}
	for _, point := range s.clashPoints() {
		opened := bucket.ID{Owner: id.Owner, Name: "point-" + point.ID.Short()}
		meshtest.Ask(s.Site, api.OpenBucketPoint, api.OpenBucketPointRequest{Point: point.ID.String(), As: opened.Name, Removed: true})
		places = append(places, opened)
	}
	for _, place := range places {
		got, err := s.getFrom(s.Follower(), place, key)
		if !errors.Is(err, s3err.NoSuchKey) {
			s.must(err)
			return bytes.Equal(got, data)
		}
	}
	return false
}

// crossThenLose puts an object at the first of two sites, and calls crossed once the second has its bytes. The first
// is lost when the function that crossed returns has ended, after the put. It reports whether the object is left.
func crossThenLose(t *testing.T, crossed func(a, b site) (confirmed func())) bool {
	m, all := meshtest.Start(t, meshtest.Options{Sites: 2, Trash: time.Hour, Capacity: 48 << 20})
	a := site{Site: all[0], t: t, all: all}
	b, small := a.other(1), noise(1, 10_000)
	a.Eventually("the bucket", func() bool { return a.Lead().Buckets.Create(t.Context(), id, bucket.Settings{}) == nil })
	a.put("first", []byte("first"))
	b.await("first", "first")
	var confirmed func()
	_, err := a.tryWith(small, func(span bucket.Span) bucket.Change {
		b.Eventually("the bytes to cross", func() bool { return b.presence(small).State == store.Durable })
		confirmed = crossed(a, b)
		return bucket.Put{Key: "small", Object: bucket.Object{Size: span.Size}, Data: span}
	})
	a.must(err)
	confirmed()
	m.Cut(m.Sites[0], m.Sites[1])
	meshtest.Ask(b.Site, api.RetireSites, api.RetireRequest{Sites: []string{a.Catalog.Site}})
	time.Sleep(15 * time.Second)
	return b.keeps("small", small)
}

func TestAnObjectOutlivesItsSiteThoughHostsHaveUsedTheOthersLastRoom(t *testing.T) {
	t.Parallel()
	for name, eighthsLeft := range map[string]uint64{"an eighth is used": 7, "most is used": 3} {
		virtual.Run(t, name, func(t *testing.T) {
			kept := crossThenLose(t, func(a, b site) func() {
				b.fill()
				space := func() store.Space { return b.Lead().Store.Capacity.Space(t.Context()) }
				for seed := byte(2); space().Free > space().Kept()/8*eighthsLeft; seed++ {
					b.must(b.Lead().Store.Writer.Write(t.Context(), block.Build([]chunk.Chunk{chunk.New(noise(seed, 100_000))})))
				}
				a.put("large", noise(0, 1<<20))
				return func() { time.Sleep(10 * time.Second) }
			})
			if !kept {
				t.Error("the object is in no restore point")
			}
		})
	}
}

// After many unfreed seals a bucket is sealed seldom, and the site that is behind has none of the last ones.
func TestASiteThatIsBehindLearnsNewKeysThoughSealsPileUp(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		a, _ := start(t, 2, bucket.Settings{})
		a.sendNoData()
		a.put("large", noise(0, 1<<20))
		a.makeManySeals()
		for _, key := range []string{"first", "second", "third"} {
			a.put(key, nil)
			if time.Sleep(buckets.SealAwaited + 2*time.Second); !new(a.head()).IsSealed() {
				t.Fatalf("no seal names the %s object", key)
			}
		}
	})
}

func TestASiteThatIsFullAgainStoresListsOfKeysAgain(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		a, b, _ := startTwo(t)
		leave := func(room uint64) {
			b.AddDisks(room)
			time.Sleep(10 * time.Second)
		}
		storesList := func(key string, data []byte) bool {
			a.put(key, data)
			time.Sleep(5 * time.Second)
			found, err := b.Lead().Store.Locator.Have(t.Context(), []chunk.Name{a.head().State.Root}, b.Lead().Group.Applied())
			a.must(err)
			return found[0].State != store.Absent
		}
		const little = meshtest.FullDisk + 1<<20
		time.Sleep(10 * time.Second) // The nodes read their folders.
		leave(meshtest.RoomyDisk)
		a.put("bulk", noise(200, 6<<20)) // The site keeps a quarter of what it has used and has left.
		time.Sleep(10 * time.Second)
		leave(little)
		for i := 0; storesList(time.Duration(i).String(), nil); i++ {
			if i == 20 {
				t.Fatal("the lists have no bound")
			}
		}
		leave(meshtest.RoomyDisk)
		a.put("between", nil)
		b.await("between", "")
		leave(little)
		if !storesList("large", noise(201, 1<<20)) {
			t.Error("the site has no list of the last keys")
		}
	})
}
