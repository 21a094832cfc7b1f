package shard

import (
	"path/filepath"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// BenchmarkStart opens a store of 20,000 shards in 1,000 volumes on a real disk. Without its map, it syncs and reads each volume.
func BenchmarkStart(b *testing.B) {
	const volumes, each = 1000, 20
	dir := b.TempDir()
	n := startWith(b, Config{FS: vfs.Default, Dir: dir, Disks: []string{filepath.Join(dir, "disk")}, Owner: "me"})
	for range volumes {
		var puts sync.WaitGroup
		for range each {
			name, data := n.newShard(1000)
			puts.Go(func() { check(b, n.Put(name, labelOf(data), data, Handling{Background: true})) })
		}
		puts.Wait()
		n.disks.all()[0].appenders[shards].current = nil
	}
	for _, name := range []string{"with its map", "without"} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				b.StopTimer()
				if check(b, n.Close()); name == "without" {
					check(b, vfs.Default.RemoveAll(filepath.Join(dir, mapDir)))
				}
				b.StartTimer()
				n.open()
			}
		})
	}
}
