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
		if !step.overrun { // Shards have taken what has gone.
			n.disks.all()[0].live.Add(int64(fs.left) - int64(step.left))
		}
		if fs.left = step.left; n.Space().Overrun != step.overrun {
			t.Errorf("step %d: the space is %+v", i, n.Space())
		}
	}
	if fs.total, fs.left = 200<<10, 64<<10; !n.Space().Overrun {
		t.Errorf("once others have filled its pool, the space is %+v", n.Space())
	}
}

func TestADiskIsOverrunIfOtherFilesHaveTakenItsRoomAndLeftItsReserve(t *testing.T) {
	const total, reserve = 100 << 30, 1 << 30
	type step struct {
		left, shards int64
		overrun      bool
	}
	for name, steps := range map[string][]step{
		"other files":                {{total / 2, total / 2, false}, {reserve * 3 / 4, total / 2, true}, {total / 2, total / 2, false}, {reserve, total - reserve, false}},
		"shards, beside other files": {{total / 20, 0, false}, {reserve, total/20 - reserve, false}},
		"shards that are collected":  {{total / 2, 0, false}, {reserve, total/2 - reserve, false}, {reserve, 0, false}},
		"other files before a start": {{reserve * 3 / 4, total / 10, true}},
		"shards before a start":      {{reserve * 3 / 4, total / 2, false}},
	} {
		fs := &measured{FS: vfs.NewMem(), total: total, left: uint64(steps[0].left)}
		n := start(t, fs)
		for i, step := range steps {
			n.disks.all()[0].live.Store(step.shards)
			if fs.left = uint64(step.left); n.Space().Overrun != step.overrun {
				t.Errorf("%s, step %d: the space is %+v", name, i, n.Space())
			}
		}
	}
}

func TestARestartRemembersWhatFilledADisk(t *testing.T) {
	const total, left = 100 << 30, 3 << 28
	for name, c := range map[string]struct {
		leftBefore, shardsBefore, shards int64
		overrun                          bool
	}{
		"other files":                {total / 2, total / 2, total / 2, true},
		"shards, beside other files": {total / 20, 0, total/20 - left, false},
	} {
		fs := &measured{FS: vfs.NewMem(), total: total, left: uint64(c.leftBefore)}
		n := start(t, fs)
		overrun := func(shards int64) bool {
			n.disks.all()[0].live.Store(shards)
			return n.Space().Overrun
		}
		overrun(c.shardsBefore)
		fs.left = left
		before := overrun(c.shards)
		n.restartOn(fs)
		if after := overrun(c.shards); before != c.overrun || after != c.overrun {
			t.Errorf("%s: overrun is %v, and %v after a restart", name, before, after)
		}
	}
}
