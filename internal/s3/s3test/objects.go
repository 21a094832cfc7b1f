package s3test

import (
	"crypto/md5" //nolint:gosec // S3 defines ETags by MD5.
	"encoding/base64"
	"fmt"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	sdk "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"golang.org/x/sync/errgroup"

	"github.com/meshvault/meshvault/internal/s3/bucket"
)

func testMetadata(w world) {
	metadata := map[string]string{"mtime": "1.5", "note": "two  spaces <&>", "empty": ""}
	w.ok(w.s3.PutObject(w.ctx, &sdk.PutObjectInput{
		Bucket: w.bucket, Key: new("k"), Body: body("abc"), Metadata: metadata, ContentType: new("text/x-test"), ContentEncoding: new("br"),
	}))
	out := w.has("k", "abc")
	w.equal(out.Metadata, metadata)
	w.equal([]string{*out.ETag, *out.ContentType, *out.ContentEncoding}, []string{`"900150983cd24fb0d6963f7d28e17f72"`, "text/x-test", "br"})

	w.put("k", "")
	w.equal(len(w.has("k", "").Metadata), 0)
	w.refused("MetadataTooLarge")(w.s3.PutObject(w.ctx, &sdk.PutObjectInput{Bucket: w.bucket, Key: new("k"), Metadata: map[string]string{"a": strings.Repeat("x", 2048)}}))
}

func testKeysAreText(w world) {
	keys := []string{"a", "a/", "a//b", "a/b", "a/../b", "/a", ".", "..", " a ", "a+b", "a%2Fb", "a?b#c", "</Key>&amp;", "a\r\n\tb", "ü😀", strings.Repeat("&", bucket.MaxKey)}
	slices.Sort(keys)
	for _, key := range keys {
		w.put(key, key)
	}
	w.equal(w.listV2("", "", 3), keys)
	var all types.Delete
	for _, key := range keys {
		w.has(key, key)
		w.ok(w.s3.CopyObject(w.ctx, &sdk.CopyObjectInput{Bucket: w.bucket, Key: new("\x00\x01 +"), CopySource: new("backups/" + url.PathEscape(key))}))
		w.has("\x00\x01 +", key)
		all.Objects = append(all.Objects, types.ObjectIdentifier{Key: &key})
	}
	w.ok(w.s3.DeleteObjects(w.ctx, &sdk.DeleteObjectsInput{Bucket: w.bucket, Delete: &all}))

	out, err := w.s3.ListObjectsV2(w.ctx, &sdk.ListObjectsV2Input{Bucket: w.bucket, EncodingType: "url"})
	w.ok(out, err)
	w.equal(len(out.Contents), 1)
	w.equal(*out.Contents[0].Key, "%00%01%20%2B")
	for prefix, want := range map[string]string{"a=ü \n": "a=ü \n", "a+ ": "a%2B%20", "%41": "%2541", "\x01": "%01", "\uffff": "%EF%BF%BF"} {
		out, err := w.s3.ListObjects(w.ctx, &sdk.ListObjectsInput{Bucket: w.bucket, EncodingType: "url", Prefix: &prefix})
		w.ok(out, err)
		w.equal(*out.Prefix, want)
	}
	if out, err := w.s3.ListObjectsV2(w.ctx, &sdk.ListObjectsV2Input{Bucket: w.bucket}); err == nil {
		w.equal(*out.Contents[0].Key, "\x00\x01 +") // A parser may refuse the key, but must not be given another.
	}
	w.refused("KeyTooLongError")(w.s3.PutObject(w.ctx, &sdk.PutObjectInput{Bucket: w.bucket, Key: new(strings.Repeat("x", bucket.MaxKey+1))}))
}

// A store may compute the MD5 of a large body itself.
func testLargeDigests(w world) {
	data := random(1, 7<<20+1)
	sum := md5.Sum([]byte(data)) //nolint:gosec // S3 defines ETags by MD5.
	put := func(data string) (*sdk.PutObjectOutput, error) {
		return w.s3.PutObject(w.ctx, &sdk.PutObjectInput{Bucket: w.bucket, Key: new("k"), Body: body(data), ContentMD5: new(base64.StdEncoding.EncodeToString(sum[:]))})
	}
	w.ok(put(data))
	w.refused("BadDigest")(put(data[1:]))
	w.refused("BadDigest")(w.s3.PutObject(w.ctx, &sdk.PutObjectInput{Bucket: w.bucket, Key: new("k"), Body: body(data[1:]), ChecksumCRC32: new("AAAAAA==")}))
	w.equal(*w.has("k", data).ETag, fmt.Sprintf(`"%x"`, sum))
}

func testRanges(w world) {
	data := random(1, 300_000)
	w.put("k", data)
	for header, want := range map[string]string{
		"0-0": data[:1], "70000-200000": data[70000:200001], "299999-": data[299999:], "-5": data[299995:], "-999999": data, "5-99999999999999999999": data[5:],
	} {
		w.reads(sdk.GetObjectInput{Key: new("k"), Range: new("bytes=" + header)}, want)
	}
	w.equal(*w.reads(sdk.GetObjectInput{Key: new("k"), Range: new("bytes=1-2")}, data[1:3]).ContentRange, "bytes 1-2/300000")
	for header, code := range map[string]string{"300000-": "InvalidRange", "-0": "InvalidRange", "2-1": "InvalidArgument", "0-1,5-6": "InvalidArgument"} {
		w.refusesRead(sdk.GetObjectInput{Key: new("k"), Range: new("bytes=" + header)}, code)
	}
}

func testReadConditions(w world) {
	w.put("k", "data")
	out, key, other := w.has("k", "data"), new("k"), new(`"other"`)
	earlier := new(out.LastModified.Add(-time.Second))
	w.reads(sdk.GetObjectInput{Key: key, IfMatch: out.ETag, IfUnmodifiedSince: earlier}, "data")
	w.reads(sdk.GetObjectInput{Key: key, IfNoneMatch: other, IfModifiedSince: out.LastModified}, "data")
	w.reads(sdk.GetObjectInput{Key: key, IfModifiedSince: earlier, IfUnmodifiedSince: out.LastModified}, "data")
	w.refusesRead(sdk.GetObjectInput{Key: key, IfMatch: other}, "PreconditionFailed")
	w.refusesRead(sdk.GetObjectInput{Key: key, IfUnmodifiedSince: earlier}, "PreconditionFailed")
	w.refusesRead(sdk.GetObjectInput{Key: key, IfNoneMatch: out.ETag}, "NotModified")
	w.refusesRead(sdk.GetObjectInput{Key: key, IfModifiedSince: out.LastModified}, "NotModified")
}

func (w world) putIf(data string, match, noneMatch *string) (*sdk.PutObjectOutput, error) {
	return w.s3.PutObject(w.ctx, &sdk.PutObjectInput{Bucket: w.bucket, Key: new("k"), Body: body(data), IfMatch: match, IfNoneMatch: noneMatch})
}

func testWriteConditions(w world) {
	w.setVersioning("Enabled")
	w.refused("NoSuchKey")(w.putIf("0", new("*"), nil))
	first, err := w.putIf("1", nil, new("*"))
	w.ok(first, err)
	w.refused("PreconditionFailed")(w.putIf("2", nil, new("*")))
	w.ok(w.putIf("3", first.ETag, nil))
	w.refused("PreconditionFailed")(w.putIf("4", first.ETag, nil))
	w.refused("PreconditionFailed")(w.s3.DeleteObject(w.ctx, &sdk.DeleteObjectInput{Bucket: w.bucket, Key: new("k"), IfMatch: first.ETag}))
	w.ok(w.s3.DeleteObject(w.ctx, &sdk.DeleteObjectInput{Bucket: w.bucket, Key: new("k"), IfMatch: w.has("k", "3").ETag}))
	w.ok(w.putIf("5", nil, new("*")))
}

// Clients add to a counter by compare-and-swap. If two could win one swap, an addition would be lost.
func testConditionsAreAtomic(w world) {
	const clients, additions = 6, 10
	w.put("k", "0")
	var group errgroup.Group
	for range clients {
		group.Go(func() error {
			for done := 0; done < additions; {
				text, out, err := w.read(sdk.GetObjectInput{Key: new("k")})
				if err != nil {
					return err
				}
				n, _ := strconv.Atoi(text)
				if _, err = w.putIf(strconv.Itoa(n+1), out.ETag, nil); err == nil {
					done++
				} else if Code(err) != "PreconditionFailed" {
					return err
				}
			}
			return nil
		})
	}
	w.ok(nil, group.Wait())
	w.has("k", strconv.Itoa(clients*additions))
}

func testCopy(w world) {
	w.ok(w.s3.PutObject(w.ctx, &sdk.PutObjectInput{Bucket: w.bucket, Key: new("k"), Body: body("data"), Metadata: map[string]string{"a": "1"}}))
	in := sdk.CopyObjectInput{Bucket: w.bucket, Key: new("copy"), CopySource: new("backups/k"), CopySourceIfMatch: new(`"other"`), IfNoneMatch: new("*")}
	w.refused("PreconditionFailed")(w.s3.CopyObject(w.ctx, &in))
	in.CopySourceIfMatch = w.has("k", "data").ETag
	w.ok(w.s3.CopyObject(w.ctx, &in))
	w.refused("PreconditionFailed")(w.s3.CopyObject(w.ctx, &in))
	w.ok(w.delete("k", nil))
	w.equal(w.has("copy", "data").Metadata, map[string]string{"a": "1"})

	in = sdk.CopyObjectInput{Bucket: w.bucket, Key: new("copy"), CopySource: new("/backups/copy")}
	w.refused("InvalidRequest")(w.s3.CopyObject(w.ctx, &in))
	in.MetadataDirective, in.Metadata, in.ChecksumAlgorithm = "REPLACE", map[string]string{"b": "2"}, "SHA1"
	w.ok(w.s3.CopyObject(w.ctx, &in))
	out := w.has("copy", "data")
	w.equal(out.Metadata, in.Metadata)
	w.equal(out.ChecksumSHA1, new("oXyaqmHoChv3HQ2FCvTluqmAC70="))
}

func testBatchDelete(w world) {
	w.put("kept", "1")
	batch := types.Delete{Objects: []types.ObjectIdentifier{{Key: new("kept"), ETag: new(`"other"`)}, {Key: new("gone"), ETag: w.put("gone", "2").ETag}}}
	for i := range 998 {
		batch.Objects = append(batch.Objects, types.ObjectIdentifier{Key: new(strconv.Itoa(i))})
	}
	out, err := w.s3.DeleteObjects(w.ctx, &sdk.DeleteObjectsInput{Bucket: w.bucket, Delete: &batch})
	w.ok(out, err)
	w.equal([]int{len(out.Deleted), len(out.Errors)}, []int{999, 1})
	w.equal(*out.Errors[0].Key+" "+*out.Errors[0].Code, "kept PreconditionFailed")
	w.lacks("gone")
	batch.Objects = append(batch.Objects, types.ObjectIdentifier{Key: new("kept")})
	w.refused("MalformedXML")(w.s3.DeleteObjects(w.ctx, &sdk.DeleteObjectsInput{Bucket: w.bucket, Delete: &batch}))
	w.has("kept", "1")
}

// A copy opens its original, and commits later. A delete may come in between.
func testContentOutlivesObject(w world) {
	w.put("k", "abcdef")
	var content bucket.Content
	w.ok(nil, w.Store.Read(w.ctx, w.id(), func(view bucket.View) error {
		v, err := bucket.Lookup(view, "k", "")
		if err == nil {
			content, err = view.Open(v)
		}
		return err
	}))
	w.ok(w.delete("k", nil))
	staged, err := w.Store.Stage(w.ctx, w.id(), bucket.Place{Key: "k"}, 3, body("new"))
	w.ok(staged, err)
	staged.Release()
	w.lacks("k")

	var got strings.Builder
	w.ok(nil, content.WriteRange(w.ctx, &got, 1, 4))
	w.equal(got.String(), "bcde")
	w.ok(w.Store.Apply(w.ctx, w.id(), bucket.Put{Key: "copy", Object: bucket.Object{Size: 6}, Data: bucket.Span{Content: content, Size: 6}}))
	content.Release()
	w.has("copy", "abcdef")
}
