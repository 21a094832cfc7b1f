//go:build linux

package exact

import (
	"fmt"
	"testing"

	"github.com/meshvault/meshvault/internal/format/archive/archivetest"
	"github.com/meshvault/meshvault/test/harness"
	"github.com/meshvault/meshvault/test/lab/mesh"
)

func TestOddCompressedFilesComeBackAtEverySite(t *testing.T) {
	t.Parallel()
	m, source, rng := harness.Start(t, mesh.Config{Sites: 2}), t.TempDir(), newRand()
	for night := range uint64(3) {
		tonight := files{}
		for i := range uint64(10) {
			tonight[fmt.Sprint("dump-", i)] = archivetest.Odd(*seed*1000+i, night)
		}
		tonight.write(t, source)
		if night == 2 {
			harness.Kill(pick(rng, m.Sites[0].Nodes...), pick(rng, m.Sites[1].Nodes...))
		}
		saved := ask[snapshot](t, m.Sites[night/2], "backup", source, "--wait-for", "all")
		for _, site := range m.Sites {
			target := t.TempDir()
			harness.Exits(t, 0, site, nil, "restore", saved.ID+":"+source, "--target", target)
			tonight.expect(t, target)
		}
	}
}
