package s3

import (
	"bytes"
	"cmp"
	"crypto/md5" //nolint:gosec // S3 defines ETags and Content-MD5 by MD5.
	"encoding/base64"
	"errors"
	"io"
	"strconv"
	"strings"

	"github.com/meshvault/meshvault/internal/s3/bucket"
	"github.com/meshvault/meshvault/internal/s3/checksum"
	"github.com/meshvault/meshvault/internal/s3/s3err"
	"github.com/meshvault/meshvault/internal/s3/sigv4"
)

// body is a request's data. It returns io.EOF only if the length, the signature and all checksums are right.
// An MD5 that has been delegated is left to stage.
type body struct {
	*digester
	data    io.Reader
	size    int64 // or -1 if the request states none
	wantMD5 []byte
	want    checksum.Sum
	trailer sigv4.Trailer
	err     error
}

// openBody checks the headers that describe the body, and reads none of it. If an algorithm is given, the body's checksum is of that.
func (r *request) openBody(algorithm checksum.Algorithm) (b *body, err error) {
	b = &body{size: -1, trailer: sigv4.Trailer{Name: strings.ToLower(r.header.Get("x-amz-trailer"))}}
	if b.data, err = r.signature.Body(r.conn, &b.trailer); err != nil {
		return nil, err
	}
	length := "content-length"
	if r.signature.Chunked() {
		length = "x-amz-decoded-content-length"
	}
	if r.has(length) {
		if b.size, err = parseNumber(length, r.header.Get(length)); err != nil {
			return nil, err
		}
	}
	if decoded := r.header.Get("x-amz-decoded-content-length"); decoded != "" && decoded != strconv.FormatInt(b.size, 10) {
		// Otherwise the chunks' framing would be stored as data.
		return nil, s3err.InvalidRequest.Withf("The body has a decoded length, but x-amz-content-sha256 names no chunked form.")
	}
	if r.has("content-md5") {
		if b.wantMD5, err = base64.StdEncoding.DecodeString(r.header.Get("content-md5")); err != nil || len(b.wantMD5) != md5.Size {
			return nil, s3err.InvalidDigest
		}
	}
	if b.want, err = r.checksumHeader(); err != nil {
		return nil, err
	}
	inTrailer, isChecksum := strings.CutPrefix(b.trailer.Name, checksum.HeaderPrefix)
	if b.trailer.Name != "" && (!isChecksum || inTrailer == "" || b.want.Algorithm != "") {
		return nil, s3err.InvalidRequest.Withf("A trailer must be the request's only checksum.")
	}
	for _, name := range []string{string(b.want.Algorithm), inTrailer, r.header.Get("x-amz-sdk-checksum-algorithm"), r.header.Get("x-amz-checksum-algorithm")} {
		named, err := checksum.ParseAlgorithm(name)
		if err != nil {
			return nil, err
		}
		if algorithm = cmp.Or(algorithm, named); named != "" && named != algorithm {
			return nil, s3err.InvalidRequest.Withf("A checksum of %s was expected, not one of %s.", algorithm, named)
		}
	}
	b.digester = newDigester(algorithm)
	b.data = io.TeeReader(b.data, b.digester)
	return b, nil
}

// checksumHeader returns the checksum among the request's headers, if there is one.
func (r *request) checksumHeader() (sum checksum.Sum, err error) {
	for _, a := range checksum.Algorithms {
		if !r.has(a.Header()) {
			continue
		}
		if sum.Algorithm != "" {
			return sum, s3err.InvalidRequest.Withf("A request can have only one x-amz-checksum header.")
		}
		if sum, err = a.Parse(r.header.Get(a.Header())); err != nil {
			return sum, err
		}
	}
	return sum, nil
}

func (b *body) Read(p []byte) (n int, err error) {
	if b.err != nil {
		return 0, b.err
	}
	n, err = b.data.Read(p)
	switch {
	case b.size >= 0 && b.written > b.size:
		n, err = 0, s3err.IncompleteBody
	case errors.Is(err, io.EOF):
		err = cmp.Or(b.verify(), io.EOF)
	}
	b.err = err
	return n, err
}

func (b *body) verify() (err error) {
	if b.written < b.size {
		return s3err.IncompleteBody
	}
	if b.trailer.Name != "" {
		if b.want, err = b.algorithm.Parse(b.trailer.Value); err != nil {
			return err
		}
	}
	if b.want.Algorithm != "" && b.want != b.checksum() {
		return s3err.BadDigest
	}
	if b.delegated {
		return nil
	}
	return b.verifyMD5()
}

func (b *body) verifyMD5() error {
	switch {
	case b.md5.written != b.written:
		return errors.New("the store hashed only part of the body")
	case b.wantMD5 != nil && !bytes.Equal(b.wantMD5, b.md5.Sum(nil)):
		return s3err.BadDigest
	}
	return nil
}

// stage gives the body to the store, and returns the stored bytes only if the body has passed all its checks.
// That does not depend on the store, which may stop at the last byte or overlook an error. The caller releases the content.
func (r *request) stage(b *body, part int) (bucket.Span, error) {
	switch {
	case b.size < 0:
		return bucket.Span{}, s3err.MissingContentLength
	case b.size > bucket.MaxPartSize:
		return bucket.Span{}, s3err.EntityTooLarge
	}
	content, err := r.store.Stage(r.ctx, r.bucket, bucket.Place{Key: r.key, Part: part}, b.size, b)
	if err != nil {
		if b.err != nil && !errors.Is(b.err, io.EOF) {
			err = b.err
		}
		return bucket.Span{}, err
	}
	if unread, err := io.Copy(io.Discard, b); err != nil || unread > 0 {
		content.Release()
		return bucket.Span{}, cmp.Or(err, errors.New("the store staged only part of the body"))
	}
	if err := b.verifyMD5(); err != nil {
		content.Release()
		return bucket.Span{}, err
	}
	return bucket.Span{Content: content, Size: b.size}, nil
}
