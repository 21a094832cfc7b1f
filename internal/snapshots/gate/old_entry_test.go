package gate

import (
	"crypto/ed25519"
	"encoding/hex"
	"os"
	"strings"
	"testing"

	"github.com/fxamacker/cbor/v2"

	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/pin"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/members"
)

// A node that was behind at the upgrade must sign what the others did, or its site's log forks.
func TestACommitThatAnEarlierReleaseLoggedGetsTheSameID(t *testing.T) {
	samples, err := os.ReadFile("../../format/record/testdata/old-snapshots.txt")
	if err != nil {
		t.Fatal(err)
	}
	for _, line := range strings.Split(strings.TrimSpace(string(samples)), "\n")[1:] {
		f := strings.Fields(line)
		draft, _ := hex.DecodeString(f[3])
		tx, c := kv.NewMemory(), catalog.New(members.Mesh{Site: "hamburg"}, ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), pin.Holds)
		c.Log.Open(tx, [16]byte{1})
		c.Listings.Follow(tx, 6)
		entry := kv.Decode[commitment](kv.Encode(map[string]cbor.RawMessage{"Snapshot": draft}))
		if id, err := (Rules{c}).commit().Apply(tx, 1, &entry); err != nil || id.String() != f[4] {
			t.Errorf("%s: ID %v, %v", f[0], id, err)
		}
	}
}
