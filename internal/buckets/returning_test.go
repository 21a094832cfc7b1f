package buckets_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/mesh/gossip/gossiptest"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/s3/bucket"
	"github.com/meshvault/meshvault/internal/s3/s3err"
	"github.com/meshvault/meshvault/internal/site/store"
	"github.com/meshvault/meshvault/test/virtual"
)

// leaveBehindACut has site a confirm a write and give the bucket to b, while c is cut off and takes a write of its own.
func leaveBehindACut(t *testing.T) (a, b, c site, m *gossiptest.Mesh) {
	a, m = start(t, 3, bucket.Settings{})
	b, c = a.other(1), a.other(2)
	a.awaitRules()
	a.put("first", []byte("1"))
	c.await("first", "1")
	m.Cut(m.Sites[2], m.Sites[0])
	m.Cut(m.Sites[2], m.Sites[1])
	c.put("apart", []byte("c"))
	a.put("confirmed", []byte("confirmed at a"))
	a.awaitSeal()
	last := a.head().Seal
	a.giveTo(b)
	a.Eventually("the last seal to be dropped", func() bool { return !a.entry(last).Listed() })
	a.Eventually("its bytes to be freed", func() bool {
		a.collect()
		return a.presence([]byte("confirmed at a")).State == store.Absent
	})
	return a, b, c, m
}

// reach leaves only one link, between two sites.
func reach(m *gossiptest.Mesh, one, other int) {
	m.Cut(m.Sites[3-one-other], m.Sites[one])
	m.Cut(m.Sites[3-one-other], m.Sites[other])
}

func TestAReturningKeeperNeverDeniesWhatItHasConfirmed(t *testing.T) {
	for name, elects := range map[string]bool{"under the same leader": false, "after an election": true} {
		virtual.Run(t, name, func(t *testing.T) {
			a, _, c, m := leaveBehindACut(t)
			if elects {
				a.elect()
			}
			m.Heal()
			reach(m, 0, 2)
			a.giveTo(a, c)
			a.Eventually("the older state", func() bool { return a.head().Exists })
			time.Sleep(time.Minute)
			if _, err := a.get(a.Follower(), "confirmed"); !errors.Is(err, s3err.Rebuilding) || !strings.Contains(a.warnings(), "answers 503") {
				t.Errorf("a read gets %v, and the status says %s", err, a.warnings())
			}
			m.Heal()
			a.await("confirmed", "confirmed at a")
			a.Eventually("the end of the warning", func() bool { return !strings.Contains(a.warnings(), "had shown") })
		})
	}
}

func TestAKeeperGoesOnWithoutWritesThatNoMemberHasAndErasesNone(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		a, b, c, m := leaveBehindACut(t)
		confirmed := b.head().State
		m.Heal()
		reach(m, 0, 2)
		a.giveTo(a, c)
		meshtest.Ask(a.Site, api.RetireSites, api.RetireRequest{Sites: []string{b.Catalog.Site}, Force: true})
		a.await("apart", "c")
		a.put("later", []byte("a"))
		a.awaitSeal()
		if has, err := a.head().State.Vector(t.Context(), a.Lead().Store.Lenient.Nodes()); err != nil || confirmed.Writes.Within(has) {
			t.Errorf("a merge would take the lost writes for removed: %v", err)
		}
		if !strings.Contains(a.warnings(), "accept-loss") {
			t.Errorf("the status says %s", a.warnings())
		}
		meshtest.Ask(a.Site, api.AcceptBucketLoss, named)
		a.Eventually("the end of the warning", func() bool { return !strings.Contains(a.warnings(), "had shown") })
	})
}

func TestAKeeperGoesOnWithoutLostWritesWhileAnotherSiteIsAlwaysAhead(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		a, b, c, m := leaveBehindACut(t)
		m.Heal()
		reach(m, 0, 2)
		c.Intercept(func(_ context.Context, call rpc.Request, handle func() error) error {
			if slices.Contains([]string{"/v1/mesh/segment", "/v1/mesh/plan"}, call.Path) {
				time.Sleep(2 * time.Second)
			}
			return handle()
		})
		a.Intercept(meshtest.Refuse("/v1/mesh/news", "/v1/mesh/push"))
		a.giveTo(a, c)
		meshtest.Ask(a.Site, api.RetireSites, api.RetireRequest{Sites: []string{b.Catalog.Site}, Force: true})
		for n := 0; ; n++ {
			_, _ = c.tryPut(fmt.Sprint(n), noise(byte(n), 1000)) // It refuses while it goes by the first rule.
			time.Sleep(time.Second / 2)
			if _, err := a.get(a.Follower(), "apart"); err == nil {
				return
			} else if n == 120 {
				t.Fatal(err)
			}
		}
	})
}

func TestANewKeeperAwaitsABucketThatARetiredSiteHandsOver(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		a, b, m := startForRules(t)
		a.giveTo(a)
		b.Eventually("the head to be given up", func() bool { return b.head().Seal.IsZero() })
		a.all = []*meshtest.Site{b.Site}
		a.sendNoData()
		coming := bucket.ID{Owner: id.Owner, Name: "coming"}
		release, err := a.Lead().Buckets.HoldSeals(t.Context(), coming)
		a.must(errors.Join(err, a.Lead().Buckets.Create(t.Context(), coming, bucket.Settings{})))
		_, err = a.Lead().Buckets.Apply(t.Context(), coming, putOf("k", "etag"))
		a.must(err)
		release()
		time.Sleep(5 * time.Second)
		meshtest.Ask(b.Site, api.RetireSites, api.RetireRequest{Sites: []string{a.Catalog.Site}, Force: true})
		b.giveTo(b)
		for range 100 {
			if _, err := b.getFrom(b.Follower(), coming, "k"); !errors.Is(err, s3err.Rebuilding) {
				t.Fatalf("during the handover a read gets %v", err)
			}
			time.Sleep(time.Second / 4)
		}
		m.Cut(m.Sites[0], m.Sites[1])
		b.Eventually("a new start", func() bool { return b.Lead().Buckets.Create(t.Context(), coming, bucket.Settings{}) == nil })
	})
}
