//go:build linux

package e2e

import (
	"encoding/hex"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"testing"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/test/lab/mesh"
)

// stored returns what a site stores once it has collected its garbage.
func (w *world) stored(site *mesh.Site) float64 {
	w.run(site, "gc")
	return float64(w.awaitStatus(site, "a status", func(*api.SiteStatus) bool { return true }).Storage.Bytes)
}

// Four hosts back up three times at the first site, which keeps them all. The rule then gives some to the second.
func TestADryRunIsWithinAFifthOfWhatThenMoves(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		// shared is how many of each host's eight files are the same on all.
		shared int
		// aged has the first backups freed, and with them what the catalog knows of their cost.
		aged  bool
		moved string
	}{
		"hosts with their own data":        {0, false, "h[23]"},
		"hosts whose first backups went":   {0, true, "h[23]"},
		"hosts that share with each other": {5, false, "h*"},
		"hosts that share with others":     {5, false, "h[23]"},
		"aged hosts that share":            {5, true, "h[23]"},
	} {
		t.Run(name, func(t *testing.T) {
			w := start(t, 2, 3)
			from, to := w.Sites[0], w.Sites[1]
			w.place("default", "--sites", from.Name)
			w.floorOff(from)
			text := func() []byte { // It compresses to half.
				data := make([]byte, 200<<10)
				_, _ = w.random.Read(data) // It never fails.
				return hex.AppendEncode(nil, data)
			}
			common := make([][]byte, c.shared)
			for i := range common {
				common[i] = text()
			}
			for host := range 4 {
				folder := t.TempDir()
				write := func(i int, data []byte) { w.check(os.WriteFile(filepath.Join(folder, fmt.Sprint(i)), data, 0o600)) }
				for i := range 8 {
					if write(i, text()); i < c.shared {
						write(i, common[i])
					}
				}
				var ids [3]struct{ ID string }
				for night := range ids {
					write(7, text())
					w.check(from.Ask(w.ctx, &ids[night], "backup", folder, "--host", fmt.Sprint("h", host)))
				}
				if c.aged {
					w.run(from, "forget", ids[0].ID)
				}
			}
			placed{world: w}.awaitEmptyTrash()
			before, rule := w.stored(from), []string{"moved", "--host", c.moved, "--sites", to.Name}
			var figures []api.PlacementFigures
			w.check(from.Ask(w.ctx, &figures, append([]string{"placement", "set", "--dry-run", "--recent", "1"}, rule...)...))
			w.place(rule...)
			w.awaitPlaced(from, to)
			var dropped, fetched float64
			for _, f := range figures {
				dropped, fetched = dropped+float64(f.DropBytes), fetched+float64(f.FetchBytes)
			}
			for what, both := range map[string][2]float64{"fetched": {fetched, w.stored(to)}, "dropped": {dropped, before - w.stored(from)}} {
				if t.Logf("%s: %.0f of %.0f", what, both[0], both[1]); math.Abs(both[0]-both[1]) > both[1]/5 {
					t.Fail()
				}
			}
		})
	}
}
