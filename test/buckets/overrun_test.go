//go:build linux

package buckets

import (
	"errors"
	"os"
	"syscall"
	"testing"

	"github.com/meshvault/meshvault/internal/s3/s3test"
	"github.com/meshvault/meshvault/test/harness"
	"github.com/meshvault/meshvault/test/lab/mesh"
)

func TestASiteWhoseDisksOthersHaveFilledTakesDeletesAndNoOtherWrites(t *testing.T) {
	t.Parallel()
	site := start(t, mesh.Config{Sites: 1, Disks: 1}).Sites[0]
	c, data := newKey(t, site, newHost()).at(t, site.Nodes[0]), noise("object", 5000)
	c.create("bucket")
	c.put("bucket", "object", data)
	harness.Kill(site.Nodes...)
	for _, n := range site.Nodes {
		disk := n.Disks[0]
		harness.Check(t, errors.Join(os.Rename(disk, disk+".old"), os.Mkdir(disk, 0o700)))
		if err := syscall.Mount("tmpfs", disk, "tmpfs", 0, "size=32m"); err != nil {
			t.Skipf("can't mount: %v", err)
		}
		t.Cleanup(func() { harness.Check(t, syscall.Unmount(disk, syscall.MNT_DETACH)) })
		harness.Check(t, os.CopyFS(disk, os.DirFS(disk+".old")))
		if err := os.WriteFile(disk+"/other", make([]byte, 32<<20), 0o600); !errors.Is(err, syscall.ENOSPC) {
			t.Fatalf("the disk is not full: %v", err)
		}
		harness.Check(t, n.Start())
	}
	harness.Eventually(t, "the site to say that it is full", func() bool { return s3test.Code(c.tryPut("bucket", "again", data)) == "QuotaExceeded" })
	c.has("bucket", "object", data)
	c.remove("bucket", "object")
	harness.Exits(t, 0, site, nil, "host", "add", "new", "--out", t.TempDir()+"/profile")
}
