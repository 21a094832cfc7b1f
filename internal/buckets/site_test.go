package buckets_test

import (
	"bytes"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/buckets/census"
	"github.com/meshvault/meshvault/internal/buckets/journal"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/mesh/gossip/gossiptest"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/s3/bucket"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/store"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/collect"
	"github.com/meshvault/meshvault/internal/snapshots/verify"
)

var id = bucket.ID{Owner: "db", Name: "backups"}

// site has collection, checks, and the bucket id.
type site struct {
	*meshtest.Site
	t *testing.T
	// ahead is how wrong its clocks are, and skipped a time for which it seems to have run.
	ahead, skipped *atomic.Int64
	all            []*meshtest.Site
}

// other returns another site of its mesh.
func (s site) other(i int) site {
	s.Site = s.all[i]
	return s
}

// start returns the first site of a mesh.
func start(t *testing.T, sites int, settings bucket.Settings) (site, *gossiptest.Mesh) {
	return startWith(t, meshtest.Options{Sites: sites}, settings)
}

// startWith is start for a mesh with the Sites and the Capacity of some options.
func startWith(t *testing.T, size meshtest.Options, settings bucket.Settings) (site, *gossiptest.Mesh) {
	s := site{t: t, ahead: new(atomic.Int64), skipped: new(atomic.Int64)}
	m, all := meshtest.Start(t, meshtest.Options{
		Sites: size.Sites, Capacity: size.Capacity,
		LockClock: func() (wall, steady time.Time) {
			steady = time.Now().Add(time.Duration(s.skipped.Load()))
			return steady.Add(time.Duration(s.ahead.Load())), steady
		},
		Commands: func(c *catalog.Catalog) []consensus.AnyCommand {
			return slices.Concat(collect.Commands(c), verify.Commands(c))
		},
		Setup: func(at *meshtest.Site, n *meshtest.Node) {
			n.Buckets.LowerLimits()
			n.Run(collect.New(n.Store, collect.Config{
				Group: n.Group, Catalog: at.Catalog, Mux: n.Mux, Client: n.Client,
				Release: n.Expiry.ReleaseNow, FetchManifest: n.Replicator.FetchManifest, PauseRecords: n.Gossip.Pause, Unsealed: n.Buckets.Journal.Roots,
			}).Run, verify.New(verify.Config{
				Group: n.Group, Store: n.Store.Chunks, Repair: n.Repair, Catalog: at.Catalog, Mux: n.Mux, Client: n.Client, Sealer: n.Creds.Sealer(), Unsealable: census.Census{Journal: n.Buckets.Journal}.Unsealable,
			}).Run)
		},
	})
	s.Site, s.all = all[0], all
	s.Eventually("the bucket", func() bool { return s.Lead().Buckets.Create(t.Context(), id, settings) == nil })
	s.ageIfAsked()
	s.awaitSeal()
	return s, m
}

func (s site) must(err error) {
	s.t.Helper()
	meshtest.Must(s.t, err)
}

func (s site) head() (h journal.Head) {
	s.must(s.Lead().Group.Read(s.t.Context(), func(r kv.Reader) error {
		h = journal.Load(r, id)
		return nil
	}))
	return h
}

func (s site) awaitSeal() {
	s.t.Helper()
	s.Eventually("a seal", func() bool { return new(s.head()).IsSealed() })
}

func (s site) holdSeals() (release func()) {
	release, err := s.Lead().Buckets.HoldSeals(s.t.Context(), id)
	s.must(err)
	return release
}

func (s site) try(n *meshtest.Node, change bucket.Change) (bucket.Edit, error) {
	results, err := n.Buckets.Apply(s.t.Context(), id, change)
	if err != nil {
		return bucket.Edit{}, err
	}
	return results[0].Edit, results[0].Err
}

func (s site) apply(change bucket.Change) bucket.Edit {
	s.t.Helper()
	edit, err := s.try(s.Follower(), change)
	s.must(err)
	return edit
}

// tryWith stages data at a follower, and applies a change that names it.
func (s site) tryWith(data []byte, change func(bucket.Span) bucket.Change) (bucket.Edit, error) {
	n := s.Follower()
	staged, err := n.Buckets.Stage(s.t.Context(), id, bucket.Place{}, int64(len(data)), bytes.NewReader(data))
	if err != nil {
		return bucket.Edit{}, err
	}
	defer staged.Release()
	return s.try(n, change(bucket.Span{Content: staged, Size: int64(len(data))}))
}

func (s site) tryPut(key string, data []byte) (bucket.Edit, error) {
	return s.tryWith(data, func(span bucket.Span) bucket.Change {
		return bucket.Put{Key: key, Object: bucket.Object{Size: span.Size, ETag: chunk.Sum(data).String()[:32]}, Data: span}
	})
}

func (s site) put(key string, data []byte) *bucket.Version {
	s.t.Helper()
	edit, err := s.tryPut(key, data)
	s.must(err)
	return edit.Add
}

// upload begins an upload with one part, and returns the change that completes it.
func (s site) upload(key string, data []byte) bucket.CompleteUpload {
	s.t.Helper()
	part := bucket.Part{UploadID: s.apply(bucket.BeginUpload{Upload: bucket.Upload{Key: key}}).Begin.ID, Number: 1, Size: int64(len(data)), ETag: "00"}
	_, err := s.tryWith(data, func(span bucket.Span) bucket.Change { return bucket.PutPart{Key: key, Part: part, Data: span} })
	s.must(err)
	return bucket.CompleteUpload{Key: key, UploadID: part.UploadID, Parts: []bucket.Part{part}}
}

func (s site) get(n *meshtest.Node, key string) ([]byte, error) { return s.getFrom(n, id, key) }

func (s site) getFrom(n *meshtest.Node, id bucket.ID, key string) ([]byte, error) {
	var data bytes.Buffer
	err := n.Buckets.Read(s.t.Context(), id, func(v bucket.View) error {
		version, err := bucket.Lookup(v, key, "")
		if err != nil {
			return err
		}
		content, err := v.Open(version)
		if err != nil {
			return err
		}
		defer content.Release()
		return content.WriteRange(s.t.Context(), &data, 0, version.Size)
	})
	return data.Bytes(), err
}

func (s site) has(key string, want []byte) {
	s.t.Helper()
	if got, err := s.get(s.Follower(), key); err != nil || !bytes.Equal(got, want) {
		s.t.Fatalf("%s has %d other bytes than its %d: %v", key, len(got), len(want), err)
	}
}

// collect lets the pins end, and collects.
func (s site) collect() {
	time.Sleep(5 * time.Second)
	s.t.Logf("%+v", meshtest.Ask(s.Site, api.Collect, rpc.Empty{}))
}

// presence is that of an object which is one chunk.
func (s site) presence(data []byte) store.Presence {
	n := s.Lead()
	presence, err := n.Store.Locator.Have(s.t.Context(), []chunk.Name{chunk.Sum(data)}, n.Group.Applied())
	s.must(err)
	return presence[0]
}

// aroundNextRequest has the leader call around in place of its next decision.
func (s site) aroundNextRequest(around func(decide func() error) error) {
	var done atomic.Bool
	s.Intercept(func(_ context.Context, call rpc.Request, handle func() error) error {
		if call.Path == "/buckets/decide" && !done.Swap(true) {
			return around(handle)
		}
		return handle()
	})
}

// keepWriting puts new objects without a pause until stop is called, which returns their number.
func (s site) keepWriting(writers int) (stop func() int64) {
	var stopped atomic.Bool
	var count atomic.Int64
	var running sync.WaitGroup
	for range writers {
		running.Go(func() {
			for !stopped.Load() {
				key := time.Duration(count.Add(1)).String()
				if _, err := s.tryPut(key, []byte(key)); err != nil {
					s.t.Error(err)
					return
				}
			}
		})
	}
	return func() int64 {
		stopped.Store(true)
		running.Wait()
		return count.Load()
	}
}

func noise(seed byte, size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return data
}
