//go:build linux

package buckets

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	sdk "github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/meshvault/meshvault/internal/s3/s3test"
	"github.com/meshvault/meshvault/test/harness"
	"github.com/meshvault/meshvault/test/lab/mesh"
)

// startOnSmallDisks returns a site in which each node has one disk of 128 MiB.
func startOnSmallDisks(t *testing.T) *mesh.Site {
	site := start(t, mesh.Config{Sites: 1, Disks: 1}).Sites[0]
	harness.Kill(site.Nodes...)
	for _, n := range site.Nodes {
		disk := n.Disks[0]
		harness.Check(t, errors.Join(os.Rename(disk, disk+".old"), os.Mkdir(disk, 0o700)))
		if err := syscall.Mount("tmpfs", disk, "tmpfs", 0, "size=128m"); err != nil {
			t.Skipf("can't mount: %v", err)
		}
		t.Cleanup(func() { harness.Check(t, syscall.Unmount(disk, syscall.MNT_DETACH)) })
		harness.Check(t, errors.Join(os.CopyFS(disk, os.DirFS(disk+".old")), n.Start()))
	}
	harness.Heal(t, site)
	return site
}

func fillerOf(n *mesh.Node) string { return filepath.Join(n.Disks[0], "other") }

// fillDisks has another program fill the disks to the brim. It first stores enough to give each node's copy of the catalog a reserve of about 480 KiB.
func fillDisks(t *testing.T, site *mesh.Site, c client) {
	c.put("bucket", "large", noise("large", 48<<20))
	for _, n := range site.Nodes {
		harness.Eventually(t, "a reserve", func() bool {
			copies, _ := filepath.Glob(n.Disks[0] + "/*/*/state/*.state")
			var info syscall.Stat_t
			return len(copies) == 1 && syscall.Stat(copies[0], &info) == nil && info.Blocks*512 > info.Size+400<<10
		})
	}
	for _, n := range site.Nodes {
		if err := os.WriteFile(fillerOf(n), make([]byte, 128<<20), 0o600); !errors.Is(err, syscall.ENOSPC) {
			t.Fatalf("the disk is not full: %v", err)
		}
	}
}

func TestASiteWhoseDisksOthersHaveFilledTakesDeletesAndNoOtherWrites(t *testing.T) {
	t.Parallel()
	site := startOnSmallDisks(t)
	c, data := newKey(t, site, newHost()).at(t, site.Nodes[0]), noise("object", 5000)
	c.create("bucket")
	c.put("bucket", "object", data)
	fillDisks(t, site, c)
	harness.Kill(site.Nodes...)
	for _, n := range site.Nodes {
		harness.Check(t, n.Start())
	}
	harness.Eventually(t, "the site to say that it is full", func() bool { return s3test.Code(c.tryPut("bucket", "again", data)) == "QuotaExceeded" })
	c.has("bucket", "object", data)
	c.remove("bucket", "object")
	harness.Exits(t, 0, site, nil, "host", "add", "new", "--out", t.TempDir()+"/profile")
}

func TestEachDeleteThatBrimfulDisksConfirmOutlastsTheDataFolders(t *testing.T) {
	t.Parallel()
	// A delete takes at least a page of 4 KiB. So the zeros at a copy's end hold at most 32, and the reserve about 120 more.
	const objects, beyondTheZeros = 250, 40
	key := func(i int) string { return fmt.Sprint(i, strings.Repeat("x", 1000)) }
	site := startOnSmallDisks(t)
	c := newKey(t, site, newHost()).at(t, site.Nodes[0])
	c.create("bucket")
	for i := range objects {
		c.put("bucket", key(i), nil)
	}
	fillDisks(t, site, c)
	deleted := 0
	for ; deleted < objects; deleted++ {
		_, err := c.DeleteObject(t.Context(), &sdk.DeleteObjectInput{Bucket: new("bucket"), Key: new(key(deleted))}, once)
		if s3test.Code(err) == "ServiceUnavailable" {
			break
		} else if err != nil {
			t.Fatal(err)
		}
	}
	if deleted < beyondTheZeros {
		t.Errorf("only %d deletes were confirmed", deleted)
	}

	harness.Kill(site.Nodes...)
	for _, n := range site.Nodes {
		harness.Check(t, errors.Join(os.RemoveAll(n.DataDir), os.Remove(fillerOf(n)), n.Start()))
	}
	harness.Heal(t, site)
	harness.Eventually(t, "the bucket to be back", func() bool {
		_, err := c.HeadBucket(t.Context(), &sdk.HeadBucketInput{Bucket: new("bucket")}, once)
		return err == nil
	})
	left := c.names("bucket")
	for i := range objects {
		if there := slices.Contains(left, key(i)); i < deleted && there || i > deleted && !there {
			t.Fatalf("%d deletes were confirmed, and for object %d it is %v that it is there", deleted, i, there)
		}
	}
}
