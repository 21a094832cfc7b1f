package mount

import (
	"context"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/meshvault/meshvault/internal/format/chunk"
	mt "github.com/meshvault/meshvault/internal/format/manifest/manifesttest"
	"github.com/meshvault/meshvault/internal/format/record"
)

// askedSite counts the requests that a site would see.
type askedSite struct {
	chunk.Map
	requests atomic.Int64
}

func (s *askedSite) Get(ctx context.Context, names []chunk.Name) ([][]byte, error) {
	s.requests.Add(1)
	return s.Map.Get(ctx, names)
}

func TestTheSiteHearsOfASnapshotThatTheCacheCouldServe(t *testing.T) {
	site := &askedSite{Map: chunk.Map{}}
	root := mt.Tree{"/salaries": mt.File("secret")}.Build(site.Map)
	snapshots := []record.Snapshot{{Host: "hr-1", Root: root}, {Host: "hr-2", Root: root}}
	dir := serve(t, newInodeEvictor(keptNodes), site, snapshots...)
	for _, s := range snapshots {
		before := site.requests.Load()
		got, err := os.ReadFile(filepath.Join(dir, "ids", s.ID().Short(), "salaries"))
		if err != nil || string(got) != "secret" || site.requests.Load() == before {
			t.Errorf("%s: read %q with %d requests: %v", s.Host, got, site.requests.Load()-before, err)
		}
	}
}
