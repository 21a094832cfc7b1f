package detect

import (
	"context"
	"crypto/ed25519"
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/consensus/consensustest"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/pin"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/formats"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/members"
	"github.com/meshvault/meshvault/internal/version"
	"github.com/meshvault/meshvault/test/virtual"
)

func TestAStallOfOneReviewDoesNotPutOffTheNext(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		cat := catalog.New(members.Mesh{Site: "site"}, ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), pin.Holds)
		upgrade := consensus.Change("test.upgrade", func(tx kv.Tx, _ *struct{}) error {
			return formats.Use(cat.Log, tx, version.Latest)
		})
		// It adds two snapshots to a dataset, and a verdict on the second from a site that lacked the first.
		add := consensus.Command[[2]record.Snapshot, record.ID]{
			Kind: "test.add",
			Apply: func(tx kv.Tx, _ consensus.Position, two *[2]record.Snapshot) (*record.ID, error) {
				first, err := cat.Listings.Commit(tx, two[0])
				if err != nil {
					return nil, err
				}
				two[1].Parents = []record.ID{first}
				second, err := cat.Listings.Commit(tx, two[1])
				unread := record.Verdict{Judged: true, Compared: []record.ID{first}, Keeps: []record.Kept{{ID: first, Unread: true}}}
				cat.Listings.Judge(tx, record.Judgement{ID: first, Verdict: record.Verdict{Judged: true}}, record.Judgement{ID: second, Verdict: unread})
				return &second, err
			},
		}
		var stall atomic.Bool
		s := consensustest.Start(t, consensustest.Options{
			Nodes: 1, Commands: []consensus.AnyCommand{upgrade, add, Command(cat)},
			OnColdStart: func(tx kv.Tx, _ consensus.Position, nonce [16]byte) { cat.Log.Open(tx, nonce) },
			WrapFS: func(_ int, fs vfs.FS) vfs.FS {
				return errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
					if (op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData) && stall.Swap(false) {
						time.Sleep(4 * time.Second)
					}
					return nil
				}))
			},
		})
		leader := s.Leader()
		s.Eventually("the latest format is on", func() bool { return leader.Group.RaiseFormat(t.Context(), version.Latest) == nil })
		if _, err := upgrade.Propose(t.Context(), leader.Group, &struct{}{}); err != nil {
			t.Fatal(err)
		}
		d := New(Config{Group: leader.Group, Catalog: cat, Log: slog.New(slog.DiscardHandler)})
		leader.Go(func(ctx context.Context) { leader.Group.WhileLeader(ctx, d.review) })

		for i, dataset := range []string{"stalled", "next"} {
			var two [2]record.Snapshot
			for n := range two {
				two[n] = record.Snapshot{Host: "web", Dataset: dataset, Time: time.Now(), Key: record.NewKey()}
			}
			id, err := add.Propose(t.Context(), leader.Group, &two)
			if err != nil {
				t.Fatal(err)
			}
			stall.Store(i == 0)
			time.Sleep(15 * time.Second)
			if stall.Load() {
				t.Fatal("the disk did not stall")
			}
			leader.Group.Look(func(r kv.Reader) {
				if e, _ := cat.Snapshots.Lookup(r, *id); e.Verdict.Round == 0 {
					t.Errorf("the verdict in dataset %q has not been reopened: %+v", dataset, e.Verdict)
				}
			})
		}
	})
}
