//go:build linux

package buckets

import (
	"strings"
	"testing"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/test/harness"
	"github.com/meshvault/meshvault/test/lab/mesh"
)

func TestTheBucketsOfTheHostsAreNamed(t *testing.T) {
	t.Parallel()
	site, host := start(t, mesh.Config{Sites: 1}).Sites[0], newHost()
	c := newKey(t, site, host).at(t, site.Nodes[0])
	c.create("pgbackrest")
	c.put("pgbackrest", "base", noise("base", 1000))
	harness.Exits(t, 0, site, nil, "bucket", "points", "pgbackrest", "--host", host, "--make")
	harness.Eventually(t, "the bucket to have no finding", func() bool {
		return len(ask[api.ReportResponse](t, site, "report").Datasets) == 0
	})
	if said := harness.Run(t, site, nil, "restore-hosts", host, "--target", t.TempDir()).Stderr; !strings.Contains(string(said), "the bucket pgbackrest") {
		t.Errorf("restore-hosts said: %s", said)
	}
}
