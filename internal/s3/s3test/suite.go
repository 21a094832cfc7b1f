package s3test

import (
	"context"
	"testing"
	"time"

	sdk "github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/meshvault/meshvault/internal/s3"
	"github.com/meshvault/meshvault/internal/s3/bucket"
)

// Subject is an empty store, with the controls that S3 does not have. Its buckets allow bucket.DefaultLongestLock.
type Subject struct {
	Store bucket.Store
	// Advance makes time pass for the store. Its clock starts at the real time.
	Advance func(time.Duration)
	// OpenReadOnly shows the present state of a bucket under another name.
	OpenReadOnly func(ctx context.Context, id bucket.ID, as string) error
	// Relayed has the client talk to a server that passes each request on.
	Relayed bool
}

// Run tests a store through the S3 handler and Amazon's client. It calls open once for each test.
func Run(t *testing.T, open func(*testing.T) Subject) {
	for name, test := range map[string]func(world){
		"Buckets":               testBuckets,
		"OwnersAreApart":        testOwnersAreApart,
		"ReadOnly":              testReadOnly,
		"Metadata":              testMetadata,
		"KeysAreText":           testKeysAreText,
		"LargeDigests":          testLargeDigests,
		"Ranges":                testRanges,
		"ReadConditions":        testReadConditions,
		"WriteConditions":       testWriteConditions,
		"ConditionsAreAtomic":   testConditionsAreAtomic,
		"Copy":                  testCopy,
		"BatchDelete":           testBatchDelete,
		"ContentOutlivesObject": testContentOutlivesObject,
		"Listings":              testListings,
		"Multipart":             testMultipart,
		"CompletionRefusals":    testCompletionRefusals,
		"Checksums":             testChecksums,
		"MetadataNames":         testMetadataNames,
		"PartCopy":              testPartCopy,
		"UploadListings":        testUploadListings,
		"Versions":              testVersions,
		"NullVersion":           testNullVersion,
		"Retention":             testRetention,
		"LegalHold":             testLegalHold,
		"LockConfiguration":     testLockConfiguration,
	} {
		t.Run(name, func(t *testing.T) {
			w := world{T: t, Subject: open(t), ctx: t.Context(), bucket: new("backups")}
			w.server = Serve(t, s3.Config{Store: w.Store})
			if w.Relayed {
				w.server = Serve(t, s3.Config{Authorize: relayTo(w.server)})
			}
			w.s3 = Client(w.server, Owner)
			w.ok(w.s3.CreateBucket(w.ctx, &sdk.CreateBucketInput{Bucket: w.bucket}))
			test(w)
		})
	}
}

func (w world) id() bucket.ID { return bucket.ID{Owner: Owner, Name: *w.bucket} }

func (w world) bucketNames() (names []string) {
	w.Helper()
	for pages := sdk.NewListBucketsPaginator(w.s3, &sdk.ListBucketsInput{MaxBuckets: new(int32(1))}); pages.HasMorePages(); {
		page, err := pages.NextPage(w.ctx)
		w.ok(page, err)
		for _, b := range page.Buckets {
			names = append(names, *b.Name)
		}
	}
	return names
}

func testBuckets(w world) {
	w.refused("BucketAlreadyOwnedByYou")(w.s3.CreateBucket(w.ctx, &sdk.CreateBucketInput{Bucket: w.bucket, ObjectLockEnabledForBucket: new(true)}))
	for _, name := range []string{"ab", "Upper", "a..b", "-ab", "192.0.2.1"} {
		w.refused("InvalidBucketName")(w.s3.CreateBucket(w.ctx, &sdk.CreateBucketInput{Bucket: &name}))
	}
	w.ok(w.s3.CreateBucket(w.ctx, &sdk.CreateBucketInput{Bucket: new("archive")}))
	w.equal(w.bucketNames(), []string{"archive", "backups"})

	w.put("k", "data")
	w.ok(w.s3.CreateBucket(w.ctx, &sdk.CreateBucketInput{Bucket: w.bucket}))
	w.refused("BucketNotEmpty")(w.s3.DeleteBucket(w.ctx, &sdk.DeleteBucketInput{Bucket: w.bucket}))
	w.ok(w.delete("k", nil))
	w.ok(w.delete("k", nil))
	w.ok(w.s3.DeleteBucket(w.ctx, &sdk.DeleteBucketInput{Bucket: w.bucket}))
	w.refusesRead(sdk.GetObjectInput{Key: new("k")}, "NoSuchBucket")
	w.refused("NoSuchBucket")(w.delete("k", nil))
	w.equal(w.bucketNames(), []string{"archive"})
}

func testOwnersAreApart(w world) {
	w.put("k", "mine")
	other := w
	other.s3 = Client(w.server, OtherOwner)
	other.equal(len(other.bucketNames()), 0)
	other.refusesRead(sdk.GetObjectInput{Key: new("k")}, "NoSuchBucket")
	w.ok(other.s3.CreateBucket(w.ctx, &sdk.CreateBucketInput{Bucket: w.bucket}))
	w.refused("NoSuchKey")(other.s3.CopyObject(w.ctx, &sdk.CopyObjectInput{Bucket: w.bucket, Key: new("copy"), CopySource: new("backups/k")}))
	other.put("k", "theirs")
	w.has("k", "mine")
	other.refusesRead(sdk.GetObjectInput{Key: new("k"), ExpectedBucketOwner: new(Owner)}, "AccessDenied")
	w.refused("NoSuchUpload")(other.s3.ListParts(w.ctx, &sdk.ListPartsInput{Bucket: w.bucket, Key: new("k"), UploadId: w.begin("k").id}))
}

func testReadOnly(w world) {
	w.put("k", "old")
	w.ok(nil, w.OpenReadOnly(w.ctx, w.id(), "point"))
	w.put("k", "new")
	point := w
	point.bucket = new("point")
	w.refused("AccessDenied")(w.s3.PutObject(w.ctx, &sdk.PutObjectInput{Bucket: point.bucket, Key: new("k")}))
	w.refused("AccessDenied")(point.delete("k", nil))
	point.has("k", "old")
	w.ok(w.s3.CopyObject(w.ctx, &sdk.CopyObjectInput{Bucket: w.bucket, Key: new("k"), CopySource: new("point/k")}))
	w.has("k", "old")
}
