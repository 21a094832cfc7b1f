//go:build linux

package buckets

import (
	"bytes"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	sdk "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/meshvault/meshvault/test/harness"
	"github.com/meshvault/meshvault/test/lab/mesh"
)

func TestNoDiskShowsKeysOrMetadata(t *testing.T) {
	t.Parallel()
	const private, name = "Zq7-layoffs-Xw3", "jv5-bucket"
	w := start(t, mesh.Config{Sites: 1, Disks: 1})
	c, ctx := w.atEachSite(t, "db")[0], t.Context()
	repo, key, metadata := new(name), new(private), map[string]string{"note": private}
	harness.Check(t, failure(c.CreateBucket(ctx, &sdk.CreateBucketInput{Bucket: repo, ObjectLockEnabledForBucket: new(true)})))
	harness.Check(t, failure(c.PutObject(ctx, &sdk.PutObjectInput{Bucket: repo, Key: key, Metadata: metadata})))
	harness.Check(t, failure(c.PutObjectLegalHold(ctx, &sdk.PutObjectLegalHoldInput{Bucket: repo, Key: key, LegalHold: &types.ObjectLockLegalHold{Status: "ON"}})))
	c.remove(*repo, private)
	upload, err := c.CreateMultipartUpload(ctx, &sdk.CreateMultipartUploadInput{Bucket: repo, Key: key, Metadata: metadata})
	harness.Check(t, err)
	harness.Check(t, failure(c.UploadPart(ctx, &sdk.UploadPartInput{Bucket: repo, Key: key, UploadId: upload.UploadId, PartNumber: new(int32(1))})))
	harness.Check(t, failure(c.AbortMultipartUpload(ctx, &sdk.AbortMultipartUploadInput{Bucket: repo, Key: key, UploadId: upload.UploadId})))
	pointsAt(t, w.Sites[0], "db", *repo, "--make")
	harness.Kill(w.Nodes()...)

	sawName := false
	for _, node := range w.Nodes() {
		for _, folder := range node.Folders() {
			harness.Check(t, filepath.WalkDir(folder, func(path string, d fs.DirEntry, err error) error {
				if err != nil || !d.Type().IsRegular() {
					return err
				}
				data, err := os.ReadFile(path)
				if sawName = sawName || bytes.Contains(data, []byte(*repo)); bytes.Contains(data, []byte(private)) {
					t.Errorf("%s shows a key or metadata", path)
				}
				return err
			}))
		}
	}
	if !sawName {
		t.Error("the search does not even find the bucket's name")
	}
}
