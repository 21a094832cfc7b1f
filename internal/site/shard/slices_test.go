package shard

import (
	"errors"
	"maps"
	"math/rand/v2"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// repairWith stores a shard of three slices as repair does. It calls fault before the volume is opened for the second.
func (n *node) repairWith(fault func(volume string) error) error {
	opened := 0
	n.setFault(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpOpen && strings.HasPrefix(op.Path, "/disks/") && strings.HasSuffix(op.Path, volumeSuffix) {
			if opened++; opened == 2 {
				return fault(op.Path)
			}
		}
		return nil
	})
	defer n.setFault(nil)
	name, data := n.newShard(2 * upkeepSlice)
	err := n.Put(name, labelOf(data), data, Handling{Background: true, Gather: true})
	if err == nil {
		n.held[name] = data
	}
	return err
}

// inNewAndUsedVolumes runs a test on repair's first write to a volume, and on a later one.
// It then checks that the volumes go with their shards.
func inNewAndUsedVolumes(t *testing.T, test func(*testing.T, *node)) {
	for earlier := range 2 {
		onOneSpindle(t, func(t *testing.T, n *node, d *disk) {
			for range earlier {
				name, data := n.newShard(1000)
				check(t, n.Put(name, labelOf(data), data, Handling{Background: true, Gather: true}))
				n.held[name] = data
			}
			test(t, n)
			time.Sleep(failingFor)
			check(t, n.repairWith(func(string) error { return nil }))
			n.cutPower()
			n.expectAll()
			for name := range n.listed() {
				n.drop(name)
			}
			check(t, n.Reclaim(t.Context(), true))
			expect(t, "volumes left", len(must(n.config.FS.List(d.dir))(t)), 0)
		})
	}
}

func TestAKillOrAPowerCutBetweenSlicesLeavesNoShardThatPassesForGood(t *testing.T) {
	for _, kept := range []int{0, 50, 100} {
		inNewAndUsedVolumes(t, func(t *testing.T, n *node) {
			var left vfs.FS
			before := maps.Clone(n.held)
			check(t, n.repairWith(func(string) error {
				left = n.config.FS.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: kept, RNG: rand.New(rand.NewPCG(1, 1))})
				return nil
			}))
			n.held = before
			n.restartOn(left)
			for name, size := range n.listed() {
				expect(t, "good", must(n.Verify(t.Context(), []Held{{name, size}}, false))(t)[0], n.held[name] != nil)
			}
		})
	}
}

func TestADiskThatFillsOrFailsBetweenSlicesRefusesTheShard(t *testing.T) {
	for _, fault := range []error{syscall.ENOSPC, syscall.EIO} {
		inNewAndUsedVolumes(t, func(t *testing.T, n *node) {
			expect(t, "refused", errors.Is(n.repairWith(func(string) error { return fault }), ErrFull), true)
		})
	}
}

func TestANewVolumeThatGoesBetweenSlicesIsWrittenAgain(t *testing.T) {
	onOneSpindle(t, func(t *testing.T, n *node, _ *disk) {
		removed := false
		n.setFault(func(op errorfs.Op) error {
			if op.Kind != errorfs.OpFileWriteAt || removed {
				return nil
			}
			removed = true
			return n.config.FS.Remove(op.Path)
		})
		var puts sync.WaitGroup
		n.repair(&puts, 2*upkeepSlice)
		puts.Wait()
		expect(t, "removed", removed, true)
	})
}
