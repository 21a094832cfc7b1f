package mount

import (
	"fmt"
	"strings"
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/record"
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

func TestARootOfUnknownModeCountsAsPrivate(t *testing.T) {
	for _, c := range []struct {
		source string
		began  uint64
		want   bool
	}{{"/", 0, true}, {"/ann", 0, false}, {"/", 1, false}} {
		if got := mayBePrivate(&record.Snapshot{Paths: record.Abridge([]string{c.source}), Began: c.began}); got != c.want {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}

func TestAReaderDiesOfAFatalSignalThatItDoesNotHandle(t *testing.T) {
	const quit, kill, child = 1 << 2, 1 << 8, 1 << 16
	for sets, want := range map[[5]uint64]bool{
		{kill}: true, {quit}: true, {0, quit}: true, {}: false, {0, child}: false,
		{0, quit, quit}: false, {0, quit, 0, quit}: false, {0, quit, 0, 0, quit}: false,
	} {
		status := "SigQ:\t1/63432\n"
		for i, name := range strings.Fields("SigPnd ShdPnd SigBlk SigIgn SigCgt") {
			status += fmt.Sprintf("%s:\t%016x\n", name, sets[i])
		}
		if hasFatalSignal(status) != want {
			t.Errorf("dying is not %v with\n%s", want, status)
		}
	}
}

func TestACarriedFolderIsNamedOnceWhenItsFilesAreRead(t *testing.T) {
	var warnings []error
	in := &tree{fsys: &filesystem{Config: Config{Warn: func(err error) { warnings = append(warnings, err) }}}}
	top := &node{tree: in, entry: &manifest.Entry{}}
	old := &node{tree: in, up: top, entry: &manifest.Entry{Carried: &manifest.Carry{Why: "denied"}}}
	for _, folder := range []*node{top, old, old} {
		(&node{tree: in, up: folder, entry: &manifest.Entry{}}).warnIfCarried()
	}
	if len(warnings) != 1 || !strings.Contains(warnings[0].Error(), "denied") {
		t.Errorf("the warnings are %v", warnings)
	}
}

func TestATornFileIsNamedWhenItIsRead(t *testing.T) {
	for _, torn := range []bool{false, true} {
		warned := false
		in := &tree{fsys: &filesystem{Config: Config{Warn: func(error) { warned = true }}}}
		if (&node{tree: in, entry: &manifest.Entry{Changed: torn}}).warnIfTorn(); warned != torn {
			t.Errorf("torn is %v, and warned is %v", torn, warned)
		}
	}
}
