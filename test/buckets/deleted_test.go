//go:build linux

package buckets

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	sdk "github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/meshvault/meshvault/test/harness"
	"github.com/meshvault/meshvault/test/lab/mesh"
)

// fillAndFree makes a bucket with an object at the second site, calls between, deletes both at the first, and waits until every site has freed the data.
func (w world) fillAndFree(t *testing.T, host string, at []client, bucket string, between func()) {
	data := noise(bucket, 4<<20)
	at[1].create(bucket)
	at[1].put(bucket, "old", data)
	at[0].await(bucket, "old", data)
	between()
	at[0].remove(bucket, "old")
	_, err := at[0].DeleteBucket(t.Context(), &sdk.DeleteBucketInput{Bucket: &bucket})
	harness.Check(t, err)
	harness.Eventually(t, "the space of "+bucket, func() bool {
		for _, deleted := range ask[[]struct{ Name string }](t, w.Sites[0], "bucket", "list", "--deleted") {
			for _, p := range pointsAt(t, w.Sites[0], host, deleted.Name) {
				harness.Run(t, w.Sites[0], nil, "forget", p.ID.String())
			}
		}
		freed := true
		for _, site := range w.Sites {
			harness.Run(t, site, nil, "gc")
			freed = freed && siteStatus(t, site).Storage.Bytes < 1<<20 && len(ask[[]any](t, site, "bucket", "list", "--deleted")) == 0
		}
		return freed
	})
}

func TestADeletedBucketIsFreedAndNoRollbackRevivesIt(t *testing.T) {
	t.Parallel()
	w, host, copies := start(t, mesh.Config{Sites: 2, Trash: "1s"}), newHost(), t.TempDir()
	at, b := w.atEachSite(t, host), w.Sites[1]
	w.fillAndFree(t, host, at, "repo", func() {
		harness.Kill(b.Nodes...)
		for _, n := range b.Nodes {
			harness.Check(t, os.CopyFS(filepath.Join(copies, n.Name), os.DirFS(n.DataDir)))
		}
		harness.Heal(t, b)
	})
	w.fillAndFree(t, host, at, "later", func() {}) // By its end, all else that would follow the first deletion has happened.
	at[0].create("repo")

	harness.Kill(b.Nodes...)
	for _, n := range b.Nodes {
		harness.Check(t, n.Wipe(t.Context()))
		harness.Check(t, os.CopyFS(n.DataDir, os.DirFS(filepath.Join(copies, n.Name))))
	}
	at[0].put("repo", "new", []byte("new"))
	harness.Heal(t, b)
	at[1].await("repo", "new", []byte("new"))
	at[1].put("repo", "reply", []byte("reply"))
	for i, c := range at {
		c.await("repo", "reply", []byte("reply"))
		if names := c.names("repo"); !slices.Equal(names, []string{"new", "reply"}) {
			t.Errorf("%s has %q", w.Sites[i].Name, names)
		}
	}
}

func TestABucketThatIsDeletedBeforeItsFirstRestorePointIsFound(t *testing.T) {
	t.Parallel()
	site := start(t, mesh.Config{Sites: 1, Trash: "168h"}).Sites[0]
	c := newKey(t, site, "db").at(t, site.Nodes[0])
	c.create("young")
	c.put("young", "log", []byte("log"))
	c.remove("young", "log")
	harness.Check(t, failure(c.DeleteBucket(t.Context(), &sdk.DeleteBucketInput{Bucket: new("young")})))
	harness.Eventually(t, "the deleted bucket", func() bool { return len(ask[[]any](t, site, "bucket", "list", "--deleted")) == 1 })
}
