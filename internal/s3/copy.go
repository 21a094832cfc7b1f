package s3

import (
	"errors"
	"net/url"
	"strings"

	"github.com/meshvault/meshvault/internal/s3/bucket"
	"github.com/meshvault/meshvault/internal/s3/checksum"
	"github.com/meshvault/meshvault/internal/s3/s3err"
)

// copySource is the value of x-amz-copy-source.
type copySource struct{ bucket, key, versionID string }

func parseCopySource(header string) (source copySource, err error) {
	escaped, query, hasQuery := strings.Cut(header, "?")
	path, err := url.PathUnescape(escaped)
	source.bucket, source.key, _ = strings.Cut(strings.TrimPrefix(path, "/"), "/")
	id, hasVersion := strings.CutPrefix(query, "versionId=")
	if err != nil || bucket.CheckName(source.bucket) != nil || bucket.CheckKey(source.key) != nil || hasQuery != hasVersion {
		return source, s3err.InvalidArgument.Withf("x-amz-copy-source must be BUCKET/KEY in URL encoding, with an optional ?versionId=ID.")
	}
	if source.versionID = id; hasVersion {
		return source, bucket.CheckVersionID(id)
	}
	return source, nil
}

// original is the version that a copy reads.
type original struct {
	source copySource
	// current is its ID, if it was read as the current version of its key.
	current string
	object  bucket.Object
	data    bucket.Span
}

// openOriginal opens the source of a copy, if it meets the request's conditions. The caller releases the content.
func (r *request) openOriginal() (o original, err error) {
	if o.source, err = parseCopySource(r.header.Get("x-amz-copy-source")); err != nil {
		return o, err
	}
	condition, err := r.readCondition("x-amz-copy-source-")
	if err != nil {
		return o, err
	}
	err = r.store.Read(r.ctx, bucket.ID{Owner: r.bucket.Owner, Name: o.source.bucket}, func(view bucket.View) error {
		v, err := bucket.Lookup(view, o.source.key, o.source.versionID)
		switch {
		case errors.Is(err, s3err.MethodNotAllowed):
			return s3err.InvalidRequest.Withf("A delete marker cannot be copied.")
		case err != nil:
			return err
		case condition.Check(v) != nil:
			return s3err.PreconditionFailed
		case view.Info().Versioning != "":
			r.set("x-amz-copy-source-version-id", v.PublicID())
		}
		if o.source.versionID == "" || view.Info().Versioning == "" {
			o.current = v.ID
		}
		o.object, o.data.Size = v.Object, v.Size
		o.data.Content, err = view.Open(v)
		return err
	})
	return o, err
}

// digest reads stored bytes for their ETag and checksum.
func (r *request) digest(data bucket.Span, algorithm checksum.Algorithm) (string, checksum.Sum, error) {
	if data.Size > bucket.MaxPartSize {
		return "", checksum.Sum{}, s3err.EntityTooLarge
	}
	d := newDigester(algorithm)
	err := data.Content.WriteRange(r.ctx, d, data.Offset, data.Size)
	return d.etag(), d.checksum(), err
}

type copyResult struct {
	ETag         text
	LastModified string
	Checksum     *xmlChecksum
	ChecksumType checksum.Type `xml:",omitempty"`
}

// copyObject keeps the original's ETag and checksum, so it reads no bytes unless it is asked for another algorithm.
func copyObject(r *request) error {
	put, err := r.newPut()
	if err != nil {
		return err
	}
	algorithm, err := checksum.ParseAlgorithm(r.header.Get("x-amz-checksum-algorithm"))
	if err != nil {
		return err
	}
	o, err := r.openOriginal()
	if err != nil {
		return err
	}
	defer o.data.Content.Release()
	if r.headerIs("x-amz-metadata-directive", "REPLACE") {
		o.object.Headers = put.Object.Headers
	} else if o.source == (copySource{bucket: r.bucket.Name, key: r.key}) && algorithm == "" && !r.has(classHeader) {
		return s3err.InvalidRequest.Withf("A copy of an object onto itself must replace its metadata or its checksum.")
	}
	o.object.Headers = withClass(o.object.Headers, put.Object.Headers[classHeader]) // A copy does not inherit the class.
	if algorithm != "" && algorithm != o.object.Checksum.Algorithm {
		if _, o.object.Checksum, err = r.digest(o.data, algorithm); err != nil {
			return err
		}
	}
	put.Object, put.Data = o.object, o.data
	if o.source.bucket == r.bucket.Name && o.source.key == r.key {
		put.Over = o.current
	}
	put.PlannedID = r.planID(put)
	v, err := r.addSlow(put, put.PlannedID)
	if err != nil {
		return err
	}
	return r.sendXML("CopyObjectResult", copyResult{text(quoted(v.ETag)), xmlTime(v.LastModified()), checksumXML(v.Checksum), v.Checksum.Type()})
}

// uploadPartCopy reads the range for its MD5, and stores no bytes again.
func uploadPartCopy(r *request) error {
	upload, part, err := r.newPart()
	if err != nil {
		return err
	}
	o, err := r.openOriginal()
	if err != nil {
		return err
	}
	defer o.data.Content.Release()
	if r.has("x-amz-copy-source-range") {
		asked, err := parseRange(r.header.Get("x-amz-copy-source-range"))
		switch {
		case err != nil || asked.first < 0 || asked.last < 0:
			return s3err.InvalidArgument.Withf("x-amz-copy-source-range must have the form bytes=FIRST-LAST.")
		case asked.last >= o.object.Size:
			return s3err.InvalidRange
		}
		o.data.Offset, o.data.Size = asked.first, asked.last-asked.first+1
	}
	part.Size = o.data.Size
	if part.ETag, part.Checksum, err = r.digest(o.data, upload.Algorithm); err != nil {
		return err
	}
	edit, err := r.applySlow(bucket.PutPart{Key: r.key, Part: part, Data: o.data})
	if err != nil {
		return err
	}
	return r.sendXML("CopyPartResult", copyResult{ETag: text(quoted(part.ETag)), LastModified: xmlTime(edit.AddPart.Modified), Checksum: checksumXML(part.Checksum)})
}
