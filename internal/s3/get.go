package s3

import (
	"cmp"
	"fmt"
	"net/http"
	"strconv"
	"strings"

	"golang.org/x/net/http/httpguts"

	"github.com/meshvault/meshvault/internal/s3/bucket"
	"github.com/meshvault/meshvault/internal/s3/s3err"
)

// getObject also serves HeadObject.
func getObject(r *request) error {
	condition, err := r.readCondition("")
	if err != nil {
		return err
	}
	var v bucket.Version
	var content bucket.Content
	err = r.store.Read(r.ctx, r.bucket, func(view bucket.View) (err error) {
		v, err = bucket.Lookup(view, r.key, r.versionID)
		r.identify(view.Info(), v)
		if err != nil {
			return err
		}
		if err := condition.Check(v); err != nil || r.method == http.MethodHead {
			return err
		}
		content, err = view.Open(v)
		return err
	})
	if content != nil {
		defer content.Release()
	}
	if err != nil {
		return err
	}
	offset, size, err := r.selectBytes(v)
	if err != nil {
		return err
	}
	r.set("Content-Length", strconv.FormatInt(size, 10))
	if size == v.Size && !r.has("range") && r.has("x-amz-checksum-mode") {
		r.setChecksum(v.Checksum)
	}
	if err := r.describe(v); err != nil || content == nil {
		return err
	}
	return content.WriteRange(r.ctx, r.conn, offset, size)
}

// identify says which version a read has found, if any. Refusals have these headers too.
func (r *request) identify(info bucket.Info, v bucket.Version) {
	header := r.conn.Header()
	if v.ID == "" {
		header.Set("x-amz-delete-marker", "false")
		return
	}
	header.Set("Last-Modified", v.LastModified().UTC().Format(http.TimeFormat))
	if info.Versioning != "" {
		header.Set("x-amz-version-id", v.PublicID())
	}
	if v.DeleteMarker {
		header.Set("x-amz-delete-marker", "true")
	} else {
		header.Set("ETag", quoted(v.ETag))
	}
}

// selectBytes finds the range or the part that the request asks for, and marks the response as partial if there is one.
func (r *request) selectBytes(v bucket.Version) (offset, size int64, err error) {
	validator := r.header.Get("if-range")
	switch {
	case r.query.Has("partNumber") && r.has("range"):
		return 0, 0, s3err.InvalidRequest.Withf("A request cannot have both a range and a part number.")
	case r.query.Has("partNumber"):
		number, err := r.partNumber()
		if err != nil {
			return 0, 0, err
		}
		if v.Layout.Parts > 0 {
			r.set("x-amz-mp-parts-count", strconv.Itoa(v.Layout.Parts))
		}
		if offset, size, err = v.PartRange(number); err != nil || size == 0 {
			return 0, 0, err
		}
	case r.has("range") && (validator == "" || validator == quoted(v.ETag)):
		// A date in If-Range never matches, since two versions can be written in one second.
		asked, err := parseRange(r.header.Get("range"))
		if err != nil {
			return 0, 0, err
		}
		if offset, size, err = asked.within(v.Size); err != nil {
			r.conn.Header().Set("Content-Range", fmt.Sprintf("bytes */%d", v.Size))
			return 0, 0, err
		}
	default:
		return 0, v.Size, nil
	}
	r.conn.status = http.StatusPartialContent
	r.set("Content-Range", fmt.Sprintf("bytes %d-%d/%d", offset, offset+size-1, v.Size))
	return offset, size, nil
}

// describe sets the headers that are stored with a version, or that the query gives in their place.
func (r *request) describe(v bucket.Version) error {
	r.set("Accept-Ranges", "bytes")
	r.set("Content-Type", "binary/octet-stream")
	// A stored page must run no script in the browser that follows a presigned URL.
	r.set("Content-Security-Policy", "sandbox")
	for _, name := range contentHeaders {
		override := r.query.Get("response-" + name)
		if !httpguts.ValidHeaderFieldValue(override) {
			return s3err.InvalidArgument.Withf("response-%s is not valid as a header.", name)
		}
		r.set(name, cmp.Or(override, v.Headers[name]))
	}
	for name, value := range v.Headers {
		if strings.HasPrefix(name, metadataPrefix) {
			r.conn.onSuccess[name] = []string{value} // In lower case, since some clients show names as they arrive.
		}
	}
	r.set(classHeader, v.Headers[classHeader])
	r.setLock(v.Lock)
	return nil
}

// getObjectTagging answers that an object has no tags, since none can be set. Clients ask before they copy.
func getObjectTagging(r *request) error {
	if _, err := read(r, func(s bucket.State) (bucket.Version, error) { return bucket.Lookup(s, r.key, r.versionID) }); err != nil {
		return err
	}
	return r.sendXML("Tagging", struct{ TagSet struct{} }{})
}
