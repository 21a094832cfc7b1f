package buckets_test

import (
	"context"
	"log/slog"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/buckets/across"
	"github.com/meshvault/meshvault/internal/buckets/census"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/s3/bucket"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/test/virtual"
)

// linesWith counts the lines of a log that have a text.
type linesWith struct {
	text string
	atomic.Int64
}

func (l *linesWith) Write(line []byte) (int, error) {
	if strings.Contains(string(line), l.text) {
		l.Add(1)
	}
	return len(line), nil
}

// bucketWarnings returns those that a follower's status has about buckets.
func (s site) bucketWarnings() string {
	n, said := s.Follower(), &api.SiteStatus{}
	for _, section := range []func(context.Context, *api.SiteStatus) error{census.Census{Group: n.Group, Catalog: s.Catalog, Journal: n.Buckets.Journal}.Section, n.Across.Section} {
		s.must(section(s.t.Context(), said))
	}
	return strings.Join(said.Warnings, "\n")
}

func TestAMergeThatKeepsFailingIsLoggedAndWarnedOfUntilItSucceeds(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		logged := &linesWith{text: "bucket=" + id.Name}
		m, all := meshtest.Start(t, meshtest.Options{Sites: 2, Trash: time.Hour, DataLog: slog.New(slog.NewTextHandler(logged, nil))})
		a, b := site{Site: all[0], t: t}, site{Site: all[1], t: t}
		a.Eventually("the bucket", func() bool { return a.Lead().Buckets.Create(t.Context(), id, bucket.Settings{}) == nil })
		a.put("first", nil)
		b.await("first", "")
		time.Sleep(5 * time.Second) // The first restore point is made.
		m.Cut(m.Sites[0], m.Sites[1])
		a.put("mine", nil)
		b.put("theirs", nil)
		a.awaitSeal()
		b.awaitSeal()
		merge := a.holdSeals()
		defer b.holdSeals()() // So only a merges.
		m.Heal()
		b.Eventually("a to have the data", func() bool { return slices.Contains(b.entry(b.head().Seal).Sites, a.Catalog.Site) })
		if b.lagOf(a) == 0 {
			t.Error("a site that has yet to merge is not behind")
		}
		if said := a.bucketWarnings(); said != "" {
			t.Errorf("before any failure the status says %q", said)
		}

		a.Intercept(meshtest.Refuse("/store/put"))
		merge()
		time.Sleep(100 * time.Second) // Each try takes 20 s, and is followed by a rest.
		if said := a.bucketWarnings(); !strings.Contains(said, "bucket backups of db lacks other sites' writes") {
			t.Errorf("the status says %q", said)
		}
		if lines := logged.Load(); lines != 1 {
			t.Errorf("the log has %d lines about it", lines)
		}

		a.Intercept(nil)
		a.await("theirs", "")
		a.Eventually("the warning to end", func() bool { return a.bucketWarnings() == "" })
		b.Eventually("a not to be behind", func() bool { return b.lagOf(a) == 0 })
	})
}

func TestASiteThatCannotSwitchToASealCountsAsBehind(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		a, _ := start(t, 2, bucket.Settings{})
		b := a.other(1)
		a.put("first", nil)
		b.await("first", "")
		time.Sleep(5 * time.Second) // The first restore point is made.
		release := b.holdSeals()
		for range 12 { // The older seals expire meanwhile.
			a.apply(putOf("k", "new"))
			time.Sleep(5 * time.Second)
		}
		if lag := a.lagOf(b); b.etagOf("k") != "" || lag < 55*time.Second || lag > 65*time.Second {
			t.Errorf("the site has %q, and counts as %v behind", b.etagOf("k"), lag)
		}
		a.View(func(r kv.Reader) {
			elsewhere, _ := across.StandingElsewhere(r, a.Catalog, id, time.Now())
			if lag := elsewhere.Behind[b.Catalog.Site]; lag < 55*time.Second || !across.Unmerged(r, a.Catalog, id, b.Catalog.Site) {
				t.Errorf("a site that is no keeper would count it as %v behind, or as having all writes", lag)
			}
		})
		release()
		a.Eventually("the site to have caught up", func() bool { return a.lagOf(b) == 0 })
		if got := b.etagOf("k"); got != "new" {
			t.Errorf("the site is not behind, and has %q", got)
		}
	})
}
