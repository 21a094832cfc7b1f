package shard

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/meshvault/meshvault/internal/site/vfsutil"
)

// killDuring ends the store at one of the writes or syncs of work, or after it, and starts another.
// As after a kill, the file system keeps what was written and not synced. It reports whether work was cut short.
func (n *node) killDuring(operation int, work func() error) (early bool) {
	n.setFault(func(op errorfs.Op) error {
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && !strings.Contains(op.Path, mapDir) {
			if operation--; operation < 0 {
				return errors.New("the process is dead")
			}
		}
		return nil
	})
	_ = work()
	// The map has no log, so closing it forgets all since its last save, as a kill does.
	check(n.t, n.volumes.locations.close())
	n.setFault(nil)
	n.open()
	return operation < 0
}

func TestAShardOutlastsAKillAtAnyStepAndThenAPowerCut(t *testing.T) {
	for name, begin := range map[string]func(n *node) (killed, afterwards func() error){
		"a put that is sent again": func(n *node) (killed, afterwards func() error) {
			name, data := n.newShard(100_000)
			n.held[name] = data
			put := func() error { return n.Put(name, labelOf(data), data, Handling{Background: true}) }
			return put, put
		},
		"a move from flash": func(n *node) (killed, afterwards func() error) {
			n.put(100_000)
			return n.settle, func() error {
				// A file system's journal commits deletions by itself.
				return errors.Join(n.settle(), n.volumes.locations.save(context.Background()), vfsutil.SyncDir(n.config.FS, n.flash.disk.dir))
			}
		},
	} {
		for step, early := 0, true; early; step++ {
			t.Run(fmt.Sprint(name, " at step ", step), func(t *testing.T) {
				early = false
				n := start(t, vfs.NewCrashableMem(), "/disks/a")
				check(t, n.volumes.locations.save(context.Background()))
				killed, afterwards := begin(n)
				early = n.killDuring(step, killed)
				check(t, afterwards())
				n.cutPower()
				n.expectAll()
			})
		}
	}
}

func TestFoldersThatAKilledNodeMadeOutlastAPowerCut(t *testing.T) {
	fs := vfs.NewCrashableMem()
	state := "/disks/a/" + labelPrefix + "me/" + lineageDir(lineage) + "/" + stateDir
	check(t, fs.MkdirAll(state, 0o700))
	f := must(fs.Create(state+"/copy", vfs.WriteCategoryUnspecified))(t)
	must(f.Write([]byte("never synced")))(t)
	check(t, f.Close())

	n := start(t, fs, "/disks/a")
	n.put(100_000)
	check(t, n.settle())
	n.cutPower()
	n.expectAll()
	expect(t, "the copy of the state", string(must(vfsutil.ReadFile(n.config.FS, state+"/copy"))(t)), "never synced")
}
