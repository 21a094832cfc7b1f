package node

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/meshvault/meshvault/internal/config"
)

// Until the note tells of data and of a peer, a site that is destroyed would form when it must not, or refuse when it must.
func TestTheFirstDataAndTheFirstPeerAreNotedAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		changed := make(chan struct{})
		close(changed)
		for _, noted := range []config.LastRun{{Alone: true}, {Alone: true, Stored: true}, {}} {
			began := time.Now()
			if !new(node).awaitNews(t.Context(), noted, changed) || time.Since(began) > 0 {
				t.Errorf("with the note %+v, a change is looked at after %v", noted, time.Since(began))
			}
		}
	})
}
