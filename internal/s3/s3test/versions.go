package s3test

import (
	"time"

	sdk "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
)

func (w world) tryVersioning(status types.BucketVersioningStatus) (any, error) {
	return w.s3.PutBucketVersioning(w.ctx, &sdk.PutBucketVersioningInput{Bucket: w.bucket, VersioningConfiguration: &types.VersioningConfiguration{Status: status}})
}

func (w world) setVersioning(status types.BucketVersioningStatus) {
	w.Helper()
	w.ok(w.tryVersioning(status))
}

// versions lists the bucket one version at a time, so that versions and markers stay in order.
func (w world) versions() (lines []string) {
	w.Helper()
	latest := map[bool]string{true: " latest"}
	for pages := sdk.NewListObjectVersionsPaginator(w.s3, &sdk.ListObjectVersionsInput{Bucket: w.bucket, MaxKeys: new(int32(1))}); pages.HasMorePages(); {
		out, err := pages.NextPage(w.ctx)
		w.ok(out, err)
		for _, v := range out.Versions {
			lines = append(lines, *v.Key+" "+*v.VersionId+latest[*v.IsLatest])
		}
		for _, v := range out.DeleteMarkers {
			lines = append(lines, *v.Key+" "+*v.VersionId+" marker"+latest[*v.IsLatest])
		}
	}
	return lines
}

func testVersions(w world) {
	w.setVersioning("Enabled")
	one, two := w.put("k", "1").VersionId, w.put("k", "2").VersionId
	marker, err := w.delete("k", nil)
	w.ok(marker, err)
	w.lacks("k")
	w.equal(w.versions(), []string{"k " + *marker.VersionId + " marker latest", "k " + *two, "k " + *one})
	w.reads(sdk.GetObjectInput{Key: new("k"), VersionId: one}, "1")
	w.refusesRead(sdk.GetObjectInput{Key: new("k"), VersionId: marker.VersionId}, "MethodNotAllowed")
	w.refused("BucketNotEmpty")(w.s3.DeleteBucket(w.ctx, &sdk.DeleteBucketInput{Bucket: w.bucket}))
	w.ok(w.s3.CopyObject(w.ctx, &sdk.CopyObjectInput{Bucket: w.bucket, Key: new("copy"), CopySource: new("backups/k?versionId=" + *one)}))
	w.has("copy", "1")

	w.ok(w.delete("k", marker.VersionId))
	w.equal(w.has("k", "2").VersionId, two)
	w.ok(w.delete("k", two))
	w.ok(w.delete("k", two))
	w.has("k", "1")
	w.refusesRead(sdk.GetObjectInput{Key: new("k"), VersionId: two}, "NoSuchVersion")
}

func testNullVersion(w world) {
	w.put("k", "replaced")
	w.put("k", "before")
	w.setVersioning("Enabled")
	id := *w.put("k", "enabled").VersionId
	w.equal(w.versions(), []string{"k " + id + " latest", "k null"})
	w.reads(sdk.GetObjectInput{Key: new("k"), VersionId: new("null")}, "before")
	w.setVersioning("Suspended")
	w.put("k", "suspended")
	w.equal(w.versions(), []string{"k null latest", "k " + id})
	w.ok(w.delete("k", nil))
	w.equal(w.versions(), []string{"k null marker latest", "k " + id})
	w.ok(w.delete("k", new("null")))
	w.has("k", "enabled")
}

func (w world) tryLocking(rule *types.ObjectLockRule) (any, error) {
	return w.s3.PutObjectLockConfiguration(w.ctx, &sdk.PutObjectLockConfigurationInput{
		Bucket: w.bucket, ObjectLockConfiguration: &types.ObjectLockConfiguration{ObjectLockEnabled: "Enabled", Rule: rule},
	})
}

func (w world) lockedBucket() world {
	w.Helper()
	w.bucket = new("locked")
	w.ok(w.s3.CreateBucket(w.ctx, &sdk.CreateBucketInput{Bucket: w.bucket, ObjectLockEnabledForBucket: new(true)}))
	return w
}

func testRetention(w world) {
	w = w.lockedBucket()
	now := time.Now().UTC().Truncate(time.Second)
	for _, mode := range []types.ObjectLockRetentionMode{"GOVERNANCE", "COMPLIANCE"} {
		hours := func(n int) *time.Time { return new(now.Add(time.Duration(n) * time.Hour)) }
		put, err := w.s3.PutObject(w.ctx, &sdk.PutObjectInput{
			Bucket: w.bucket, Key: new("k"), Body: body("data"), ObjectLockMode: types.ObjectLockMode(mode), ObjectLockRetainUntilDate: hours(2),
		})
		w.ok(put, err)
		retain := func(mode types.ObjectLockRetentionMode, until *time.Time) (any, error) {
			return w.s3.PutObjectRetention(w.ctx, &sdk.PutObjectRetentionInput{
				Bucket: w.bucket, Key: new("k"), VersionId: put.VersionId, BypassGovernanceRetention: new(true),
				Retention: &types.ObjectLockRetention{Mode: mode, RetainUntilDate: until},
			})
		}
		w.refused("AccessDenied")(w.s3.DeleteObject(w.ctx, &sdk.DeleteObjectInput{Bucket: w.bucket, Key: new("k"), VersionId: put.VersionId, BypassGovernanceRetention: new(true)}))
		w.refused("AccessDenied")(retain(mode, hours(1)))
		w.refused("AccessDenied")(retain("", nil))
		w.refused("InvalidArgument")(retain(mode, hours(-1)))
		w.refused("InvalidRetentionPeriod")(retain(mode, hours(24*400)))
		w.ok(retain("COMPLIANCE", hours(4)))
		w.refused("AccessDenied")(retain("GOVERNANCE", hours(5)))
		w.put("k", "newer")
		w.ok(w.delete("k", nil))

		w.Advance(3 * time.Hour)
		w.refused("AccessDenied")(w.delete("k", put.VersionId))
		w.equal(w.reads(sdk.GetObjectInput{Key: new("k"), VersionId: put.VersionId}, "data").ObjectLockRetainUntilDate, hours(4))
		got, err := w.s3.GetObjectRetention(w.ctx, &sdk.GetObjectRetentionInput{Bucket: w.bucket, Key: new("k"), VersionId: put.VersionId})
		w.ok(got, err)
		w.equal(got.Retention, &types.ObjectLockRetention{Mode: "COMPLIANCE", RetainUntilDate: hours(4)})
		w.Advance(2 * time.Hour)
		w.ok(w.delete("k", put.VersionId))
		now = *hours(5)
	}
}

func testLegalHold(w world) {
	w = w.lockedBucket()
	u := w.beginWith(sdk.CreateMultipartUploadInput{Key: new("k"), ObjectLockLegalHoldStatus: "ON"})
	done, err := u.complete(u.part(1, "data"))
	w.ok(done, err)
	hold, err := w.s3.GetObjectLegalHold(w.ctx, &sdk.GetObjectLegalHoldInput{Bucket: w.bucket, Key: u.key})
	w.ok(hold, err)
	w.equal(string(hold.LegalHold.Status), "ON")
	w.refused("AccessDenied")(w.delete("k", done.VersionId))
	w.ok(w.s3.DeleteObjects(w.ctx, &sdk.DeleteObjectsInput{Bucket: w.bucket, Delete: &types.Delete{Objects: []types.ObjectIdentifier{{Key: u.key, VersionId: done.VersionId}}}}))
	w.ok(w.s3.PutObjectLegalHold(w.ctx, &sdk.PutObjectLegalHoldInput{Bucket: w.bucket, Key: u.key, LegalHold: &types.ObjectLockLegalHold{Status: "OFF"}}))
	w.has("k", "data")
	w.ok(w.delete("k", done.VersionId))
	w.lacks("k")
}

func testLockConfiguration(w world) {
	w.refused("InvalidRequest")(w.s3.PutObject(w.ctx, &sdk.PutObjectInput{Bucket: w.bucket, Key: new("k"), ObjectLockLegalHoldStatus: "ON"}))
	w.refused("InvalidBucketState")(w.tryLocking(nil))
	w.setVersioning("Enabled")
	rule := &types.ObjectLockRule{DefaultRetention: &types.DefaultRetention{Mode: "COMPLIANCE", Years: new(int32(2))}}
	w.refused("InvalidRetentionPeriod")(w.tryLocking(rule))
	*rule.DefaultRetention.Years = 1
	w.ok(w.tryLocking(rule))
	got, err := w.s3.GetObjectLockConfiguration(w.ctx, &sdk.GetObjectLockConfigurationInput{Bucket: w.bucket})
	w.ok(got, err)
	w.equal(got.ObjectLockConfiguration.Rule, rule)
	w.refused("InvalidBucketState")(w.tryVersioning("Suspended"))

	w.put("put", "data")
	w.ok(w.s3.CopyObject(w.ctx, &sdk.CopyObjectInput{Bucket: w.bucket, Key: new("copy"), CopySource: new("backups/put")}))
	u := w.begin("parts")
	w.ok(u.complete(u.part(1, "data")))
	w.ok(w.tryLocking(nil))
	for _, key := range []string{"put", "copy", "parts"} {
		w.refused("AccessDenied")(w.delete(key, w.has(key, "data").VersionId))
	}
	w.ok(w.delete("later", w.put("later", "data").VersionId))
}
