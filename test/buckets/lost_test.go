//go:build linux

package buckets

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/s3/s3test"
	"github.com/meshvault/meshvault/test/harness"
	"github.com/meshvault/meshvault/test/lab/mesh"
)

// zeroShards overwrites all that a stopped node stores outside its databases.
func zeroShards(t *testing.T, n *mesh.Node) {
	harness.Check(t, filepath.Walk(n.ShardFolders()[0], func(path string, info fs.FileInfo, err error) error {
		if err != nil || filepath.Ext(path) != ".vol" {
			return err
		}
		return os.WriteFile(path, make([]byte, info.Size()), 0o600)
	}))
}

func TestABucketGoesOnOnceAnOperatorAcceptsTheLossOfItsKeys(t *testing.T) {
	t.Parallel()
	t.Run("a lone site", func(t *testing.T) { testLostKeys(t, 1) })
	t.Run("two sites", func(t *testing.T) { testLostKeys(t, 2) })
}

func testLostKeys(t *testing.T, sites int) {
	w := start(t, mesh.Config{Sites: sites})
	here, at, accept := w.Sites[0], w.atEachSite(t, "db"), []string{"bucket", "accept-loss", "repo", "--host", "db"}
	at[0].create("repo")
	at[0].put("repo", "object", []byte("old"))
	at[sites-1].await("repo", "object", []byte("old"))
	pointsAt(t, here, "db", "repo", "--make")
	harness.Exits(t, 1, here, nil, accept...) // Nothing is lost.

	harness.Kill(w.Nodes()...)
	for _, n := range w.Nodes() {
		zeroShards(t, n)
		harness.Check(t, n.Start())
	}
	for _, site := range w.Sites {
		harness.Eventually(t, "a check of "+site.Name, func() bool { return len(harness.Run(t, site, nil, "check", "--read-data").Stdout) > 0 })
	}
	if _, err := newKey(t, here, "db").at(t, here.Nodes[0], once).tryGet("repo", "object"); err == nil || s3test.Code(err) == "NoSuchKey" {
		t.Errorf("before the loss is accepted, a read gives %v", err)
	}
	var loss api.BucketLoss
	harness.Eventually(t, "the loss to be accepted", func() bool { return here.Ask(t.Context(), &loss, accept...) == nil })
	if loss != (api.BucketLoss{ObjectsBefore: 1}) {
		t.Errorf("the command says %+v", loss)
	}
	at[0].put("repo", "object", []byte("new"))
	at[sites-1].await("repo", "object", []byte("new"))
	at[sites-1].put("repo", "other", nil)
	at[0].awaitNames("repo", "object", "other")
}
