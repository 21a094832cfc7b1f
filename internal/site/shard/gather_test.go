package shard

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// repair starts to store a shard as repair does.
func (n *node) repair(puts *sync.WaitGroup, size int) {
	name, data := n.newShard(size)
	n.held[name] = data
	puts.Go(func() {
		if err := n.Put(name, labelOf(data), data, Handling{Background: true, Gather: true}); err != nil {
			n.t.Errorf("put: %v", err)
		}
	})
}

// onOneSpindle runs a test in virtual time, and then checks that a power cut loses none of its shards.
func onOneSpindle(t *testing.T, test func(*testing.T, *node, *disk)) {
	synctest.Test(t, func(t *testing.T) {
		n := start(t, vfs.NewCrashableMem(), "/disks/a")
		test(t, n, n.disks.at("/disks/a"))
		n.setFault(nil)
		n.cutPower()
		n.expectAll()
		time.Sleep(busyFor) // The workers end.
	})
}

func TestRepairedShardsShareASyncWhileTheSpindleHasOtherWork(t *testing.T) {
	onOneSpindle(t, func(t *testing.T, n *node, d *disk) {
		var puts sync.WaitGroup
		began := time.Now()
		for range 2 {
			n.repair(&puts, 1000)
			puts.Wait()
		}
		expect(t, "an idle disk writes at once", time.Since(began) < GatherFor/10, true)

		n.did(errorfs.OpFileWriteAt)
		puts.Go(func() { _ = d.inUpkeepTurn(func() error { time.Sleep(2 * GatherFor); return nil }) })
		for range 8 {
			time.Sleep(GatherFor / 10)
			n.repair(&puts, 100_000)
		}
		synctest.Wait()
		expect(t, "the backlog counts them", n.Backlog() > 8*100_000*time.Second/spindleRate, true)
		time.Sleep(GatherFor / 2)
		expect(t, "writes", n.did(errorfs.OpFileWriteAt), 1)
		puts.Wait()
		expect(t, "the backlog", n.Backlog(), 0)
	})
}

func TestRepairWritesInSlicesAndKeepsNoBackupWaiting(t *testing.T) {
	onOneSpindle(t, func(t *testing.T, n *node, d *disk) {
		d.queue.noteServed(time.Now())
		d.queue.freeAt, d.queue.upkeepAt = time.Now().Add(longestRest), time.Now().Add(longestRest)
		var puts sync.WaitGroup
		n.repair(&puts, 2*upkeepSlice)
		synctest.Wait()
		began := time.Now()
		n.put(1000)
		n.moveWith(&mover{s: n.Store, destaging: new(destaging)})
		expect(t, "bytes that wait for a disk", n.flash.disk.live.Load(), 0)
		expect(t, "the backup's wait", time.Since(began), 0)
		expect(t, "the backup's writes", n.did(errorfs.OpFileWriteAt), 1)
		puts.Wait()
		expect(t, "repair's writes", n.did(errorfs.OpFileWriteAt), 3)
	})
}

func TestUpkeepGoesOnAtOnceAfterAWriteButNotAfterARead(t *testing.T) {
	onOneSpindle(t, func(t *testing.T, _ *node, d *disk) {
		for _, writes := range []bool{true, false} {
			check(t, d.queue.do(t.Context(), &request{writes: writes, work: func() error { time.Sleep(longestRest / 10); return nil }}))
			synctest.Wait()
			began := time.Now()
			d.queue.upkeepAt = began.Add(longestRest)
			check(t, d.inUpkeepTurn(func() error { return nil }))
			expect(t, "going on at once", time.Since(began) == 0, writes)
		}
	})
}
