package replicate_test

import (
	"slices"
	"testing"

	"meshvault/internal/format/block"
	"meshvault/internal/format/chunk"
	"meshvault/internal/format/record"
	"meshvault/internal/mesh/replicate"
	"meshvault/internal/site/consensus/consensustest"
	"meshvault/internal/site/store/storetest"
)

// Otherwise a node that serves a backlog would drop, and stop making, the bodies of tonight's offers.
func TestABodyThatWasEncodedOnRequestDoesNotWaitToBeRead(t *testing.T) {
	m, sites := start(t, 2)
	a, b := sites[0], sites[1]
	m.Cut(a.Site, b.Site)
	missed := a.Save(ofHost("h", noise(1, 64)))
	m.Heal()
	arrives(b, missed)
	for i, n := range a.Nodes {
		if unread := a.Parts(n).Replicator.Unread(); unread > 0 {
			t.Errorf("node %d keeps %d bytes for a site that has them", i, unread)
		}
	}
}

// An upload returns only when its offers have been encoded.
func TestAnOfferDoesNotQueueBehindTheBacklogsDeltas(t *testing.T) {
	m, sites := start(t, 2)
	a, b := sites[0], sites[1]
	file := noise(1, 8)
	arrives(b, a.Save(ofHost("h", file)))
	m.Cut(a.Site, b.Site)
	missed := a.Save(ofHost("h", edited(file)))
	defer arrives(b, missed)
	for _, n := range a.Nodes {
		defer a.Parts(n).Replicator.OccupyOldEncoders()()
	}
	m.Heal()
	var busy *replicate.Replicator
	a.Eventually("the backlog to queue for its own encoders", func() bool {
		return slices.ContainsFunc(a.Nodes, func(n *consensustest.Node) bool {
			busy = a.Parts(n).Replicator
			return busy.OldEncodersAwaited()
		})
	})
	old := storetest.Chunks(1, 1, chunkSize)[0]
	tonight := chunk.New(slices.Concat(old.Data, []byte("more")))
	busy.Offer(t.Context(), record.NewKey(), block.Build([]chunk.Chunk{tonight}), map[chunk.Name][]chunk.Name{tonight.Name: {old.Name}})
}
