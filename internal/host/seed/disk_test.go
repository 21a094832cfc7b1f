package seed

import (
	"bytes"
	"os"
	"path/filepath"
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

func TestDisksWhoseLabelsDoNotCountThemAreNeverACompleteSet(t *testing.T) {
	dirs := []string{t.TempDir(), t.TempDir()}
	for i, dir := range dirs {
		earlier := `{"format":1,"seed":"QKBBGUY2IF7OSRZBXKYUH7ZDYX","from":"s0","for":"s1","key_check":"f298","volumes":[5]}`
		if err := os.WriteFile(filepath.Join(dir, labelFile), []byte(earlier), 0o600); err != nil {
			t.Fatal(err)
		}
		if sets := setsOf(dirs[:i+1]); len(sets) != 1 || sets[0].Complete() {
			t.Errorf("%d disks give %+v", i+1, sets)
		}
	}
}
