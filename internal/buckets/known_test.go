package buckets_test

import (
	"bytes"
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest/manifesttest"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/observe/status"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/s3/bucket"
	"github.com/meshvault/meshvault/internal/s3/s3err"
	"github.com/meshvault/meshvault/internal/site/keeper"
	"github.com/meshvault/meshvault/internal/site/store"
	"github.com/meshvault/meshvault/internal/version"
	"github.com/meshvault/meshvault/test/virtual"
)

// These show open bugs of docs/known-issues.md, and pass only while those are there. Each also has a case without the trigger.

// putAtLeader does not wait behind the follower's requests.
func (s site) putAtLeader(key string, data []byte) {
	s.t.Helper()
	n, size := s.Lead(), int64(len(data))
	staged, err := n.Buckets.Stage(s.t.Context(), id, bucket.Place{}, size, bytes.NewReader(data))
	s.must(err)
	defer staged.Release()
	_, err = s.try(n, bucket.Put{Key: key, Object: bucket.Object{Size: size}, Data: bucket.Span{Content: staged, Size: size}})
	s.must(err)
}

func TestKnownBugAWriteThatWasGivenUpWithinASecondUndoesALaterOne(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		held time.Duration
		want error
	}{
		"it is under way for half a second": {500 * time.Millisecond, s3err.NoSuchKey},
		"it is under way for two seconds":   {2 * time.Second, nil},
	} {
		virtual.Run(t, name, func(t *testing.T) {
			s, _ := start(t, 1, bucket.Settings{})
			s.Eventually("the latest format", func() bool { return s.Follower().Group.Format() == version.Latest })
			s.put("k", []byte("first"))
			s.awaitSeal()

			sent := make(chan struct{})
			overtaken, overtake := context.WithCancel(t.Context())
			defer overtake()
			s.aroundNextRequest(func(decide func() error) error {
				close(sent)
				time.Sleep(c.held)
				<-overtaken.Done()
				return decide()
			})
			client, hangUp := context.WithCancel(t.Context())
			var requests sync.WaitGroup
			requests.Go(func() { _, _ = s.Follower().Buckets.Apply(client, id, bucket.Delete{Key: "k"}) }) // The key shows what came of it.
			<-sent
			hangUp()
			s.putAtLeader("k", []byte("later"))
			overtake()
			requests.Wait()
			time.Sleep(5 * time.Second)
			if got, err := s.get(s.Lead(), "k"); !errors.Is(err, c.want) || err == nil && string(got) != "later" {
				t.Errorf("the key has %q: %v", got, err)
			}
		})
	}
}

func TestKnownBugACopyWhoseClientLeftUnheardUndoesALaterWrite(t *testing.T) {
	t.Parallel()
	for name, heard := range map[string]bool{"the hanging up is lost": false, "the node hears it": true} {
		virtual.Run(t, name, func(t *testing.T) {
			s, _ := start(t, 1, bucket.Settings{})
			s.Eventually("the latest format", func() bool { return s.Follower().Group.Format() == version.Latest })
			data, later, n := noise(1, 100_000), []byte("later"), s.Follower()
			source := s.put("source", data)
			s.awaitSeal()
			duplicate := bucket.Put{Key: "k", Object: source.Object, Data: bucket.Span{Size: source.Size}}
			s.must(n.Buckets.Read(t.Context(), id, func(v bucket.View) (err error) {
				duplicate.Data.Content, err = v.Open(*source)
				return err
			}))
			defer duplicate.Data.Content.Release()

			wake := time.Now().Add(70 * time.Second)
			s.Intercept(func(_ context.Context, call rpc.Request, handle func() error) error {
				if call.Path == keeper.Inspect.Path { // The disks stall the copy's check for rot.
					time.Sleep(time.Until(wake))
				}
				return handle()
			})
			client, hangUp := context.WithCancel(t.Context())
			defer hangUp()
			var requests sync.WaitGroup
			requests.Go(func() { _, _ = n.Buckets.Apply(client, id, duplicate) }) // The key shows what came of it.
			// After a minute most clients have given up, and a small write has been withdrawn.
			time.Sleep(time.Minute)
			want := data
			if heard {
				hangUp()
				want = later
			}
			s.putAtLeader("k", later)
			s.has("k", later)
			requests.Wait()
			time.Sleep(15 * time.Second)
			s.has("k", want)
		})
	}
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

func TestKnownBugAnObjectThatCrossedBeforeItsKeyGetsNoRestorePoint(t *testing.T) {
	t.Parallel()
	for name, sealed := range map[string]bool{"its site is lost before the seal": false, "its site is lost later": true} {
		virtual.Run(t, name, func(t *testing.T) {
			kept := crossThenLose(t, func(a, _ site) func() {
				release := sync.OnceFunc(a.holdSeals())
				t.Cleanup(release)
				return func() {
					if sealed {
						release()
						time.Sleep(10 * time.Second)
					}
				}
			})
			if kept != sealed {
				t.Errorf("the object is kept: %v", kept)
			}
		})
	}
}

func TestKnownBugAnObjectAtASiteThatHasUsedItsReserveGetsNoRestorePoint(t *testing.T) {
	t.Parallel()
	for name, used := range map[string]bool{"an eighth of the reserve is used": true, "the site is just full": false} {
		virtual.Run(t, name, func(t *testing.T) {
			kept := crossThenLose(t, func(a, b site) func() {
				b.fill()
				space := func() store.Space { return b.Lead().Store.Capacity.Space(t.Context()) }
				for seed := byte(2); used && space().Free > space().Kept()/8*7; seed++ {
					b.must(b.Lead().Store.Writer.Write(t.Context(), block.Build([]chunk.Chunk{chunk.New(noise(seed, 100_000))})))
				}
				a.put("large", noise(0, 1<<20))
				return func() { time.Sleep(10 * time.Second) }
			})
			if kept == used {
				t.Errorf("the object is kept: %v", kept)
			}
		})
	}
}

// The copies of the state on a site's disks can lack its last records, as old data folders do. Only another site can tell it so.
func TestKnownBugASiteThatCameBackCutOffIsHealthyAndThenRefusesS3(t *testing.T) {
	t.Parallel()
	for name, lacks := range map[string]bool{"it lacks its last record": true, "it lacks nothing": false} {
		virtual.Run(t, name, func(t *testing.T) {
			m, all := meshtest.Start(t, meshtest.Options{Sites: 2, Trash: time.Hour})
			a, b := site{Site: all[0], t: t}, site{Site: all[1], t: t}
			a.Eventually("the bucket", func() bool { return a.Lead().Buckets.Create(t.Context(), id, bucket.Settings{}) == nil })
			a.put("k", []byte("kept"))
			b.await("k", "kept")
			time.Sleep(3 * time.Second) // All writes end, so that the nodes' copies agree.
			var rollBacks []func()
			for i := range a.Nodes {
				if old := a.CopyDisk(i); lacks {
					rollBacks = append(rollBacks, func() { a.SetDisk(i, old) })
				}
			}
			// Site a writes a record to say that it has copied this.
			b.AwaitListed(b.Save(meshtest.Build(manifesttest.Tree{"/file": manifesttest.File("text")})), 2)

			m.Cut(m.Sites[0], m.Sites[1])
			for _, rollBack := range rollBacks {
				rollBack()
			}
			a.Restart(0, 1, 2)
			report := func() *api.SiteStatus {
				n := a.Lead()
				sections := []status.Section{status.Storage(n.Repair), status.Catalog(n.Group, a.Catalog, n.Gossip, n.Expiry)}
				return (&status.Reporter{Site: a.Catalog.Site, Group: n.Group, Client: n.Client, Sections: sections}).Report(t.Context())
			}
			a.Eventually("status to say healthy", func() bool { return report().Healthy })
			a.has("k", []byte("kept"))

			// The sites greet each other, and the records are slow to follow.
			a.Intercept(meshtest.Refuse("/gossip/v1"))
			b.Intercept(meshtest.Refuse("/gossip/v1"))
			m.Heal()
			time.Sleep(10 * time.Second)
			if _, err := a.get(a.Follower(), "k"); errors.Is(err, s3err.Rebuilding) != lacks || err != nil && !lacks {
				t.Errorf("a read got %v", err)
			}
			a.Intercept(nil)
			b.Intercept(nil)
			a.await("k", "kept")
		})
	}
}
