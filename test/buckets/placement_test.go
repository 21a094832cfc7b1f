//go:build linux

package buckets

import (
	"crypto/rand"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"

	sdk "github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/s3/s3test"
	"github.com/meshvault/meshvault/test/harness"
	"github.com/meshvault/meshvault/test/lab/mesh"
)

// keepAt sets the rule for host db.
func (w world) keepAt(t *testing.T, at *mesh.Site, keepers []*mesh.Site, fence bool) {
	t.Helper()
	var names []string
	for _, site := range keepers {
		names = append(names, site.Name)
	}
	args := []string{"placement", "set", "db", "--host", "db", "--kit", w.Kit, "--sites", strings.Join(names, ",")}
	if fence {
		args = append(args, "--only", strings.Join(names, ","))
	}
	harness.Eventually(t, "the rule to be set", func() bool { return at.Ask(t.Context(), nil, args...) == nil })
}

func awaitPlaced(t *testing.T, sites ...*mesh.Site) {
	t.Helper()
	for _, site := range sites {
		var rule api.PlacementState
		harness.Eventually(t, "each copy to be in its place", func() bool {
			rules := ask[[]api.PlacementState](t, site, "placement", "list")
			if len(rules) > 0 {
				rule = rules[0]
			}
			return len(rules) > 0 && len(rule.Unaware)+len(rule.Missing)+len(rule.Surplus) == 0
		})
	}
}

func (c client) codeOfGet(bucket, name string) string {
	_, err := c.GetObject(c.t.Context(), &sdk.GetObjectInput{Bucket: &bucket, Key: &name}, once)
	return s3test.Code(err)
}

func TestOnlyKeepersServeABucketOrGetItsNames(t *testing.T) {
	t.Parallel()
	w, marker := start(t, mesh.Config{Sites: 3, Trash: "0s", Env: []string{"GOGC=off"}}), rand.Text()
	outside, keepers, clients := w.Sites[0], w.Sites[1:], w.atEachSite(t, "db")
	w.keepAt(t, outside, keepers, true)
	awaitPlaced(t, w.Sites...)
	if got := slices.Sorted(maps.Keys(newKey(t, outside, "db").Endpoints)); len(got) != 2 || slices.Contains(got, outside.Name) {
		t.Errorf("the key has endpoints at %v", got)
	}
	_, err := clients[0].CreateBucket(t.Context(), &sdk.CreateBucketInput{Bucket: new("repo")})
	if s3test.Code(err) != "AccessDenied" || !strings.Contains(err.Error(), keepers[0].Name) {
		t.Fatalf("the site outside answers %v", err)
	}

	data := slices.Concat(noise("a", 1<<20), []byte(marker), noise("b", 1<<20))
	clients[1].create("repo")
	clients[1].put("repo", marker, data)
	clients[2].await("repo", marker, data)
	point := pointsAt(t, keepers[0], "db", "repo", "--make")[0].ID.String()
	harness.Eventually(t, "the site outside to list the bucket", func() bool {
		all := ask[[]api.Bucket](t, outside, "bucket", "list")
		return len(all) == 1 && all[0].Objects == 1 && len(all[0].KeptAt) == 2
	})
	harness.Eventually(t, "a report without findings", func() bool { return harness.Run(t, outside, nil, "report").Exit == 0 })
	harness.Exits(t, 1, outside, nil, "bucket", "points", "repo", "--host", "db")
	roaming, err := outside.Place.Run(t.Context(), outside.Command(nil, "bucket", "points", "repo", "--host", "db"))
	if harness.Check(t, err); !strings.Contains(string(roaming.Stdout), point[:8]) {
		t.Errorf("without --site, the points are %s%s", roaming.Stdout, roaming.Stderr)
	}
	harness.Exits(t, 0, outside, nil, "gc")
	if places := harness.Search(t, outside, marker); len(places) > 0 || siteStatus(t, outside).Storage.Chunks > 0 {
		t.Errorf("the site outside has chunks, or the marker in %s", places)
	}
	if len(harness.Search(t, keepers[1], marker)) == 0 {
		t.Error("the search does not find what a keeper has fetched")
	}
}

func TestABucketMovesWithEveryConfirmedWrite(t *testing.T) {
	t.Parallel()
	w := start(t, mesh.Config{Sites: 3, Trash: "0s"})
	clients := w.atEachSite(t, "db")
	w.keepAt(t, w.Sites[0], w.Sites[:1], false)
	awaitPlaced(t, w.Sites...)
	clients[0].create("repo")
	var confirmed []string
	put := func(c client) error {
		name := fmt.Sprintf("%05d", len(confirmed))
		_, err := c.PutObject(t.Context(), &sdk.PutObjectInput{Bucket: new("repo"), Key: &name, Body: strings.NewReader(string(noise(name, 50_000)))}, once)
		if err == nil {
			confirmed = append(confirmed, name)
		}
		return err
	}
	// The rule changes while a client writes. The last move is back to the site that had it first.
	for _, move := range [][2]int{{0, 1}, {1, 2}, {2, 0}} {
		from, to := move[0], move[1]
		harness.Check(t, put(clients[from]))
		var writing sync.WaitGroup
		writing.Go(func() {
			for code := ""; code != "AccessDenied" && t.Context().Err() == nil; {
				code = s3test.Code(put(clients[from]))
			}
		})
		w.keepAt(t, w.Sites[to], w.Sites[to:to+1], false)
		writing.Wait()
		clients[to].awaitNames("repo", confirmed...)
		awaitPlaced(t, w.Sites...)
		harness.Eventually(t, "the former keeper to free the bucket", func() bool {
			return harness.Run(t, w.Sites[from], nil, "gc").Exit == 0 && siteStatus(t, w.Sites[from]).Storage.Chunks == 0
		})
	}
	for _, name := range confirmed {
		clients[0].has("repo", name, noise(name, 50_000))
	}
}

func TestANewKeeperThatLacksABucketDoesNotCallItMissing(t *testing.T) {
	t.Parallel()
	w := start(t, mesh.Config{Sites: 2, Trash: "0s"})
	old, next, clients := w.Sites[0], w.Sites[1], w.atEachSite(t, "db")
	w.keepAt(t, old, w.Sites[:1], false)
	clients[0].create("repo")
	clients[0].put("repo", "before", []byte("1"))
	harness.Eventually(t, "the other site to hear of the bucket", func() bool {
		all := ask[[]api.Bucket](t, next, "bucket", "list")
		return len(all) == 1 && all[0].Objects == 1
	})

	w.net.Cut(0, 1)
	w.keepAt(t, next, w.Sites[1:], false)
	if code := clients[1].codeOfGet("repo", "before"); code != "ServiceUnavailable" {
		t.Errorf("a read gets %q", code)
	}
	if _, err := clients[1].CreateBucket(t.Context(), &sdk.CreateBucketInput{Bucket: new("repo")}, once); s3test.Code(err) != "ServiceUnavailable" {
		t.Errorf("making the bucket again gets %v", err)
	}
	if _, err := clients[1].ListBuckets(t.Context(), nil, once); s3test.Code(err) != "ServiceUnavailable" {
		t.Errorf("listing the buckets gets %v", err)
	}

	// The former keeper goes on while it has not heard of the rule.
	clients[0].put("repo", "meanwhile", []byte("2"))
	w.net.Heal()
	clients[1].awaitNames("repo", "before", "meanwhile")
	awaitPlaced(t, w.Sites...)
}
