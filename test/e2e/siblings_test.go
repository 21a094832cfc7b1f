package e2e

import (
	"strings"
	"testing"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/test/lab/mesh"
)

func TestAnUndeletedSnapshotIsNoSiblingOfLaterBackupsAtAnotherSite(t *testing.T) {
	t.Parallel()
	w := startWith(t, mesh.Config{Sites: 2, Nodes: 3, Trash: "168h"})
	a, b := w.Sites[0], w.Sites[1]
	w.backup(a, "--wait-for", "all")
	older, newer := w.backup(a, "--wait-for", "all"), w.backup(a, "--wait-for", "all")
	w.run(a, "forget", older, newer)
	w.awaitStatus(b, "the expiries", func(s *api.SiteStatus) bool { return s.Snapshots.Trashed == 2 })
	w.backup(b, "--wait-for", "all")
	w.backup(b, "--wait-for", "all")
	for i, id := range []string{older, newer} {
		w.eventually("the undelete to be confirmed", func() bool { return a.Ask(w.ctx, nil, "undelete", id) == nil })
		for _, site := range w.Sites {
			w.awaitStatus(site, "the undelete", func(s *api.SiteStatus) bool { return s.Snapshots.Listed == int64(4+i) })
			if list := string(w.run(site, "snapshots")); !strings.Contains(list, id) || strings.Contains(list, `"sibling":true`) {
				t.Fatalf("%s lists %s", site.Name, list)
			}
		}
	}
}
