package s3test

import (
	"slices"

	sdk "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
)

// page merges the keys and prefixes of a page.
func (w world) page(objects []types.Object, prefixes []types.CommonPrefix, limit int32) (names []string) {
	w.Helper()
	for _, o := range objects {
		names = append(names, *o.Key)
	}
	if !slices.IsSorted(names) || len(objects)+len(prefixes) > int(limit) {
		w.Fatalf("a page of %d has %q and %d prefixes", limit, names, len(prefixes))
	}
	for _, p := range prefixes {
		names = append(names, *p.Prefix)
	}
	slices.Sort(names)
	return names
}

func (w world) listV1(prefix, delimiter string, limit int32) (names []string) {
	w.Helper()
	in := sdk.ListObjectsInput{Bucket: w.bucket, Prefix: &prefix, Delimiter: &delimiter, MaxKeys: &limit}
	for {
		out, err := w.s3.ListObjects(w.ctx, &in)
		w.ok(out, err)
		names = append(names, w.page(out.Contents, out.CommonPrefixes, limit)...)
		if in.Marker = out.NextMarker; !*out.IsTruncated {
			return names
		}
	}
}

func (w world) listV2(prefix, delimiter string, limit int32) (names []string) {
	w.Helper()
	in := sdk.ListObjectsV2Input{Bucket: w.bucket, Prefix: &prefix, Delimiter: &delimiter, MaxKeys: &limit}
	for pages := sdk.NewListObjectsV2Paginator(w.s3, &in); pages.HasMorePages(); {
		out, err := pages.NextPage(w.ctx)
		w.ok(out, err)
		names = append(names, w.page(out.Contents, out.CommonPrefixes, limit)...)
	}
	return names
}

func testListings(w world) {
	w.setVersioning("Enabled")
	keys := []string{"a", "a!", "a.b", "a/1", "a/2/x", "a/2/y", "a0", "z/1", "é"}
	for _, key := range slices.Concat(keys, keys, []string{"hidden/1"}) {
		w.put(key, "")
	}
	w.ok(w.delete("hidden/1", nil))
	for query, want := range map[[2]string][]string{
		{"", ""}:       keys,
		{"", "/"}:      {"a", "a!", "a.b", "a/", "a0", "z/", "é"},
		{"a/", "/"}:    {"a/1", "a/2/"},
		{"a/2", "/"}:   {"a/2/"},
		{"a", "/2/"}:   {"a", "a!", "a.b", "a/1", "a/2/", "a0"},
		{"hidden", ""}: nil,
	} {
		for _, limit := range []int32{1, 2, 1000} {
			w.equal(w.listV1(query[0], query[1], limit), want)
			w.equal(w.listV2(query[0], query[1], limit), want)
		}
	}
	out, err := w.s3.ListObjectsV2(w.ctx, &sdk.ListObjectsV2Input{Bucket: w.bucket, StartAfter: new("a/1"), Delimiter: new("/")})
	w.ok(out, err)
	w.equal(w.page(out.Contents, out.CommonPrefixes, 1000), []string{"a0", "z/", "é"})
	out, err = w.s3.ListObjectsV2(w.ctx, &sdk.ListObjectsV2Input{Bucket: w.bucket, StartAfter: new("a0"), Delimiter: new("/")})
	w.ok(out, err)
	w.equal(w.page(out.Contents, out.CommonPrefixes, 1000), []string{"z/", "é"})
}

func testUploadListings(w world) {
	last, first, second := w.begin("b"), w.begin("a"), w.begin("a")
	var ids []string
	in := sdk.ListMultipartUploadsInput{Bucket: w.bucket, MaxUploads: new(int32(1))}
	for pages := sdk.NewListMultipartUploadsPaginator(w.s3, &in); pages.HasMorePages(); {
		out, err := pages.NextPage(w.ctx)
		w.ok(out, err)
		w.equal(len(out.Uploads), 1)
		ids = append(ids, *out.Uploads[0].UploadId)
	}
	w.equal(ids, []string{*first.id, *second.id, *last.id})

	for _, number := range []int32{10000, 2, 10} {
		first.part(number, "data")
	}
	second.part(3, "data")
	var numbers []int32
	for pages := sdk.NewListPartsPaginator(w.s3, &sdk.ListPartsInput{Bucket: w.bucket, Key: first.key, UploadId: first.id, MaxParts: new(int32(2))}); pages.HasMorePages(); {
		out, err := pages.NextPage(w.ctx)
		w.ok(out, err)
		for _, p := range out.Parts {
			numbers = append(numbers, *p.PartNumber)
		}
	}
	w.equal(numbers, []int32{2, 10, 10000})
}
