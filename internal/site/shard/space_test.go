package shard

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// measured is a file system that says how large it is, and how much of it is left.
type measured struct {
	vfs.FS
	total, left uint64
}

func (m *measured) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: m.total, AvailBytes: m.left}, nil
}

func TestADiskThatSomethingElseFilledIsOverrunUntilItHasRoomAgain(t *testing.T) {
	const reserve = 1 << 30
	fs := &measured{FS: vfs.NewMem(), total: 100 << 30, left: 50 << 30}
	n := start(t, fs)
	for i, step := range []struct {
		left    uint64
		overrun bool
	}{
		{reserve, false}, {reserve/2 - 1<<20, false}, // as backups and repair leave it
		{64 << 10, true}, {reserve * 3 / 4, true}, {reserve + 1<<20, true}, // A collection frees a little.
		{2 * reserve, false}, {reserve, false},
	} {
		if fs.left = step.left; n.Space().Overrun != step.overrun {
			t.Errorf("step %d: the space is %+v", i, n.Space())
		}
	}
	if fs.total, fs.left = 200<<10, 64<<10; !n.Space().Overrun {
		t.Errorf("once others have filled its pool, the space is %+v", n.Space())
	}
}
