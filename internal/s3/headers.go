package s3

import (
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/meshvault/meshvault/internal/s3/bucket"
	"github.com/meshvault/meshvault/internal/s3/checksum"
	"github.com/meshvault/meshvault/internal/s3/s3err"
)

const (
	metadataPrefix   = "x-amz-meta-"
	maxMetadata      = 2 << 10 // names without the prefix, and values
	maxStoredHeaders = 8 << 10
)

// contentHeaders are stored with an object, beside its user metadata.
var contentHeaders = []string{"cache-control", "content-disposition", "content-encoding", "content-language", "content-type", "expires"}

func (r *request) has(header string) bool { return len(r.header.Values(header)) > 0 }

func (r *request) headerIs(header, value string) bool {
	return strings.EqualFold(r.header.Get(header), value)
}

func parseNumber(name, value string) (int64, error) {
	n, err := strconv.ParseUint(value, 10, 63)
	if err != nil {
		return 0, s3err.InvalidArgument.Withf("%s must be a whole number, and not negative.", name)
	}
	return int64(n), nil
}

// storedHeaders returns the headers that a new object keeps.
func (r *request) storedHeaders() (map[string]string, error) {
	stored := map[string]string{}
	var metadata, total int
	for name, values := range r.header {
		name = strings.ToLower(name)
		value := strings.Join(values, ",")
		if name == "content-encoding" { // aws-chunked describes the request, not the object.
			codings := slices.DeleteFunc(strings.Split(value, ","), func(c string) bool { return strings.TrimSpace(c) == "aws-chunked" })
			value = strings.TrimSpace(strings.Join(codings, ","))
		}
		if short, ok := strings.CutPrefix(name, metadataPrefix); ok {
			metadata += len(short) + len(value)
		} else if value == "" || !slices.Contains(contentHeaders, name) {
			continue
		}
		total += len(name) + len(value)
		stored[name] = value
	}
	class, err := r.classLabel()
	if err != nil {
		return nil, err
	}
	if metadata > maxMetadata || total > maxStoredHeaders {
		return nil, s3err.MetadataTooLarge
	}
	return withClass(stored, class), nil
}

func (r *request) writeCondition() bucket.WriteCondition {
	return bucket.WriteCondition{IfMatch: bucket.ETags(r.header.Get("if-match")), IfNoneMatch: bucket.ETags(r.header.Get("if-none-match"))}
}

// readCondition reads the conditions whose headers start with prefix.
func (r *request) readCondition(prefix string) (c bucket.ReadCondition, err error) {
	c.IfMatch, c.IfNoneMatch = bucket.ETags(r.header.Get(prefix+"if-match")), bucket.ETags(r.header.Get(prefix+"if-none-match"))
	for name, field := range map[string]*time.Time{prefix + "if-modified-since": &c.IfModifiedSince, prefix + "if-unmodified-since": &c.IfUnmodifiedSince} {
		if r.has(name) {
			if *field, err = http.ParseTime(r.header.Get(name)); err != nil {
				return c, s3err.InvalidArgument.Withf("%s is not an HTTP date.", name)
			}
		}
	}
	return c, nil
}

func quoted(etag string) string { return `"` + etag + `"` }

func (r *request) setChecksum(sum checksum.Sum) {
	r.set(sum.Algorithm.Header(), sum.String())
	r.set("x-amz-checksum-type", string(sum.Type()))
}

// setNewVersion tells the client the ID of the version that it made. Amazon names no null version here.
func (r *request) setNewVersion(v *bucket.Version) {
	if !v.Null {
		r.set("x-amz-version-id", v.ID)
	}
}
