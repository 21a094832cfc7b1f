package usage_test

import (
	"testing"

	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/test/virtual"
)

// The catalog answers the commit at the first site with the other site's snapshot, which has paid for none of the uploads.
func TestUploadsCountWhenAnotherSiteHasSavedABackupUnderTheirKey(t *testing.T) {
	for name, size := range map[string]uint64{"told": 2 * mib, "too small to tell": 300_000} {
		virtual.Run(t, name, func(t *testing.T) {
			_, sites := underQuota(t, meshtest.Options{Sites: 2})
			here, there, saved := sites[0], sites[1], uint64(0)
			for saved <= 5*mib {
				large, tiny, again := begin(t, here), begin(t, there), begin(t, here)
				if err := large.upload(size, size); rpc.CodeOf(err) == rpc.Conflict {
					break
				}
				tiny.Key = large.Key
				tiny.save(10)
				here.Eventually("the tiny snapshot", func() bool { e, _ := here.Lookup(tiny.saved); return e.Listed() })
				if err := large.commit(); err != nil || large.saved != tiny.saved {
					t.Fatalf("the commit was not taken for a failover: %v", err)
				}
				meshtest.Must(t, again.upload(size, 0))
				meshtest.Must(t, again.commit())
				saved += size
			}
			if u := usageAt(here); saved != 5*mib/size*size || u.AddedBytes/size != saved/size {
				t.Errorf("under a quota of 5 MiB it has saved %d bytes, and its usage is %+v", saved, u)
			}
		})
	}
}
