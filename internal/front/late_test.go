package front_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/host/latest"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/version"
	"github.com/meshvault/meshvault/test/virtual"
)

// pausing starts two sites. The first commit stops just before its last step until wake is called, and its node never hears the host hang up.
func pausing(t *testing.T) (hosts [2]host, sites []*meshtest.Site, paused <-chan struct{}, wake func()) {
	reached, woken := make(chan struct{}), make(chan struct{})
	var taken atomic.Bool
	m, sites := meshtest.Start(t, meshtest.Options{Sites: 2, Setup: func(s *meshtest.Site, n *meshtest.Node) {
		serve(s, n, unmetered{}, func(context.Context, string) error {
			if taken.CompareAndSwap(false, true) {
				close(reached)
				<-woken
			}
			return nil
		})
	}})
	for i, s := range sites {
		s.Eventually("the latest format", func() bool { return s.Follower().Group.Format() == version.Latest })
		hosts[i] = hostAt(t, m, s)
	}
	return hosts, sites, reached, func() { close(woken) }
}

func TestALateCommitBecomesLatestOnlyIfItsHostStillWaits(t *testing.T) {
	for name, c := range map[string]struct {
		laterAt         int
		waits, sawBegin bool
	}{
		"the host has given up":              {0, false, true},
		"it has moved on to another site":    {1, false, true},
		"it has given up, and named nothing": {0, false, false},
		"it still waits":                     {0, true, true},
	} {
		virtual.Run(t, name, func(t *testing.T) {
			hosts, sites, paused, wake := pausing(t)
			h, first := hosts[0], hosts[0].prepare("first", 1)
			if !c.sawBegin {
				first.Seen = 0
			}
			ctx, giveUp := context.WithCancel(t.Context())
			defer giveUp()
			var resp *api.CommitResponse
			var committing sync.WaitGroup
			committing.Go(func() { resp, _ = client.Call(ctx, h.Site, api.Commit, first) }) // latest shows what came of it.
			<-paused
			want := hosts[c.laterAt].backup("later", 1).ID
			sites[0].Eventually("the later backup", func() bool { e, _ := sites[0].Lookup(want); return e.Listed() })
			if !c.waits {
				giveUp() // The connection stays open for a moment, so the node takes the host to be there.
				committing.Wait()
			}
			wake()
			if committing.Wait(); c.waits {
				want = resp.Snapshot.ID
			}
			time.Sleep(time.Minute)
			found, _, err := latest.Find(t.Context(), []*client.Site{h.Site}, latest.NoOthers, api.LatestRequest{}, false, t.Logf)
			if meshtest.Must(t, err); found.ID != want {
				t.Errorf("the latest is %s, and the backup that was confirmed last is %s", found.ID.Short(), want.Short())
			}
		})
	}
}

func TestSimultaneousCommitsOfOneDatasetAreAllSaved(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s, h := start(t)
		s.Eventually("the latest format", func() bool { return s.Follower().Group.Format() == version.Latest })
		requests := make([]*api.CommitRequest, 40)
		for i := range requests {
			requests[i] = h.prepare(fmt.Sprint("content ", i), 1)
		}
		var commits sync.WaitGroup
		for _, req := range requests {
			commits.Go(func() {
				if _, err := client.Call(t.Context(), h.Site, api.Commit, req); err != nil {
					t.Error(err)
				}
			})
		}
		if commits.Wait(); len(h.listed()) != len(requests) {
			t.Errorf("%d of %d are listed", len(h.listed()), len(requests))
		}
	})
}

// BenchmarkCommitsOfOneDataset times backups of one small file, of which several run at once.
func BenchmarkCommitsOfOneDataset(b *testing.B) {
	for _, atOnce := range []int{1, 8, 64} {
		b.Run(fmt.Sprint(atOnce), func(b *testing.B) {
			m, sites := meshtest.Start(b, meshtest.Options{Sites: 1, Setup: func(s *meshtest.Site, n *meshtest.Node) { serve(s, n, unmetered{}, anyName) }})
			sites[0].Eventually("the latest format", func() bool { return sites[0].Follower().Group.Format() == version.Latest })
			h := hostAt(b, m, sites[0])
			for round := 0; b.Loop(); round++ {
				var backups sync.WaitGroup
				for i := range atOnce {
					backups.Go(func() { h.backup(fmt.Sprint(round, " ", i), 1) })
				}
				backups.Wait()
			}
		})
	}
}
