package s3test

import (
	"crypto/sha256"
	"encoding/base64"
	"strings"

	sdk "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/meshvault/meshvault/internal/s3/bucket"
	"github.com/meshvault/meshvault/internal/s3/checksum"
)

type upload struct {
	w         world
	key, id   *string
	algorithm types.ChecksumAlgorithm
}

func (w world) begin(key string) upload {
	w.Helper()
	return w.beginWith(sdk.CreateMultipartUploadInput{Key: &key})
}

func (w world) beginWith(in sdk.CreateMultipartUploadInput) upload {
	w.Helper()
	in.Bucket = w.bucket
	out, err := w.s3.CreateMultipartUpload(w.ctx, &in)
	w.ok(out, err)
	return upload{w, in.Key, out.UploadId, in.ChecksumAlgorithm}
}

func (u upload) part(number int32, data string) types.CompletedPart {
	u.w.Helper()
	out, err := u.w.s3.UploadPart(u.w.ctx, &sdk.UploadPartInput{
		Bucket: u.w.bucket, Key: u.key, UploadId: u.id, PartNumber: &number, Body: body(data), ChecksumAlgorithm: u.algorithm,
	})
	u.w.ok(out, err)
	return types.CompletedPart{PartNumber: &number, ETag: out.ETag, ChecksumCRC32: out.ChecksumCRC32, ChecksumSHA256: out.ChecksumSHA256}
}

func (u upload) complete(parts ...types.CompletedPart) (*sdk.CompleteMultipartUploadOutput, error) {
	return u.completeWith(sdk.CompleteMultipartUploadInput{}, parts...)
}

func (u upload) completeWith(in sdk.CompleteMultipartUploadInput, parts ...types.CompletedPart) (*sdk.CompleteMultipartUploadOutput, error) {
	in.Bucket, in.Key, in.UploadId, in.MultipartUpload = u.w.bucket, u.key, u.id, &types.CompletedMultipartUpload{Parts: parts}
	return u.w.s3.CompleteMultipartUpload(u.w.ctx, &in)
}

func testMultipart(w world) {
	w.setVersioning("Enabled")
	large := random(1, bucket.MinPartSize)
	u := w.beginWith(sdk.CreateMultipartUploadInput{Key: new("k"), Metadata: map[string]string{"a": "1"}})
	u.part(2, "replaced")
	u.part(5, "left out")
	last, first := u.part(9, "end"), u.part(2, large)
	w.lacks("k")
	done, err := u.complete(first, last)
	w.ok(done, err)
	out := w.has("k", large+"end")
	w.equal([]any{*out.ETag, strings.HasSuffix(*out.ETag, `-2"`), out.Metadata["a"]}, []any{*done.ETag, true, "1"})
	w.equal(*w.reads(sdk.GetObjectInput{Key: u.key, PartNumber: new(int32(2))}, "end").PartsCount, int32(2))
	w.reads(sdk.GetObjectInput{Key: u.key, Range: new("bytes=-5")}, large[len(large)-2:]+"end")
	w.refusesRead(sdk.GetObjectInput{Key: u.key, PartNumber: new(int32(3))}, "InvalidPart")

	again, err := u.complete(first, last)
	w.ok(again, err)
	w.equal(w.versions(), []string{"k " + *again.VersionId + " latest"})
	w.refused("NoSuchUpload")(u.complete(first))
	w.put("k", "newer")
	w.refused("NoSuchUpload")(u.complete(first, last))
}

func testCompletionRefusals(w world) {
	w.put("k", "old")
	u := w.begin("k")
	one, two := u.part(1, "abc"), u.part(2, "def")
	w.refused("MalformedXML")(u.complete())
	w.refused("EntityTooSmall")(u.complete(one, two))
	w.refused("InvalidPartOrder")(u.complete(two, one))
	w.refused("InvalidPartOrder")(u.complete(one, two, one))
	w.refused("InvalidPart")(u.complete(types.CompletedPart{PartNumber: new(int32(3)), ETag: two.ETag}))
	w.refused("InvalidPart")(u.complete(types.CompletedPart{PartNumber: one.PartNumber, ETag: two.ETag}))
	w.refused("InvalidPart")(u.complete(types.CompletedPart{PartNumber: one.PartNumber, ETag: one.ETag, ChecksumCRC32: two.ChecksumCRC32}))
	w.refused("PreconditionFailed")(u.completeWith(sdk.CompleteMultipartUploadInput{IfNoneMatch: new("*")}, one))
	w.refused("InvalidRequest")(u.completeWith(sdk.CompleteMultipartUploadInput{MpuObjectSize: new(int64(4))}, one))
	w.refused("BadDigest")(u.completeWith(sdk.CompleteMultipartUploadInput{ChecksumCRC32: two.ChecksumCRC32, ChecksumType: "FULL_OBJECT"}, one))
	w.ok(u.completeWith(sdk.CompleteMultipartUploadInput{IfMatch: w.has("k", "old").ETag, ChecksumCRC32: one.ChecksumCRC32, ChecksumType: "FULL_OBJECT"}, one))
	w.equal(*w.has("k", "abc").ETag, `"af5da9f45af7a300e3aded972f8ff687-1"`)

	u = w.begin("k")
	one, resent := u.part(1, "replaced"), u.part(1, "resent")
	w.refused("InvalidPart")(u.complete(resent, one))
	w.ok(u.complete(one, resent))
	w.ok(u.complete(one, resent))
	w.has("k", "resent")

	u = w.begin("k")
	one = u.part(1, "aborted")
	w.ok(w.s3.AbortMultipartUpload(w.ctx, &sdk.AbortMultipartUploadInput{Bucket: w.bucket, Key: u.key, UploadId: u.id}))
	w.refused("NoSuchUpload")(u.complete(one))
}

// The client compares each full-object checksum with the bytes that it reads.
func testChecksums(w world) {
	large := random(1, bucket.MinPartSize)
	for _, name := range checksum.Algorithms {
		algorithm := types.ChecksumAlgorithm(name)
		validated := func(want string) {
			w.Helper()
			used, _ := sdk.GetChecksumValidationMetadata(w.has("k", want).ResultMetadata)
			w.equal(used.AlgorithmsUsed, []string{string(name)})
		}
		w.ok(w.s3.PutObject(w.ctx, &sdk.PutObjectInput{Bucket: w.bucket, Key: new("k"), Body: body("data"), ChecksumAlgorithm: algorithm}))
		validated("data")
		if strings.HasPrefix(string(name), "CRC") {
			u := w.beginWith(sdk.CreateMultipartUploadInput{Key: new("k"), ChecksumAlgorithm: algorithm, ChecksumType: "FULL_OBJECT"})
			w.ok(u.complete(u.part(1, large), u.part(2, "end")))
			validated(large + "end")
		}
	}
	u := w.beginWith(sdk.CreateMultipartUploadInput{Key: new("k"), ChecksumAlgorithm: "SHA256"})
	w.ok(u.complete(u.part(1, large), u.part(2, "end")))
	one, two := sha256.Sum256([]byte(large)), sha256.Sum256([]byte("end"))
	both := sha256.Sum256(append(one[:], two[:]...))
	w.equal(*w.has("k", large+"end").ChecksumSHA256, base64.StdEncoding.EncodeToString(both[:])+"-2")
}

func testPartCopy(w world) {
	data := random(1, bucket.MinPartSize)
	w.put("source", data)
	u := w.begin("k")
	in := sdk.UploadPartCopyInput{Bucket: w.bucket, Key: u.key, UploadId: u.id, CopySource: new("backups/source")}
	var parts []types.CompletedPart
	for i, span := range []*string{nil, new("bytes=10-19")} {
		in.PartNumber, in.CopySourceRange = new(int32(i+1)), span
		out, err := w.s3.UploadPartCopy(w.ctx, &in)
		w.ok(out, err)
		parts = append(parts, types.CompletedPart{PartNumber: in.PartNumber, ETag: out.CopyPartResult.ETag})
	}
	w.equal(parts[1].ETag, w.put("source", data[10:20]).ETag)
	w.refused("InvalidRange")(w.s3.UploadPartCopy(w.ctx, &in))
	w.ok(u.complete(parts...))
	w.has("k", data+data[10:20])
}
