//go:build linux

package buckets

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	sdk "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/s3/s3test"
	"github.com/meshvault/meshvault/test/harness"
	"github.com/meshvault/meshvault/test/lab/mesh"
)

// atEachSite returns a client of one key for each site.
func (w world) atEachSite(t *testing.T, host string) (clients []client) {
	k := newKey(t, w.Sites[0], host)
	for _, site := range w.Sites {
		clients = append(clients, k.at(t, site.Nodes[0]))
	}
	return clients
}

// awaitNames waits until a bucket lists exactly these keys.
func (c client) awaitNames(bucket string, want ...string) {
	c.t.Helper()
	harness.Eventually(c.t, fmt.Sprintf("%s to have %q", bucket, want), func() bool {
		_, err := c.HeadBucket(c.t.Context(), &sdk.HeadBucketInput{Bucket: &bucket})
		return err == nil && slices.Equal(c.names(bucket), want)
	})
}

func pointsAt(t *testing.T, site *mesh.Site, host, bucket string, flags ...string) []api.BucketPoint {
	t.Helper()
	return ask[[]api.BucketPoint](t, site, append([]string{"bucket", "points", bucket, "--host", host}, flags...)...)
}

func clashWarning(t *testing.T, site *mesh.Site) string {
	t.Helper()
	return strings.Join(slices.DeleteFunc(siteStatus(t, site).Warnings, func(w string) bool { return !strings.Contains(w, "clash") }), "")
}

func siteStatus(t *testing.T, site *mesh.Site) api.SiteStatus {
	t.Helper()
	return ask[api.SiteStatus](t, site, "status")
}

// A program writes data, then an index that names it, and then deletes the old data.
func TestOtherSitesShowOnlyStatesThatTheWriterMade(t *testing.T) {
	t.Parallel()
	w, host := shared(t), newHost()
	at := w.atEachSite(t, host)
	at[0].create("repo")
	at[1].awaitNames("repo")

	const rounds = 40
	var writer sync.WaitGroup
	var written atomic.Int32
	defer writer.Wait()
	writer.Go(func() {
		for i := range rounds {
			at[0].put("repo", fmt.Sprint("data/", i), noise(fmt.Sprint(i), 200_000))
			at[0].put("repo", fmt.Sprint("index/", i), nil)
			at[0].remove("repo", fmt.Sprint("index/", i-1))
			at[0].remove("repo", fmt.Sprint("data/", i-1))
			written.Add(1)
			time.Sleep(100 * time.Millisecond) // so that the writes span several seals
		}
	})
	last := []string{fmt.Sprint("data/", rounds-1), fmt.Sprint("index/", rounds-1)}
	showsLast := func() bool {
		names := at[1].names("repo")
		for _, name := range names {
			if n, ok := strings.CutPrefix(name, "index/"); ok && !slices.Contains(names, "data/"+n) {
				t.Errorf("the other site lists %q", names)
			}
		}
		return slices.Equal(names, last)
	}
	for round := range int32(rounds) { // All of them may take a busy machine longer than one wait.
		harness.Eventually(t, "the writer", func() bool { return written.Load() > round || showsLast() })
	}
	harness.Eventually(t, "the last state", showsLast)
	at[1].has("repo", last[0], noise(fmt.Sprint(rounds-1), 200_000))

	// Even what was written and deleted between two seals can be read at the other site.
	points := pointsAt(t, w.Sites[1], host, "repo", "--make")
	harness.Exits(t, 0, w.Sites[1], nil, "bucket", "open", points[len(points)-1].ID.Short(), "--as", "undone", "--removed")
	for i := range rounds {
		at[1].has("undone", fmt.Sprint("data/", i), noise(fmt.Sprint(i), 200_000))
	}

	if listed := ask[[]any](t, w.Sites[1], "snapshots", "--host", host); len(listed) > 0 {
		t.Errorf("the bucket shows among the host's backups: %+v", listed)
	}
	seals := ask[[]struct{ ID string }](t, w.Sites[1], "snapshots", "--host", host, "--dataset", "repo+seals")
	if refusal := harness.Exits(t, 1, w.Sites[1], nil, "forget", seals[len(seals)-1].ID); !bytes.Contains(refusal.Stderr, []byte("holds the objects of bucket repo")) {
		t.Errorf("forget of a seal: %s", refusal.Stderr)
	}
}

func TestWritesOnBothSidesOfACutAreMerged(t *testing.T) {
	t.Parallel()
	w, host := start(t, mesh.Config{Sites: 3}), newHost()
	at, ctx := w.atEachSite(t, host), t.Context()
	a, b := at[0], at[1]
	for _, bucket := range []string{"logs", "repo", "locks"} {
		a.create(bucket)
		a.put(bucket, "old", []byte("old"))
	}
	harness.Exits(t, 0, w.Sites[0], nil, "bucket", "share", "locks", "--host", host)
	_, err := a.CreateBucket(ctx, &sdk.CreateBucketInput{Bucket: new("vault"), ObjectLockEnabledForBucket: new(true)})
	harness.Check(t, err)
	version, err := a.PutObject(ctx, &sdk.PutObjectInput{Bucket: new("vault"), Key: new("old"), Body: strings.NewReader("old")})
	harness.Check(t, err)
	for _, c := range at {
		for _, bucket := range []string{"logs", "repo", "locks", "vault"} {
			c.awaitNames(bucket, "old")
		}
	}

	w.net.Partition(0)
	a.put("logs", "from-a", []byte("a"))
	b.put("logs", "from-b", []byte("b"))
	for _, bucket := range []string{"repo", "locks"} {
		a.remove(bucket, "old")
		b.put(bucket, "increment", []byte("needs old"))
	}
	_, err = a.DeleteObject(ctx, &sdk.DeleteObjectInput{Bucket: new("vault"), Key: new("old"), VersionId: version.VersionId})
	harness.Check(t, err)
	_, err = a.DeleteBucket(ctx, &sdk.DeleteBucketInput{Bucket: new("vault")})
	harness.Check(t, err)
	_, err = b.PutObjectRetention(ctx, &sdk.PutObjectRetentionInput{Bucket: new("vault"), Key: new("old"), Retention: &types.ObjectLockRetention{
		Mode: types.ObjectLockRetentionModeCompliance, RetainUntilDate: new(time.Now().Add(24 * time.Hour)),
	}})
	harness.Check(t, err)
	w.net.Heal()

	for _, c := range at {
		c.awaitNames("logs", "from-a", "from-b", "old")
		c.awaitNames("repo", "increment")
		c.awaitNames("locks", "increment")
		c.await("vault", "old", []byte("old"))
	}
	_, err = a.DeleteObject(ctx, &sdk.DeleteObjectInput{Bucket: new("vault"), Key: new("old"), VersionId: version.VersionId})
	if s3test.Code(err) != "AccessDenied" {
		t.Errorf("deleting the version that the lock brought back: %v", err)
	}

	for i, site := range w.Sites {
		var sides []api.BucketPoint
		harness.Eventually(t, "both sides of the clash, each once", func() bool {
			sides = slices.DeleteFunc(pointsAt(t, site, host, "repo"), func(p api.BucketPoint) bool { return !p.Clash })
			return len(sides) == 2
		})
		warning := clashWarning(t, site)
		if !strings.Contains(warning, "repo of "+host) || !strings.Contains(warning, "vault of "+host) || strings.Count(warning, "has a clash") != 2 {
			t.Errorf("%s must report that clash, the delete that a lock has undone, and no other: %q", site.Name, warning)
		}
		for _, p := range sides {
			harness.Exits(t, 0, site, nil, "bucket", "open", p.ID.String(), "--as", "at-"+p.Origin)
		}
		ours, theirs := "at-"+w.Sites[0].Name, "at-"+w.Sites[1].Name
		at[i].awaitNames(ours)
		at[i].has(theirs, "old", []byte("old"))
		at[i].has(theirs, "increment", []byte("needs old"))
		if err := at[i].tryPut(theirs, "new", nil); s3test.Code(err) != "AccessDenied" {
			t.Errorf("a write to a restore point: %v", err)
		}
		harness.Exits(t, 1, site, nil, "bucket", "open", sides[0].ID.String(), "--as", "logs")
		harness.Exits(t, 1, site, nil, "forget", sides[0].ID.String())
	}
	harness.Eventually(t, "the clash to be dismissed everywhere", func() bool {
		for _, bucket := range []string{"repo", "vault"} {
			harness.Exits(t, 0, w.Sites[2], nil, "bucket", "dismiss", bucket, "--host", host) // It covers the points of which that site has heard.
		}
		return !slices.ContainsFunc(w.Sites, func(site *mesh.Site) bool { return clashWarning(t, site) != "" })
	})
}

func TestARebuiltSiteGetsItsBucketsBack(t *testing.T) {
	t.Parallel()
	w, host := start(t, mesh.Config{Sites: 2}), newHost()
	at, data := w.atEachSite(t, host), noise("rebuilt", 3<<20)
	at[0].create("repo")
	at[0].put("repo", "before", data)
	at[1].await("repo", "before", data)

	w.net.Partition(0)
	harness.Kill(w.Sites[0].Nodes...)
	for _, node := range w.Sites[0].Nodes {
		harness.Check(t, node.Wipe(t.Context()))
	}
	for _, node := range w.Sites[0].Nodes {
		harness.Check(t, node.Start())
	}
	at[1].put("repo", "during", []byte("during"))
	// answers returns the status of one try, or zero if the node gave none.
	answers := func() int {
		_, err := at[0].HeadObject(t.Context(), &sdk.HeadObjectInput{Bucket: new("repo"), Key: new("before")}, once)
		refusal, refused := errors.AsType[*awshttp.ResponseError](err)
		switch {
		case err == nil:
			return http.StatusOK
		case !refused:
			return 0
		case refusal.HTTPStatusCode() == http.StatusNotFound:
			t.Fatal("the rebuilding site says that the object does not exist")
		}
		return refusal.HTTPStatusCode()
	}
	harness.Eventually(t, "the site to form", func() bool {
		_, err := w.Sites[0].Leader(t.Context())
		return err == nil && answers() == http.StatusServiceUnavailable
	})
	w.net.Heal()
	harness.Eventually(t, "the object", func() bool { return answers() == http.StatusOK })
	at[0].has("repo", "before", data)

	// Its new writes must not be taken for those of its past.
	at[0].put("repo", "later", []byte("later"))
	for _, c := range at {
		c.awaitNames("repo", "before", "during", "later")
	}
	harness.Check(t, w.WaitHealthy(t.Context()))
}

func TestTheSpaceOfDeletedObjectsIsFreedInTheEnd(t *testing.T) {
	t.Parallel()
	w, host := start(t, mesh.Config{Sites: 2, Trash: "1s"}), newHost()
	at := w.atEachSite(t, host)
	const objects, size = 8, 2 << 20
	at[0].create("repo")
	for i := range objects {
		at[0].put("repo", fmt.Sprint(i), noise(fmt.Sprint("freed", i), size))
	}
	at[0].put("repo", "stays", []byte("stays"))
	at[1].await("repo", "stays", []byte("stays"))
	for _, site := range w.Sites {
		if stored := siteStatus(t, site).Storage.Bytes; stored < objects*size {
			t.Fatalf("%s stores only %d bytes", site.Name, stored)
		}
	}
	for i := range objects {
		at[0].remove("repo", fmt.Sprint(i))
	}
	harness.Exits(t, 0, w.Sites[0], nil, "policy", "floor", "--host", "*", "--off", "--kit", w.Kit)
	harness.Exits(t, 0, w.Sites[0], nil, "policy", "set", "short", "--host", "*", "--keep-last", "1")
	for _, site := range w.Sites {
		harness.Eventually(t, "the space at "+site.Name, func() bool {
			harness.Exits(t, 0, site, nil, "policy", "apply")
			harness.Run(t, site, nil, "gc")
			status := siteStatus(t, site)
			t.Logf("%s has %d bytes, %+v and %+v", site.Name, status.Storage.Bytes, status.Snapshots, status.Buckets)
			return status.Storage.Bytes < size && status.Snapshots == api.SnapshotCounts{} && status.Buckets.Expired == 0 && status.Buckets.Listed == 2 // a seal and a restore point
		})
		harness.Exits(t, 0, site, nil, "check", "--read-data")
	}
	for _, c := range at {
		c.has("repo", "stays", []byte("stays"))
	}
}
