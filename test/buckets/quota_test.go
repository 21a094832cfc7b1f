//go:build linux

package buckets

import (
	"fmt"
	"strings"
	"testing"

	sdk "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/meshvault/meshvault/internal/s3/s3test"
	"github.com/meshvault/meshvault/test/harness"
	"github.com/meshvault/meshvault/test/lab/mesh"
)

func TestAQuotaCountsEveryKindOfRecord(t *testing.T) {
	t.Parallel()
	const quota = 64 << 10
	repo, long := new("repo"), func(i int) *string { return new(fmt.Sprint(strings.Repeat("k", 1000), i)) }
	for name, kind := range map[string]struct {
		least int // bytes that each keeps
		add   func(c client, upload *string, i int) error
	}{
		"keys": {1000, func(c client, _ *string, i int) error { return c.tryPut("repo", *long(i), nil) }},
		"headers": {2000, func(c client, _ *string, i int) error {
			return failure(c.PutObject(t.Context(), &sdk.PutObjectInput{Bucket: repo, Key: new("k"), ContentDisposition: long(i), Metadata: map[string]string{"a": *long(i)}}))
		}},
		"copies": {1000, func(c client, _ *string, i int) error {
			return failure(c.CopyObject(t.Context(), &sdk.CopyObjectInput{Bucket: repo, Key: long(i), CopySource: new("repo/log")}))
		}},
		"uploads": {1000, func(c client, _ *string, i int) error {
			return failure(c.CreateMultipartUpload(t.Context(), &sdk.CreateMultipartUploadInput{Bucket: repo, Key: long(i)}))
		}},
		"parts": {100, func(c client, upload *string, i int) error {
			return failure(c.UploadPart(t.Context(), &sdk.UploadPartInput{Bucket: repo, Key: new("log"), UploadId: upload, PartNumber: new(int32(i + 1))}))
		}},
		"buckets": {1000, func(c client, _ *string, i int) error {
			return failure(c.CreateBucket(t.Context(), &sdk.CreateBucketInput{Bucket: new(fmt.Sprint("junk-", i))}))
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			site, host := shared(t).Sites[0], newHost()
			c := newKey(t, site, host).at(t, site.Nodes[0])
			c.create("repo")
			harness.Check(t, failure(c.PutBucketVersioning(t.Context(), &sdk.PutBucketVersioningInput{
				Bucket: repo, VersioningConfiguration: &types.VersioningConfiguration{Status: types.BucketVersioningStatusEnabled},
			})))
			c.put("repo", "log", []byte("log"))
			c.put("repo", *long(-1), nil)
			upload, err := c.CreateMultipartUpload(t.Context(), &sdk.CreateMultipartUploadInput{Bucket: repo, Key: new("log")})
			harness.Check(t, err)
			harness.Exits(t, 0, site, nil, "quota", "set", host, "--host", host, "--nightly", "64KiB")
			for i := 0; err == nil && i <= quota/kind.least; i++ {
				err = kind.add(c, upload.UploadId, i)
			}
			if s3test.Code(err) != "QuotaExceeded" {
				t.Errorf("beyond the quota the answer is %v", err)
			}
			c.remove("repo", *long(-1))
			harness.Check(t, failure(c.AbortMultipartUpload(t.Context(), &sdk.AbortMultipartUploadInput{Bucket: repo, Key: new("log"), UploadId: upload.UploadId})))
		})
	}
}

func TestAtTheQuotaADeleteThatHidesNothingSucceedsWithoutAMarker(t *testing.T) {
	t.Parallel()
	const most = 64 << 10 / 1000
	site, host, repo := shared(t).Sites[0], newHost(), new("repo")
	long := func(i int) string { return fmt.Sprint(strings.Repeat("k", 1000), i) }
	c := newKey(t, site, host).at(t, site.Nodes[0])
	c.create("repo")
	harness.Check(t, failure(c.PutBucketVersioning(t.Context(), &sdk.PutBucketVersioningInput{
		Bucket: repo, VersioningConfiguration: &types.VersioningConfiguration{Status: types.BucketVersioningStatusEnabled},
	})))
	c.put("repo", long(-1), nil)
	harness.Exits(t, 0, site, nil, "quota", "set", host, "--host", host, "--nightly", "64KiB")
	for i := range most + 1 {
		c.remove("repo", long(i))
	}
	c.remove("repo", long(-1))
	c.remove("repo", long(-1))
	if _, err := c.GetObject(t.Context(), &sdk.GetObjectInput{Bucket: repo, Key: new(long(-1))}); s3test.Code(err) != "NoSuchKey" {
		t.Errorf("a read of the deleted object got %v", err)
	}
	listed, err := c.ListObjectVersions(t.Context(), &sdk.ListObjectVersionsInput{Bucket: repo})
	harness.Check(t, err)
	if n := len(listed.DeleteMarkers); n < 2 || n > most {
		t.Errorf("the bucket has %d markers, where at most %d fit", n, most)
	}
}

func TestARetryAtARebuildingSiteKeepsTheQuota(t *testing.T) {
	t.Parallel()
	w := start(t, mesh.Config{Sites: 2})
	site, at := w.Sites[0], w.atEachSite(t, "db")
	harness.Exits(t, 0, site, nil, "quota", "set", "small", "--host", "db", "--nightly", "4MiB")
	at[0].create("repo")
	at[0].put("repo", "first", noise("first", 3<<20))
	at[1].await("repo", "first", noise("first", 3<<20))

	w.net.Partition(0)
	harness.Kill(site.Nodes...)
	for _, node := range site.Nodes {
		harness.Check(t, node.Wipe(t.Context()))
		harness.Check(t, node.Start())
	}
	harness.Eventually(t, "a backup at the empty site", func() bool {
		_, _ = at[0].PutObject(t.Context(), &sdk.PutObjectInput{Bucket: new("repo"), Key: new("retry"), Body: strings.NewReader("retry")}, once)
		return harness.Run(t, site, nil, "backup", "--host", "db", folderWith(t, []byte("small"))).Exit == 0
	})
	w.net.Heal()
	harness.Check(t, w.WaitHealthy(t.Context()))
	if err := at[0].tryPut("repo", "second", noise("second", 3<<20)); s3test.Code(err) != "QuotaExceeded" {
		t.Errorf("the second write of 3 MiB got %v", err)
	}
}

func TestAHostBeyondItsShareCanWriteLocksButLittleElse(t *testing.T) {
	t.Parallel()
	w := start(t, mesh.Config{Sites: 1})
	site := w.Sites[0]
	w.limit(t, site, "150MB")
	harness.Check(t, w.WaitHealthy(t.Context()))
	harness.Exits(t, 0, site, nil, "backup", "--host", "web", folderWith(t, noise("file", 1000)))
	c := w.atEachSite(t, "db")[0]
	c.create("repo")
	for _, size := range []int{2 << 20, 64 << 10} {
		var err error
		for i := 0; err == nil; i++ {
			err = c.tryPut("repo", fmt.Sprint(size, i), noise(fmt.Sprint(size, i), size))
		}
		if !strings.Contains(err.Error(), "its share") {
			t.Fatal(err)
		}
	}
	harness.Exits(t, 0, site, nil, "backup", "--host", "web", folderWith(t, noise("more", 4<<20)))
	c.put("repo", "lock", noise("lock", 200))
}
