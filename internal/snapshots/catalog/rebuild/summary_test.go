package rebuild_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/catalogtest"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/rebuild"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/settings"
)

func TestRevocationsComeFirstAndOutliveTheirSite(t *testing.T) {
	a, b, c := catalogtest.Found(t)
	old := c.Disk.Clone()
	for i := range 1000 {
		c.Set("access/1/credentials", fmt.Sprint(i), "a credential")
	}
	c.Set(settings.RevocationTopics, "stolen", "yes")
	a.StartOn(kv.NewMemory())
	first := rebuild.Summarize(c.Mesh, c.Disk, rebuild.Inquire(a.Mesh, a.Disk))
	rebuild.Learn(a.Log, a.Disk, first)
	if _, revoked := settings.Get(a.Disk, settings.RevocationTopics, "stolen"); !revoked || len(first.Next) == 0 {
		t.Fatalf("the first of several pages lacks the revocation")
	}

	c.StartOn(old) // The only site with those records loses them.
	catalogtest.Talk(a, b, c)
	for _, at := range []*catalogtest.Site{a, b, c} {
		_, revoked := settings.Get(at.Disk, settings.RevocationTopics, "stolen")
		if others := slices.Collect(settings.All(at.Disk, "access/1/credentials")); !revoked || len(others) > 0 {
			t.Errorf("at %s the revocation is %v, beside %d settings without a record", at.Site, revoked, len(others))
		}
	}
}
