package seed

import (
	"bytes"
	"slices"
	"testing"

	"github.com/meshvault/meshvault/internal/format/pack"
)

func FuzzPiecesAreFoundAfterAnyDamage(f *testing.F) {
	f.Add([]byte("noise"), []byte("a pack"))
	f.Add([]byte(magic), []byte{})
	f.Fuzz(func(t *testing.T, damage, body []byte) {
		disk := bytes.NewBuffer(slices.Clone(damage))
		want := piece{id: pack.ID{1, 2}, offset: 7, bytes: body}
		if err := want.writeTo(disk); err != nil {
			t.Fatal(err)
		}
		size, found := disk.Len(), false
		for p, err := range pieces(disk) {
			size -= headerSize + len(p.bytes)
			if err != nil || size < 0 {
				t.Fatalf("read %d bytes too many: %v", -size, err)
			}
			found = p.id == want.id && p.offset == want.offset && bytes.Equal(p.bytes, body)
		}
		if !found && !bytes.Contains(damage, []byte(magic[:1])) {
			t.Error("the piece after the damage was not found")
		}
	})
}
