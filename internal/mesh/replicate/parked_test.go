package replicate_test

import (
	"bytes"
	"context"
	"testing"

	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/wait"
	"github.com/meshvault/meshvault/test/virtual"
)

func TestChunksThatArriveDuringTheCheckOfAParkedSnapshotAreNotMissed(t *testing.T) {
	virtual.Test(t, testChunksThatArriveDuringTheCheckOfAParkedSnapshotAreNotMissed)
}

func testChunksThatArriveDuringTheCheckOfAParkedSnapshotAreNotMissed(t *testing.T) {
	m, sites := start(t, 2)
	a, b := sites[0], sites[1]
	a.Intercept(meshtest.Refuse(planPath))
	early, late := a.Save(ofHost("early", noise(1, 1))), a.Save(ofHost("late", noise(2, 1)))
	hears(b, late, 1)
	m.Cut(a.Site, b.Site)
	b.Eventually("both to be parked", func() bool { return b.Lead().Replicator.Parked() == 2 })

	looked, release := make(chan struct{}, 1), make(chan struct{})
	b.Intercept(func(ctx context.Context, call rpc.Request, handle func() error) error {
		err := handle()
		if call.Path == settlePath && bytes.Contains(kv.Encode(call.Body), late.Root[:]) {
			wait.Wake(looked)
			select {
			case <-release:
			case <-ctx.Done():
			}
		}
		return err
	})
	b.Upload(ofHost("other", noise(3, 1)))
	<-looked
	b.Upload(late)
	arrives(b, b.Upload(early))
	close(release)
	arrives(b, late)
}
