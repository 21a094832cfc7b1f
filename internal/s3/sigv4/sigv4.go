// Package sigv4 checks AWS Signature Version 4 as S3 uses it: in the Authorization header, in presigned URLs, and over request bodies.
package sigv4

import (
	"cmp"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"net/http"
	"net/mail"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/meshvault/meshvault/internal/s3/s3err"
)

const (
	algorithm  = "AWS4-HMAC-SHA256"
	timeFormat = "20060102T150405Z"
	maxSkew    = 15 * time.Minute
	maxExpiry  = 7 * 24 * 60 * 60 // seconds
)

// QueryParameters are those that make up a presigned URL's signature.
var QueryParameters = []string{"X-Amz-Algorithm", "X-Amz-Credential", "X-Amz-Date", "X-Amz-Expires", "X-Amz-SignedHeaders", "X-Amz-Signature"}

var errOtherVersion = s3err.InvalidRequest.Withf("Only Signature Version 4 is supported. Please use AWS4-HMAC-SHA256.")

// Claim is a signature that has not been checked yet.
type Claim struct {
	AccessKey string
	Region    string

	request   *http.Request
	query     url.Values
	scope     string
	headers   []string
	payload   string
	signature string
	time      time.Time
	presigned bool
	lifetime  time.Duration
}

// Signed returns when the request was signed, by its client's clock.
func (c *Claim) Signed() time.Time { return c.time }

// Presigned reports whether the signature is in the URL.
func (c *Claim) Presigned() bool { return c.presigned }

// IsSigned reports whether a request has an AWS signature of any version, valid or not.
func IsSigned(r *http.Request) bool {
	if strings.HasPrefix(r.Header.Get("Authorization"), "AWS") {
		return true
	}
	query := r.URL.Query()
	return query.Has("X-Amz-Algorithm") || query.Has("AWSAccessKeyId")
}

// Parse finds the signature of a request whose parsed query is given.
func Parse(r *http.Request, query url.Values) (*Claim, error) {
	c := &Claim{request: r, query: query, payload: r.Header.Get("X-Amz-Content-Sha256"), presigned: query.Has("X-Amz-Algorithm")}
	header := r.Header.Get("Authorization")
	switch {
	case header != "" && c.presigned:
		return nil, s3err.InvalidArgument.Withf("The request is signed both in a header and in its URL.")
	case header != "":
		return c, c.parseHeader(header)
	case c.presigned:
		return c, c.parseQuery()
	case query.Has("AWSAccessKeyId"):
		return nil, errOtherVersion
	}
	return nil, s3err.AccessDenied.Withf("The request is not signed.")
}

func (c *Claim) parseHeader(header string) error {
	list, ok := strings.CutPrefix(header, algorithm+" ")
	if !ok {
		return errOtherVersion
	}
	var err error
	if date := c.request.Header.Get("X-Amz-Date"); date != "" {
		c.time, err = time.Parse(timeFormat, date)
	} else {
		c.time, err = mail.ParseDate(c.request.Header.Get("Date"))
	}
	if err != nil {
		return s3err.AccessDenied.Withf("The request needs a valid x-amz-date or Date header.")
	}
	c.time = c.time.UTC()
	fields := map[string]string{}
	for _, field := range strings.SplitN(list, ",", 3) {
		name, value, _ := strings.Cut(strings.TrimSpace(field), "=")
		fields[name] = value
	}
	if !c.setFields(fields["Credential"], fields["SignedHeaders"], fields["Signature"]) {
		return s3err.AuthorizationHeaderMalformed
	}
	if c.payload == "" {
		return s3err.InvalidRequest.Withf("The request needs an x-amz-content-sha256 header.")
	}
	return nil
}

func (c *Claim) parseQuery() error {
	q := c.query
	if q.Get("X-Amz-Algorithm") != algorithm {
		return errOtherVersion
	}
	seconds, err := strconv.ParseInt(q.Get("X-Amz-Expires"), 10, 32)
	if err != nil || seconds > maxExpiry {
		return s3err.AuthorizationQueryParametersError.Withf("X-Amz-Expires can be at most %d seconds.", maxExpiry)
	}
	c.lifetime = time.Duration(seconds) * time.Second
	c.time, err = time.Parse(timeFormat, q.Get("X-Amz-Date"))
	if err != nil || !c.setFields(q.Get("X-Amz-Credential"), q.Get("X-Amz-SignedHeaders"), q.Get("X-Amz-Signature")) {
		return s3err.AuthorizationQueryParametersError
	}
	c.payload = cmp.Or(c.payload, q.Get("X-Amz-Content-Sha256"), unsigned)
	return nil
}

// setFields takes the fields that both forms of a signature have, and reports whether they are well formed.
func (c *Claim) setFields(credential, headers, signature string) bool {
	c.AccessKey, c.scope, _ = strings.Cut(credential, "/")
	scope := strings.SplitN(c.scope, "/", 3)
	if len(scope) != 3 || scope[0] != c.time.Format("20060102") || scope[2] != "s3/aws4_request" {
		return false
	}
	c.Region, c.headers, c.signature = scope[1], strings.Split(headers, ";"), signature
	// A header that could be named many times would make the canonical request far longer than the request.
	for i, name := range c.headers {
		if name != strings.ToLower(name) || i > 0 && name <= c.headers[i-1] {
			return false
		}
	}
	return signature != "" && slices.Contains(c.headers, "host")
}

// Verified is a request whose method, URL and headers are the ones that were signed. Its body has yet to be checked.
type Verified struct {
	claim *Claim
	key   []byte
}

// Verify checks the signature and its time. It accepts any region, and does not read the body.
func (c *Claim) Verify(secret string, now time.Time) (*Verified, error) {
	switch age := now.Sub(c.time); {
	case c.presigned && age > c.lifetime:
		return nil, s3err.AccessDenied.Withf("The URL has expired.")
	case age < -maxSkew, !c.presigned && age > maxSkew:
		return nil, s3err.RequestTimeTooSkewed
	}
	for name := range c.request.Header {
		name = strings.ToLower(name)
		// The canonical request always includes the value of x-amz-content-sha256.
		if _, signed := slices.BinarySearch(c.headers, name); !signed && strings.HasPrefix(name, "x-amz-") && name != "x-amz-content-sha256" {
			return nil, s3err.AccessDenied.Withf("The header %s is not signed.", name)
		}
	}
	v := &Verified{claim: c, key: []byte("AWS4" + secret)}
	for part := range strings.SplitSeq(c.scope, "/") {
		v.key = mac(v.key, part)
	}
	if err := v.check(c.signature, algorithm, hashHex(c.canonicalRequest())); err != nil {
		return nil, err
	}
	return v, nil
}

// check compares a signature with that of a request, a chunk or a trailer.
func (v *Verified) check(signature, kind string, lines ...string) error {
	text := strings.Join(append([]string{kind, v.claim.time.Format(timeFormat), v.claim.scope}, lines...), "\n")
	if !hmac.Equal([]byte(signature), hex.AppendEncode(nil, mac(v.key, text))) {
		return s3err.SignatureDoesNotMatch
	}
	return nil
}

func (c *Claim) canonicalRequest() string {
	lines := []string{c.request.Method, EscapePath(c.request.URL.Path), c.canonicalQuery()}
	for _, name := range c.headers {
		lines = append(lines, name+":"+c.canonicalHeader(name))
	}
	return strings.Join(append(lines, "", strings.Join(c.headers, ";"), c.payload), "\n")
}

func (c *Claim) canonicalQuery() string {
	var pairs []string
	for name, values := range c.query {
		if c.presigned && name == "X-Amz-Signature" {
			continue
		}
		for _, value := range values {
			// A zero byte stands for the equals sign, so that a name sorts before the longer names that start with it.
			pairs = append(pairs, escape(name)+"\x00"+escape(value))
		}
	}
	slices.Sort(pairs)
	return strings.ReplaceAll(strings.Join(pairs, "&"), "\x00", "=")
}

func (c *Claim) canonicalHeader(name string) string {
	r := c.request
	// net/http takes these out of the header map.
	switch {
	case name == "host":
		return r.Host
	case name == "transfer-encoding":
		return strings.Join(r.TransferEncoding, ",")
	case name == "expect" && r.ProtoMajor == 2:
		return "100-continue"
	}
	value := strings.Join(r.Header.Values(name), ",")
	return strings.Join(strings.FieldsFunc(value, func(r rune) bool { return r == ' ' || r == '\t' }), " ")
}

// EscapePath percent-encodes every byte but slashes and the unreserved characters of RFC 3986.
func EscapePath(path string) string { return strings.ReplaceAll(escape(path), "%2F", "/") }

func escape(s string) string { return strings.ReplaceAll(url.QueryEscape(s), "+", "%20") }

func mac(key []byte, text string) []byte {
	h := hmac.New(sha256.New, key)
	h.Write([]byte(text))
	return h.Sum(nil)
}

func hashHex(text string) string {
	sum := sha256.Sum256([]byte(text))
	return hex.EncodeToString(sum[:])
}
