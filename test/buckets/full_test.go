//go:build linux

package buckets

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/meshvault/meshvault/internal/s3/s3test"
	"github.com/meshvault/meshvault/test/harness"
	"github.com/meshvault/meshvault/test/lab/mesh"
)

// limit restarts a site's nodes with that capacity.
func (w world) limit(t *testing.T, site *mesh.Site, capacity string) {
	t.Helper()
	harness.Kill(site.Nodes...)
	for _, node := range site.Nodes {
		file := filepath.Join(w.Kit, "nodes", node.Name, "node.toml")
		text, err := os.ReadFile(file)
		harness.Check(t, err)
		harness.Check(t, os.WriteFile(file, fmt.Appendf(nil, "capacity = %q\n%s", capacity, text), 0o600))
		harness.Check(t, node.Start())
	}
}

func TestTheSpaceOfABucketThatOutgrewASiteComesBack(t *testing.T) {
	t.Parallel()
	w := start(t, mesh.Config{Sites: 2, Trash: "168h"})
	w.limit(t, w.Sites[0], "200MB")
	w.limit(t, w.Sites[1], "150MB")
	harness.Check(t, w.WaitHealthy(t.Context()))
	at := w.atEachSite(t, "db")
	at[0].create("dumps")
	at[0].put("dumps", "keep", []byte("keep"))
	const size = 2 << 20
	var dumps []string
	for {
		name := fmt.Sprint("dump", len(dumps))
		err := at[0].tryPut("dumps", name, noise(name, size))
		if s3test.Code(err) == "QuotaExceeded" {
			break
		}
		harness.Check(t, err)
		dumps = append(dumps, name)
	}
	harness.Eventually(t, "the smaller site to be full", func() bool { return siteStatus(t, w.Sites[1]).Storage.RefusesCopies })
	for _, name := range dumps {
		at[0].remove("dumps", name)
	}

	for _, p := range pointsAt(t, w.Sites[0], "db", "dumps", "--make") {
		harness.Exits(t, 0, w.Sites[0], nil, "forget", p.ID.String())
	}
	for _, site := range w.Sites {
		harness.Eventually(t, "the point to be in the trash at "+site.Name, func() bool { return len(ask[[]any](t, site, "trash", "--host", "db", "--dataset", "dumps+points")) > 0 })
		harness.Exits(t, 0, site, nil, "trash", "empty", "--all", "--host", "db", "--kit", w.Kit)
	}
	for i, site := range w.Sites {
		harness.Eventually(t, "the space at "+site.Name, func() bool {
			harness.Run(t, site, nil, "gc")
			return siteStatus(t, site).Storage.Bytes < 4*size && slices.Equal(at[i].names("dumps"), []string{"keep"})
		})
	}
	at[0].put("dumps", "new", noise("new", size))
	at[1].await("dumps", "new", noise("new", size))
}

func TestClientsAreToldToRetryWhileDisksAreAway(t *testing.T) {
	t.Parallel()
	site := start(t, mesh.Config{Sites: 1, Disks: 1}).Sites[0]
	k := newKey(t, site, "db")
	k.at(t, site.Nodes[0]).create("logs")
	k.at(t, site.Nodes[0]).put("logs", "first", noise("first", 1<<20))
	pointsAt(t, site, "db", "logs", "--make")
	harness.Kill(site.Nodes...)
	for i, node := range site.Nodes {
		if i > 0 {
			harness.Check(t, os.Rename(node.Disks[0], node.Disks[0]+".away"))
		}
		harness.Check(t, node.Start())
	}
	c := k.at(t, site.Nodes[0], once)
	var err error
	harness.Eventually(t, "the site to know of its disks", func() bool {
		err = c.tryPut("logs", "second", noise("second", 1000))
		return err != nil && strings.Contains(err.Error(), "working disk")
	})
	for _, err := range []error{err, failure(c.tryGet("logs", "first"))} {
		if code := s3test.Code(err); err != nil && code != "ServiceUnavailable" && code != "SlowDown" {
			t.Error(err)
		}
	}
}
