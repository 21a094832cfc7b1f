package s3_test

import (
	"encoding/hex"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"

	"github.com/meshvault/meshvault/internal/s3"
)

// The digests are those of "123456789", for which CRCs publish their check values.
func TestDamagedBodyIsNeverCommitted(t *testing.T) {
	s := newSite(t, nil)
	_, id, _ := strings.Cut(s.expect("OK", "POST", "/backups/k?uploads", "").body, "<UploadId>")
	id, _, _ = strings.Cut(id, "<")
	for header, code := range map[string]string{
		"x-amz-content-sha256: 15e2b0d3c33891ebb0f1ef609ec419420c20e320ce94c65fbc8c3312448eb225": "XAmzContentSHA256Mismatch",

		"content-md5: JfnnlDI7RTiF9RgfG2JNCw==":             "BadDigest",
		"x-amz-checksum-crc32: y/Q5Jg==":                    "BadDigest",
		"x-amz-checksum-crc32c: 4waSgw==":                   "BadDigest",
		"x-amz-checksum-crc64nvme: rosUhgp5mIg=":            "BadDigest",
		"x-amz-checksum-sha1: 98O8HYCOBHMq32eZZczDTKeuNEE=": "BadDigest",
	} {
		s.expect("OK", "PUT", "/backups/k", "123456789", header)
		s.expect(code, "PUT", "/backups/k", "123456780", header)
		s.expect(code, "PUT", "/backups/k", "", header)
		s.expect(code, "PUT", "/backups/k?partNumber=1&uploadId="+id, "123456780", header)
		s.expect(code, "POST", "/backups?delete", "<Delete><Object><Key>k</Key></Object></Delete>", header)
		s.has("/backups/k", "123456789")
	}
	if parts := s.expect("OK", "GET", "/backups/k?uploadId="+id, "").body; strings.Contains(parts, "<Part>") {
		t.Errorf("a damaged part was kept: %s", parts)
	}
}

func TestUnsignedChunks(t *testing.T) {
	s := newSite(t, nil)
	const chunks, trailer = "4\r\n1234\r\n5\r\n56789\r\n0\r\n", "x-amz-checksum-crc32:y/Q5Jg==\r\n\r\n"
	put := func(code, body, length string) {
		t.Helper()
		s.expect(code, "PUT", "/backups/k", body,
			"x-amz-content-sha256: STREAMING-UNSIGNED-PAYLOAD-TRAILER", "x-amz-trailer: x-amz-checksum-crc32", "x-amz-decoded-content-length: "+length)
	}
	put("BadDigest", strings.Replace(chunks, "9", "0", 1)+trailer, "9")
	put("MalformedTrailerError", chunks+"\r\n", "9")
	put("MalformedTrailerError", chunks+trailer+"more", "9")
	put("IncompleteBody", "4\r\n1234\r\n", "4")
	put("IncompleteBody", chunks+trailer, "8")
	put("IncompleteBody", chunks+trailer, "10")
	put("EntityTooLarge", chunks+trailer, "5368709121")
	s.expect("InvalidRequest", "PUT", "/backups/k", chunks+trailer, "x-amz-decoded-content-length: 9")
	s.expect("NoSuchKey", "GET", "/backups/k", "")
	put("OK", chunks+trailer, "9")
	s.has("/backups/k", "123456789")
}

func TestSignedChunks(t *testing.T) {
	s, now := newSite(t, nil), time.Now()
	r := s.request("PUT", "/backups/k", "", "x-amz-content-sha256: STREAMING-AWS4-HMAC-SHA256-PAYLOAD", "x-amz-decoded-content-length: 6")
	r.ContentLength = -1
	_, signature, _ := strings.Cut(s.sign(r, now).Header.Get("Authorization"), "Signature=")
	seed, _ := hex.DecodeString(signature)
	stream := v4.NewStreamSigner(s.credentials(), "s3", s3.Region, seed)
	chunk := func(data string) string {
		signature, err := stream.GetSignature(t.Context(), nil, []byte(data), now)
		if err != nil {
			t.Fatal(err)
		}
		return fmt.Sprintf("%x;chunk-signature=%x\r\n%s\r\n", len(data), signature, data)
	}
	put := func(code, body string) {
		t.Helper()
		r := r.Clone(t.Context())
		r.Body, r.GetBody = io.NopCloser(strings.NewReader(body)), nil
		s.check(code, r)
	}
	first, second, end := chunk("one"), chunk("two"), chunk("")
	put("SignatureDoesNotMatch", second+first+end)
	put("SignatureDoesNotMatch", first+strings.Replace(second, "two", "six", 1)+end)
	put("IncompleteBody", first+second)
	put("IncompleteBody", "6\r\nonetwo\r\n0\r\n\r\n")
	s.expect("NoSuchKey", "GET", "/backups/k", "")
	put("OK", first+second+end)
	s.has("/backups/k", "onetwo")
}
