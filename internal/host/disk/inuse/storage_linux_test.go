package inuse

import (
	"fmt"
	"io/fs"
	"os"
	"testing"
	"testing/fstest"
)

// The disk sda has two partitions. The second holds two volumes, and one of those an encrypted device.
func TestStorageOverlapsWhatItLiesOnButNotItsNeighbours(t *testing.T) {
	tree := fstest.MapFS{}
	names := []string{"sda", "sda/1", "sda/2", "web", "db", "secret"}
	for i, name := range names {
		tree[name+"/dev"], tree[name+"/size"] = &fstest.MapFile{Data: fmt.Appendf(nil, "8:%d\n", i)}, &fstest.MapFile{Data: []byte("100\n")}
		tree[fmt.Sprint("dev/block/8:", i)] = &fstest.MapFile{Data: []byte("../../" + name), Mode: fs.ModeSymlink}
	}
	for name, text := range map[string]string{"sda/size": "300", "sda/1/partition": "1", "sda/1/start": "100", "sda/2/partition": "2", "sda/2/start": "200"} {
		tree[name] = &fstest.MapFile{Data: []byte(text)}
	}
	for name, lower := range map[string]string{"web": "sda/2", "db": "sda/2", "secret": "db"} {
		tree[name+"/slaves/lower"] = &fstest.MapFile{Data: []byte("../../" + lower), Mode: fs.ModeSymlink}
	}
	s := sysfs(t.TempDir())
	if err := os.CopyFS(string(s), tree); err != nil {
		t.Fatal(err)
	}
	locate := func(i int) storage { return s.locate(parseDevice(fmt.Sprint("8:", i))) }
	for i, row := range []string{"xxxxxx", "xx....", "x.xxxx", "x.xx..", "x.x.xx", "x.x.xx"} {
		for j, want := range row {
			if got := locate(i).overlaps(locate(j)); got != (want == 'x') {
				t.Errorf("%s overlaps %s: %v", names[i], names[j], got)
			}
		}
	}
}
