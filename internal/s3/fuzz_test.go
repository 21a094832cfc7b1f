package s3

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/meshvault/meshvault/internal/s3/bucket"
	"github.com/meshvault/meshvault/internal/s3/s3err"
)

// A range that is served has the bytes that net/http would serve.
func FuzzRange(f *testing.F) {
	for _, seed := range []string{"bytes=0-0", "bytes=3-", "bytes=-4", "bytes=2-99", "bytes=-", "bytes=5-1"} {
		f.Add(seed)
	}
	const data = "0123456789"
	f.Fuzz(func(t *testing.T, header string) {
		asked, err := parseRange(header)
		if err != nil {
			return
		}
		offset, size, err := asked.within(int64(len(data)))
		if err != nil {
			return
		}
		got := data[offset:][:size]
		w, r := httptest.NewRecorder(), &http.Request{Method: http.MethodGet, Header: http.Header{"Range": {header}}}
		http.ServeContent(w, r, "", time.Time{}, strings.NewReader(data))
		overflows := max(asked.first, asked.last) == 1<<63-1 // net/http refuses such a number.
		if !overflows && got != w.Body.String() {
			t.Errorf("%q gives %q, want %q", header, got, w.Body)
		}
	})
}

func FuzzCopySource(f *testing.F) {
	f.Add("a/../b+c?versionId=null")
	f.Add("/bucket/%zz?")
	f.Fuzz(func(t *testing.T, input string) {
		if source, err := parseCopySource(input); err == nil && (source.bucket == "" || source.key == "") {
			t.Errorf("%q gives %q", input, source)
		}
		source, err := parseCopySource("backups/" + url.PathEscape(input) + "?versionId=null")
		if bucket.CheckKey(input) == nil && (err != nil || source != copySource{"backups", input, "null"}) {
			t.Errorf("the key %q gives %q, %v", input, source, err)
		}
	})
}

func FuzzXML(f *testing.F) {
	f.Add(`<?xml version="1.0"?><Delete xmlns="x"><Object><Key>a&amp;<![CDATA[b]]></Key></Object><Quiet>true</Quiet></Delete>`)
	f.Add(`<!DOCTYPE a [<!ENTITY b "c">]><x:Delete></x:Delete></Delete>`)
	f.Fuzz(func(t *testing.T, input string) {
		var document struct{ Object []struct{ Key string } }
		s := deleteSchema
		s.elements, s.optional = 5, true
		err := decodeXML(strings.NewReader(input), s, &document)
		if _, known := errors.AsType[*s3err.Error](err); err != nil && !known || len(document.Object) >= s.elements {
			t.Errorf("got %d objects and %v", len(document.Object), err)
		}
		if decodeXML(io.MultiReader(strings.NewReader(input), iotest.ErrReader(s3err.BadDigest)), s, &document) == nil {
			t.Error("a body that fails its checksum was accepted")
		}
	})
}
