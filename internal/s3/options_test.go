package s3_test

import (
	"strings"
	"testing"
	"time"
)

func TestAReadIgnoresOnlyTheOptionsThatCannotChangeItsAnswer(t *testing.T) {
	s := newSite(t, nil)
	s.expect("OK", "PUT", "/backups/k", "data")
	for _, c := range []struct{ code, target, header string }{
		{"OK", "/backups/k", "x-amz-tagging-directive: ACCESS"},
		{"OK", "/backups/k", "x-amz-request-payer: requester"},
		{"OK", "/backups/k?cache=7", "x-amz-meta-a: b"},
		{"OK", "/backups?list-type=2&allow-unordered=true", "x-amz-optional-object-attributes: RestoreStatus"},
		{"NotImplemented", "/backups/k", "x-amz-server-side-encryption-customer-algorithm: AES256"},
		{"NotImplemented", "/backups?list-type=2", `if-match: "x"`},
		{"NotImplemented", "/backups/k?acl", "accept: */*"},
		{"NotImplemented", "/backups?list-type=2&marker=k", "accept: */*"},
		{"AccessDenied", "/backups/k", "x-amz-expected-bucket-owner: other"},
	} {
		s.expect(c.code, "GET", c.target, "", c.header)
	}
	s.expect("NotImplemented", "DELETE", "/backups/k?cache=7", "")
	s.has("/backups/k", "data")
}

func TestAListingHasMetadataIfItAsks(t *testing.T) {
	s := newSite(t, nil)
	s.expect("OK", "PUT", "/backups/k", "data", "x-amz-meta-mc-attrs: <a>&", "x-amz-meta-a&b: c", "content-type: text/plain")
	const want = "<UserMetadata><content-type>text/plain</content-type><X-Amz-Meta-Mc-Attrs>&lt;a&gt;&amp;</X-Amz-Meta-Mc-Attrs></UserMetadata>"
	for query, has := range map[string]bool{"list-type=2&metadata=true": true, "versions&metadata=true": true, "list-type=2": false} {
		if got := s.expect("OK", "GET", "/backups?"+query, "").body; strings.Contains(got, want) != has {
			t.Errorf("%s: %s", query, got)
		}
	}
}

func TestAStorageClassIsALabel(t *testing.T) {
	s := newSite(t, nil)
	s.expect("InvalidStorageClass", "PUT", "/backups/k", "data", "x-amz-storage-class: <cold>")
	s.expect("OK", "PUT", "/backups/source", "data", "x-amz-storage-class: ONEZONE_IA")
	for asked, shown := range map[string]string{"STANDARD_IA": "STANDARD_IA", "": "STANDARD", "GLACIER": "STANDARD"} {
		s.expect("OK", "PUT", "/backups/k/put", "data", "x-amz-storage-class: "+asked)
		s.expect("OK", "PUT", "/backups/k/copy", "", "x-amz-storage-class: "+asked, "x-amz-copy-source: backups/source")
		listing := s.expect("OK", "GET", "/backups?prefix=k/", "").body
		read, err := s.server.Client().Do(s.sign(s.request("HEAD", "/backups/k/copy", ""), time.Now()))
		if err != nil || read.Body.Close() != nil {
			t.Fatal(err)
		}
		if strings.Count(listing, "<StorageClass>"+shown+"<") != 2 || (read.Header.Get("x-amz-storage-class") == "") != (shown == "STANDARD") {
			t.Errorf("%q: %s, and %v", asked, listing, read.Header)
		}
	}
}
