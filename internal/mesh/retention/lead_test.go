package retention

import (
	"crypto/ed25519"
	"fmt"
	"slices"
	"testing"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/follow/followtest"
	"github.com/meshvault/meshvault/internal/site/pin"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/members"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/settings"
)

func TestTheLeaderJudgesWhatHasChangedAndTheRestInRotation(t *testing.T) {
	const hosts = 4*rotation + 1
	c, state := catalog.New(members.Mesh{Site: "a"}, ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), pin.Holds), followtest.New()
	c.Log.Open(state, [16]byte{1})
	backUp := func(host string) {
		if _, err := c.Listings.Commit(state, record.Snapshot{Host: host, Dataset: "default", Key: record.NewKey()}); err != nil {
			t.Fatal(err)
		}
	}
	var p progress
	turn := func() []catalog.DatasetName { return slices.Collect(p.advance(c, state)(state, catalog.DatasetName{})) }
	for i := range hosts {
		backUp(fmt.Sprint("host-", i))
	}
	if first := turn(); len(first) != hosts || p.advance(c, state) != nil {
		t.Fatalf("a new leader judges %d datasets, or goes on although nothing has changed", len(first))
	}

	judged, busy := map[catalog.DatasetName]bool{}, catalog.DatasetName{Host: "host-9", Dataset: "default"}
	for range hosts/rotation + 1 {
		backUp(busy.Host)
		names := turn()
		if len(names) > rotation+1 || !slices.Contains(names, busy) {
			t.Fatalf("after one backup it judges %v", names)
		}
		for _, name := range names {
			judged[name] = true
		}
	}
	if len(judged) != hosts {
		t.Errorf("the rotation has reached %d of %d datasets", len(judged), hosts)
	}

	if err := settings.Set(c.Log, state, policyTopic, "all", []byte("{}")); err != nil {
		t.Fatal(err)
	}
	if names := turn(); len(names) != hosts {
		t.Errorf("after a new policy it judges %d datasets", len(names))
	}
}
