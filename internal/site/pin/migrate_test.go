package pin

import (
	"testing"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
)

// Release 0.3 stored Pin.Nodes, and only its nodes' memory had the packs on which such a backup relied.
// So the pin must open as one that is not Accounted, which keeps every pack.
func TestAPinOfRelease03KeepsEveryPack(t *testing.T) {
	state := kv.NewMemory()
	want := Pin{Key: record.Key{1}, Snapshot: record.ID{2}, Since: 10, Renewed: 20}
	kv.Store(state, []byte("pin"), map[string]any{"Key": want.Key, "Snapshot": want.Snapshot, "Since": 10, "Renewed": 20, "Nodes": 3})
	if got, _ := kv.Load[Pin](state, []byte("pin")); got != want {
		t.Errorf("it opens as %+v", got)
	}
}
