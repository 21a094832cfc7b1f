package keeper

import (
	"context"
	"slices"
	"testing"

	"github.com/meshvault/meshvault/internal/site/consensus/consensustest"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/shard"
	"github.com/meshvault/meshvault/test/virtual"
)

func TestTheTablesPartsHoldEachRowOnce(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		group := consensustest.Start(t, consensustest.Options{Nodes: 1, Commands: packtable.Commands()}).Nodes[0].Group
		k, self := &Keeper{Config: Config{Group: group}}, group.Self().ID
		for rows := 1; rows <= 3*tableParts; rows++ {
			p := &packtable.Pack{Size: 8000, Trailer: 7000, Chunks: 1}
			p.ID[0] = byte(rows)
			for i := range uint64(3) {
				p.Shards = append(p.Shards, packtable.Shard{Node: self + i, Stamp: 1})
			}
			if _, err := packtable.Add.Propose(t.Context(), group, p); err != nil {
				t.Fatal(err)
			}
			named, err := k.digest(t.Context(), self)
			found := len(slices.Concat(named.buckets[:]...))
			if err != nil || found != rows || !slices.Contains(named.buckets[shard.BucketOf(p.ID)], named.of(p.Name(0), p.Code().ShardSize())) {
				t.Fatalf("%d rows gave %d digests, or none for the last: %v", rows, found, err)
			}
		}
		ended, cancel := context.WithCancel(t.Context())
		cancel()
		if _, err := k.digest(ended, self); err == nil {
			t.Error("a pass that was cut short counts as whole")
		}
	})
}
