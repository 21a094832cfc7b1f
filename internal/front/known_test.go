package front_test

import (
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/test/openbug"
	"github.com/meshvault/meshvault/test/virtual"
)

// The site must say so whenever it lists such a backup.
func TestKnownBugASiteWhoseDisksRefuseListsABackupThatItHasNotConfirmed(t *testing.T) {
	for name, refuse := range map[string]bool{"the disks refuse": true, "they work": false} {
		virtual.Run(t, name, func(t *testing.T) {
			s, h := start(t)
			time.Sleep(10 * time.Second) // The nodes read their folders.
			s.AddDisks(meshtest.RoomyDisk)
			time.Sleep(10 * time.Second)
			req := h.prepare("content", 1)
			if refuse {
				s.Intercept(meshtest.Refuse("/store/state/save"))
			}
			_, refusal := client.Call(t.Context(), h.Site, api.Commit, req)
			listed := 0
			for _, err := range h.Snapshots(t.Context(), api.SnapshotsRequest{}) {
				meshtest.Must(t, err)
				listed++
			}
			shown := refusal != nil && listed > 0
			if h.ListedUnsettled() != shown {
				t.Errorf("the commit gave %v, and the list of %d is unsettled: %v", refusal, listed, h.ListedUnsettled())
			}
			openbug.Report(t, refuse, shown, "the commit gave %v, and the site lists %d", refusal, listed)
		})
	}
}
