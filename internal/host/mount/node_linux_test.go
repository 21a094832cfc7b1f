package mount

import (
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/meshvault/meshvault/internal/format/manifest"
)

func TestOtherUsersStayOutOfAFolderThatASymlinkLedTo(t *testing.T) {
	for shared, want := range map[bool]uint32{true: 0o700, false: 0o755} {
		n := &node{tree: &tree{fsys: &filesystem{Config: Config{AllowOther: shared}}}, entry: &manifest.Entry{Type: manifest.Dir, Mode: 0o755, Via: "ann/letters"}}
		var out fuse.AttrOut
		if errno := n.Getattr(t.Context(), nil, &out); errno != 0 || out.Mode&0o777 != want {
			t.Errorf("with other users let in: %v, its mode is %o (%v)", shared, out.Mode, errno)
		}
	}
}
