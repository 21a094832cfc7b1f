//go:build linux

package buckets

import (
	"os"
	"slices"
	"testing"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/test/harness"
	"github.com/meshvault/meshvault/test/lab/mesh"
)

func TestABucketAndItsPointsComeBackFromTheDisks(t *testing.T) {
	t.Parallel()
	site, host := start(t, mesh.Config{Sites: 1, Disks: 1, Trash: "1s"}).Sites[0], newHost()
	c, data := newKey(t, site, host).at(t, site.Nodes[0]), noise("object", 1<<20)
	c.create("bucket")
	c.put("bucket", "object", data)
	hasPoint := func() bool {
		return slices.ContainsFunc(pointsAt(t, site, host, "bucket"), func(p api.BucketPoint) bool { return p.Objects == 1 })
	}
	harness.Eventually(t, "a restore point", hasPoint)
	last := noise("last", 1<<20)
	c.put("bucket", "last", last)
	harness.Kill(site.Nodes...)
	for _, n := range site.Nodes {
		harness.Check(t, os.RemoveAll(n.DataDir))
	}
	harness.Heal(t, site)
	if !hasPoint() {
		t.Error("the restore point is gone")
	}
	c.has("bucket", "object", data)
	c.has("bucket", "last", last)
}
