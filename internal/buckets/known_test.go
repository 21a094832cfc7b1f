package buckets_test

import (
	"bytes"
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
	"github.com/meshvault/meshvault/internal/s3/bucket"
	"github.com/meshvault/meshvault/internal/s3/s3err"
	"github.com/meshvault/meshvault/internal/site/store"
	"github.com/meshvault/meshvault/test/openbug"
	"github.com/meshvault/meshvault/test/virtual"
)

// These show limits of docs/promises.md, and bugs of docs/known-issues.md. Each also has a case without the trigger.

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
			openbug.Report(t, !sealed, !kept, "the object is kept: %v", kept)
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
			openbug.Report(t, used, !kept, "the object is kept: %v", kept)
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
			got, err := a.get(a.Follower(), "k")
			refused := errors.Is(err, s3err.Rebuilding)
			if !refused && string(got) != "kept" {
				t.Errorf("a read got %q: %v", got, err)
			}
			openbug.Report(t, lacks, refused, "a read got %v", err)
			a.Intercept(nil)
			b.Intercept(nil)
			a.await("k", "kept")
		})
	}
}

// A client's first try is refused. Its second goes into a cut and is given up, and the client writes the key again by another route.
func TestKnownBugARefusedUploadThatIsGivenUpInASecondCutUndoesALaterWrite(t *testing.T) {
	t.Parallel()
	for name, settings := range map[string]bucket.Settings{"with versions": {Versioning: bucket.Enabled}, "without": {}} {
		virtual.Run(t, name, func(t *testing.T) {
			s, _ := start(t, 1, settings)
			s.awaitFormat()
			var err error
			for range 2 {
				time.Sleep(time.Second)
				delay := bucket.Delay{Left: time.Now(), InBody: true}
				time.Sleep(time.Second)
				s.apply(putOf("k", "later"))
				err = s.arriveAfter(delay, putOf("k", "given up"))
			}
			got := s.etagOf("k")
			openbug.Report(t, settings.Versioning == bucket.Enabled, got != "later", "the key has %q, and the second try got %v", got, err)
		})
	}
}

// The write is held up for two seconds, which its date does not prove.
func TestKnownBugAGivenUpWriteUndoesALaterOneThatHasYetToCross(t *testing.T) {
	t.Parallel()
	for name, crossed := range map[string]bool{"the later write has yet to cross": false, "it has crossed": true} {
		virtual.Run(t, name, func(t *testing.T) {
			a, m := start(t, 2, bucket.Settings{})
			b := a.other(1)
			a.awaitFormat()
			b.Eventually("the bucket", func() bool { return b.head().Exists })
			time.Sleep(10 * time.Second)
			m.Cut(m.Sites[0], m.Sites[1])
			left := time.Now()
			time.Sleep(time.Second)
			b.apply(putOf("k", "later"))
			if time.Sleep(time.Second); crossed {
				m.Heal()
				a.Eventually("the later write", func() bool { return a.etagOf("k") == "later" })
			}
			err := a.arriveAfter(bucket.Delay{Left: left}, putOf("k", "given up"))
			a.put("end", []byte("end"))
			m.Heal()
			b.await("end", "end")
			got := b.etagOf("k")
			openbug.Report(t, !crossed, got != "later", "the key has %q, and the given-up write got %v", got, err)
		})
	}
}

func TestKnownBugASiteThatCannotSwitchToASealLooksUpToDate(t *testing.T) {
	t.Parallel()
	for name, stuck := range map[string]bool{"it can't switch": true, "it can": false} {
		virtual.Run(t, name, func(t *testing.T) {
			a, _ := start(t, 2, bucket.Settings{})
			b := a.other(1)
			a.put("first", nil)
			b.await("first", "")
			time.Sleep(5 * time.Second) // The first restore point is made.
			if stuck {
				defer b.holdSeals()()
			}
			a.apply(putOf("k", "new"))
			time.Sleep(time.Minute)
			lag, got := a.lagOf(b), b.etagOf("k")
			openbug.Report(t, stuck, lag == 0 && got != "new", "the site has %q, and counts as %v behind", got, lag)
		})
	}
}
