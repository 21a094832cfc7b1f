package buckets_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/manifest/manifesttest"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/observe/status"
	"github.com/meshvault/meshvault/internal/s3/bucket"
	"github.com/meshvault/meshvault/internal/s3/s3err"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/rebuild"
	"github.com/meshvault/meshvault/test/virtual"
)

func TestARebuiltSiteDeniesNoObjectThatItHasYetToTakeIn(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		_, all := meshtest.Start(t, meshtest.Options{Sites: 2, Idle: []string{"across"}})
		a := site{Site: all[0], t: t, all: all}
		a.Eventually("the bucket", func() bool { return a.Lead().Buckets.Create(t.Context(), id, bucket.Settings{}) == nil })
		a.awaitSeal()
		var rollBacks []func()
		for i := range a.Nodes {
			old := a.CopyDisk(i)
			rollBacks = append(rollBacks, func() { a.SetDisk(i, old) })
		}
		a.put("last", []byte("last"))
		a.awaitSeal()
		seal := a.head().Seal
		lists := func(s site) bool {
			e, _ := s.Lookup(seal)
			return e.Listed()
		}
		a.Eventually("the copy", func() bool { return lists(a.other(1)) })
		for _, rollBack := range rollBacks {
			rollBack()
		}
		a.Restart(0, 1, 2)
		a.Eventually("the rebuild to end", func() (ended bool) {
			listed := lists(a)
			a.View(func(r kv.Reader) { ended = listed && !rebuild.IsUnderWay(r) })
			return ended
		})
		if _, err := a.get(a.Follower(), "last"); !errors.Is(err, s3err.Rebuilding) {
			t.Errorf("a read got %v", err)
		}
	})
}

func TestARolledBackSiteDeniesNoObjectHoweverManyLeadersHaveWrittenSince(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		a, _ := start(t, 2, bucket.Settings{})
		b := a.other(1)
		var rollBacks []func()
		for i := range a.Nodes {
			old := a.CopyDisk(i)
			rollBacks = append(rollBacks, func() { a.SetDisk(i, old) })
		}
		a.put("own", []byte("own"))
		b.await("own", "own")
		for i := range 17 { // A seal's record names 16 logs.
			b.Restart(0, 1, 2)
			b.Eventually("a write", func() bool {
				_, err := b.tryPut("other", fmt.Append(nil, i))
				return err == nil
			})
		}
		a.await("other", "16")
		time.Sleep(30 * time.Second) // The older seals expire.
		b.sendNoData()
		for _, rollBack := range rollBacks {
			rollBack()
		}
		a.Restart(0, 1, 2)
		a.Eventually("the catalog", func() (fetching bool) {
			a.View(func(r kv.Reader) { fetching = rebuild.StatusOf(a.Catalog.Mesh, r).Stage == rebuild.Fetching })
			return fetching
		})
		if _, err := a.get(a.Follower(), "own"); !errors.Is(err, s3err.Rebuilding) {
			t.Errorf("a read got %v", err)
		}
		b.Intercept(nil)
		a.await("own", "own")
	})
}

// The copies of the state on a site's disks can lack its last records, as old data folders do. Only another site can tell it so.
func TestASiteThatCameBackCutOffSaysThatItIsNotYetConfirmed(t *testing.T) {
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
			if said := report().UnconfirmedBy; !slices.Equal(said, []string{b.Catalog.Site}) {
				t.Errorf("the site waits for the word of %q", said)
			}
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
			if said := report(); refused != lacks || refused && said.Healthy {
				t.Errorf("a read got %v, and the problems are %q", err, said.Problems)
			}
			a.Intercept(nil)
			b.Intercept(nil)
			a.Eventually("the site to be confirmed", func() bool {
				said := report()
				return said.Healthy && len(said.UnconfirmedBy) == 0
			})
			a.await("k", "kept")
		})
	}
}
