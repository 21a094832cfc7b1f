package sigv4

import (
	"io"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"testing/iotest"
	"time"
)

// These values are from Amazon's published example of signed chunks with a trailer, which its Go client never sends.
const (
	exampleAuthorization = "AWS4-HMAC-SHA256 Credential=EXAMPLE/20130524/us-east-1/s3/aws4_request," +
		"SignedHeaders=content-encoding;host;x-amz-content-sha256;x-amz-date;x-amz-decoded-content-length;x-amz-storage-class;x-amz-trailer," +
		"Signature=" + exampleSignature
	exampleSignature = "106e2a8a18243abcf37539882f36619c00e2dfc72633413f02d3b74544bfeb8e"
	exampleSecret    = "wJalrXUtnFEMI/K7MDENG/bPxRfiCYEXAMPLEKEY" //nolint:gosec // It opens nothing.

	// A tilde stands for 1 KiB of data.
	exampleBody = "10000;chunk-signature=b474d8862b1487a5145d686f57f013e54db672cee1c953b3010fb58501ef5aa2\r\n" +
		"~~~~~~~~~~~~~~~~~~~~~~~~~~~~~~~~~~~~~~~~~~~~~~~~~~~~~~~~~~~~~~~~\r\n" +
		"400;chunk-signature=1c1344b170168f8e65b41376b44b20fe354e373826ccbbe2c1d40a8cae51e5c7\r\n~\r\n" +
		"0;chunk-signature=2ca2aba2005185cf7159c6277faf83795951dd77a3a99e6e65d5c9f85863f992\r\n" +
		"x-amz-checksum-crc32c:sOO8/Q==\r\n" +
		"x-amz-trailer-signature:d81f82fc3505edab99d459891051a732e8730629a2e4a59689829ca17fe2e435\r\n\r\n"
)

// verifyExample checks the example's request, which is never sent.
func verifyExample(authorization string, query url.Values) (*Verified, error) {
	claim, err := Parse(&http.Request{
		Method: http.MethodPut, Host: "s3.amazonaws.com", URL: &url.URL{Path: "/examplebucket/chunkObject.txt"},
		Header: http.Header{
			"Authorization": {authorization}, "Content-Encoding": {"aws-chunked"}, "X-Amz-Content-Sha256": {signedTrailer}, "X-Amz-Date": {"20130524T000000Z"},
			"X-Amz-Decoded-Content-Length": {"66560"}, "X-Amz-Storage-Class": {"REDUCED_REDUNDANCY"}, "X-Amz-Trailer": {"x-amz-checksum-crc32c"},
		},
	}, query)
	if err != nil {
		return nil, err
	}
	return claim.Verify(exampleSecret, time.Date(2013, 5, 24, 0, 1, 0, 0, time.UTC))
}

// acceptsBody fails the test if a body is accepted with other data or another trailer than the example's.
func acceptsBody(t *testing.T, raw string) bool {
	t.Helper()
	request, err := verifyExample(exampleAuthorization, nil)
	if err != nil {
		t.Fatal(err)
	}
	trailer := Trailer{Name: "x-amz-checksum-crc32c"}
	body, err := request.Body(iotest.HalfReader(strings.NewReader(strings.ReplaceAll(raw, "~", strings.Repeat("a", 1024)))), &trailer)
	if err != nil {
		t.Fatal(err)
	}
	data, err := io.ReadAll(body)
	if err == nil && (string(data) != strings.Repeat("a", 66560) || trailer.Value != "sOO8/Q==") {
		t.Fatalf("accepted %q", raw)
	}
	return err == nil
}

func TestSignedTrailer(t *testing.T) {
	if !acceptsBody(t, exampleBody) {
		t.Fatal("the example was refused")
	}
	for i := range len(exampleBody) - len("\r\n\r\n") {
		if acceptsBody(t, exampleBody[:i]) || acceptsBody(t, exampleBody[:i]+"?"+exampleBody[i+1:]) {
			t.Errorf("accepted a body that was cut or changed at byte %d", i)
		}
	}
}

func FuzzSignedChunks(f *testing.F) {
	f.Add(exampleBody)
	f.Fuzz(func(t *testing.T, raw string) { acceptsBody(t, raw) })
}

// How the network splits a body does not change what it means.
func FuzzUnsignedChunks(f *testing.F) {
	f.Add("3\r\nabc\r\n1\r\nd\r\n0\r\nt:v\r\n\r\n")
	f.Add("7fffffffffffffff\r\n")
	f.Fuzz(func(t *testing.T, raw string) {
		decode := func(r io.Reader) [3]any {
			trailer := Trailer{Name: "t"}
			body, _ := (&Verified{claim: &Claim{payload: unsignedTrailer}}).Body(r, &trailer)
			data, err := io.ReadAll(body)
			return [3]any{string(data), trailer.Value, err}
		}
		if whole, split := decode(strings.NewReader(raw)), decode(iotest.OneByteReader(strings.NewReader(raw))); whole != split {
			t.Errorf("got %q at once, and %q byte by byte", whole, split)
		}
	})
}

func FuzzSignature(f *testing.F) {
	f.Add(exampleAuthorization, "")
	f.Add("", "X-Amz-Algorithm=AWS4-HMAC-SHA256&X-Amz-Credential=a/20130524/r/s3/aws4_request&X-Amz-Date=20130524T000000Z&X-Amz-Expires=600&X-Amz-SignedHeaders=host&X-Amz-Signature=0")
	f.Fuzz(func(t *testing.T, authorization, rawQuery string) {
		query, _ := url.ParseQuery(rawQuery)
		if _, err := verifyExample(authorization, query); err == nil && (len(query) > 0 || !strings.Contains(authorization, exampleSignature)) {
			t.Error("accepted a request that was not signed")
		}
	})
}
