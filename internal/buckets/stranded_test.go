package buckets_test

import (
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/s3/bucket"
	"github.com/meshvault/meshvault/internal/s3/s3err"
	"github.com/meshvault/meshvault/test/virtual"
)

func TestOnlyTheWritesOfANodeThatIsCutOffAreRefusedAndSoon(t *testing.T) {
	for _, victim := range []string{"leader", "follower"} {
		virtual.Run(t, victim, func(t *testing.T) {
			s, _ := start(t, 1, bucket.Settings{})
			s.awaitFormat()
			cut := s.Lead()
			if victim == "follower" {
				cut = s.Follower()
			}
			began := time.Now()
			var all sync.WaitGroup
			for w := range 24 {
				n := s.Parts(s.Nodes[w%len(s.Nodes)])
				all.Go(func() {
					for i := 0; time.Since(began) < 6*time.Second; i++ {
						asked := time.Now()
						err := s.arrivePut(n, fmt.Sprint(w, "/", i), "text").finish()
						refusal, _ := errors.AsType[*s3err.Error](err)
						if took := time.Since(asked); took > 3*time.Second || err != nil && (n.Index != cut.Index || refusal == nil || refusal.Status != 503) {
							t.Errorf("after %v at node %d, with node %d cut off: %v", took, n.Index, cut.Index, err)
						}
						time.Sleep(time.Duration(100+w) * time.Millisecond)
					}
				})
			}
			time.Sleep(time.Second)
			s.Cut(cut.Index)
			for range 30 {
				for _, n := range s.Nodes {
					if inviting := n.Group.Inviting(); time.Since(began) > 2500*time.Millisecond && n.Index == cut.Index && inviting || n.Index != cut.Index && !inviting {
						t.Errorf("after %v, node %d invites clients: %t", time.Since(began), n.Index, inviting)
					}
				}
				time.Sleep(100 * time.Millisecond)
			}
			all.Wait()
		})
	}
}
