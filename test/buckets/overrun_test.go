//go:build linux

package buckets

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	sdk "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/meshvault/meshvault/internal/s3/s3test"
	"github.com/meshvault/meshvault/test/harness"
	"github.com/meshvault/meshvault/test/lab/mesh"
)

// startOnSmallDisks returns a site in which each node has one disk of 128 MiB.
func startOnSmallDisks(t *testing.T) *mesh.Site {
	site := start(t, mesh.Config{Sites: 1, Disks: 1, Trash: "0s"}).Sites[0]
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

// fillDisks has another program fill the disks to the brim, once each node's copy of the catalog has its reserve.
func fillDisks(t *testing.T, site *mesh.Site) {
	for _, n := range site.Nodes {
		harness.Eventually(t, "a reserve", func() bool {
			copies, _ := filepath.Glob(n.Disks[0] + "/*/*/state/*.state")
			var info syscall.Stat_t
			return len(copies) == 1 && syscall.Stat(copies[0], &info) == nil && info.Blocks*512 > info.Size+512<<10
		})
	}
	for _, n := range site.Nodes {
		filler, err := os.OpenFile(fillerOf(n), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
		harness.Check(t, err)
		if _, err := filler.Write(make([]byte, 128<<20)); !errors.Is(err, syscall.ENOSPC) {
			t.Fatalf("the disk is not full: %v", err)
		}
		harness.Check(t, filler.Close())
	}
}

// restartAndWait restarts the nodes, and waits until each has replaced its copy of the catalog.
func restartAndWait(t *testing.T, site *mesh.Site) {
	harness.Kill(site.Nodes...)
	old := map[*mesh.Node][]string{}
	for _, n := range site.Nodes {
		old[n], _ = filepath.Glob(n.Disks[0] + "/*/*/state/*.state")
		harness.Check(t, n.Start())
	}
	for _, n := range site.Nodes {
		harness.Eventually(t, "a new copy", func() bool {
			copies, _ := filepath.Glob(n.Disks[0] + "/*/*/state/*.state")
			return len(copies) == 1 && !slices.Contains(old[n], copies[0])
		})
	}
}

func TestASiteWhoseDisksOthersHaveFilledTakesDeletesAndNoOtherWrites(t *testing.T) {
	t.Parallel()
	site := startOnSmallDisks(t)
	c, data := newKey(t, site, newHost()).at(t, site.Nodes[0]), noise("object", 5000)
	c.create("bucket")
	c.put("bucket", "object", data)
	fillDisks(t, site)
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
	// A delete takes at least a page of 4 KiB. So the zeros at a copy's end hold at most 32, and the reserve of 1.3 MB at most 330 more.
	const objects, beyondTheZeros = 400, 40
	key := func(i int) string { return fmt.Sprint(i, strings.Repeat("x", 1000)) }
	site := startOnSmallDisks(t)
	c := newKey(t, site, newHost()).at(t, site.Nodes[0])
	c.create("bucket")
	for i := range objects {
		c.put("bucket", key(i), nil)
	}
	fillDisks(t, site)
	deleted := 0
	for ; deleted < objects; deleted++ {
		_, err := c.DeleteObject(t.Context(), &sdk.DeleteObjectInput{Bucket: new("bucket"), Key: new(key(deleted))}, once)
		if s3test.Code(err) == "ServiceUnavailable" {
			break
		} else if err != nil {
			t.Fatal(err)
		}
	}
	if deleted < beyondTheZeros || deleted == objects {
		t.Errorf("%d deletes were confirmed", deleted)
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
		if there := slices.Contains(left, key(i)); there != (i >= deleted) {
			t.Fatalf("%d deletes were confirmed, and for object %d it is %v that it is there", deleted, i, there)
		}
	}
}

// A seal takes as much of the reserve as a dozen deletes, and one is due every second.
func TestSealsLeaveTheReserveOfBrimfulDisksToSlowDeletes(t *testing.T) {
	t.Parallel()
	const objects = 50
	site := startOnSmallDisks(t)
	c := newKey(t, site, newHost()).at(t, site.Nodes[0])
	c.create("bucket")
	for i := range objects {
		c.put("bucket", fmt.Sprint(i), nil)
	}
	fillDisks(t, site)
	for i := range objects {
		if _, err := c.DeleteObject(t.Context(), &sdk.DeleteObjectInput{Bucket: new("bucket"), Key: new(fmt.Sprint(i))}, once); err != nil {
			t.Fatalf("after %d deletes: %v", i, err)
		}
		time.Sleep(300 * time.Millisecond)
	}
}

func TestASiteOnBrimfulDisksGetsOutByForgettingAfterRefusedDeletesAndRestarts(t *testing.T) {
	t.Parallel()
	site, source := startOnSmallDisks(t), t.TempDir()
	c := newKey(t, site, newHost()).at(t, site.Nodes[0])
	c.create("bucket")
	c.put("bucket", "object", noise("object", 5000))
	_, err := c.PutBucketVersioning(t.Context(), &sdk.PutBucketVersioningInput{
		Bucket: new("bucket"), VersioningConfiguration: &types.VersioningConfiguration{Status: types.BucketVersioningStatusEnabled},
	})
	harness.Check(t, errors.Join(err, os.WriteFile(source+"/file", noise("file", 48<<20), 0o600)))
	var backup struct{ ID string }
	harness.Check(t, json.Unmarshal(harness.Exits(t, 0, site, nil, "--json", "backup", source, "--host", newHost()).Stdout, &backup))
	fillDisks(t, site)
	restartAndWait(t, site)
	fillDisks(t, site)

	markers := 0
	// deleteUntilRefused makes delete markers, which free nothing, so many at a time.
	deleteUntilRefused := func(batch int) {
		for {
			var keys []types.ObjectIdentifier
			for i := range batch {
				keys = append(keys, types.ObjectIdentifier{Key: new(fmt.Sprint("key-", markers+i))})
			}
			answer, err := c.DeleteObjects(t.Context(), &sdk.DeleteObjectsInput{Bucket: new("bucket"), Delete: &types.Delete{Objects: keys}}, once)
			if s3test.Code(err) == "ServiceUnavailable" {
				return
			}
			harness.Check(t, err)
			markers += len(answer.Deleted)
		}
	}
	deleteUntilRefused(1000)
	c.remove("bucket", "object")
	deleteUntilRefused(100)
	deleteUntilRefused(1)
	if markers < 500 {
		t.Errorf("only %d deletes were confirmed", markers)
	}

	restartAndWait(t, site)
	harness.Exits(t, 0, site, nil, "forget", backup.ID)
	harness.Eventually(t, "room for a write", func() bool {
		harness.Exits(t, 0, site, nil, "gc")
		return c.tryPut("bucket", "new", noise("new", 5000)) == nil
	})
}

// A delete takes room twice: in the copy, and in the base that a restart writes.
func TestASiteOnBrimfulDisksCanRestartAfterEachNodeHasTakenItsLargestBatchOfDeletes(t *testing.T) {
	t.Parallel()
	site := startOnSmallDisks(t)
	key := newKey(t, site, newHost())
	c := key.at(t, site.Nodes[0])
	c.create("bucket")
	_, err := c.PutBucketVersioning(t.Context(), &sdk.PutBucketVersioningInput{
		Bucket: new("bucket"), VersioningConfiguration: &types.VersioningConfiguration{Status: types.BucketVersioningStatusEnabled},
	})
	harness.Check(t, err)
	fillDisks(t, site)
	for _, n := range site.Nodes {
		harness.Eventually(t, "the node to know that the site is full", func() bool {
			return s3test.Code(key.at(t, n).tryPut("bucket", "new", noise("new", 5000))) == "QuotaExceeded"
		})
	}
	var confirmed atomic.Int64
	for batch := 400; confirmed.Load() == 0; batch = batch * 9 / 10 {
		if batch < 20 {
			t.Fatal("it takes not even a small batch")
		}
		var deleting sync.WaitGroup
		for _, n := range site.Nodes {
			c, keys := key.at(t, n), make([]types.ObjectIdentifier, batch)
			for i := range keys {
				keys[i].Key = new(fmt.Sprintf("%x", noise(fmt.Sprint(n.Name, i), 500)))
			}
			deleting.Go(func() {
				answer, err := c.DeleteObjects(t.Context(), &sdk.DeleteObjectsInput{Bucket: new("bucket"), Delete: &types.Delete{Objects: keys}}, once)
				if err == nil {
					confirmed.Add(int64(len(answer.Deleted)))
				} else if s3test.Code(err) != "ServiceUnavailable" {
					t.Error(err)
				}
			})
		}
		deleting.Wait()
	}
	restartAndWait(t, site)
	harness.Exits(t, 0, site, nil, "host", "add", "new", "--out", t.TempDir()+"/profile")
}
