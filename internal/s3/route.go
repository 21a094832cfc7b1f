package s3

import (
	"net/http"
	"net/url"
	"slices"
	"strings"
	"unicode/utf8"

	"golang.org/x/net/http/httpguts"

	"github.com/meshvault/meshvault/internal/s3/bucket"
	"github.com/meshvault/meshvault/internal/s3/checksum"
	"github.com/meshvault/meshvault/internal/s3/s3err"
	"github.com/meshvault/meshvault/internal/s3/sigv4"
)

// operation says how to recognize and serve one of S3's operations.
type operation struct {
	method   string
	selector string // a query parameter that selects it
	copies   bool   // x-amz-copy-source selects it
	serve    func(*request) error
	memory   int64
	query    string // its other query parameters, between spaces
	headers  string // its headers, of those that asksForSomething reports
}

// Groups of headers. A star stands for all user metadata.
const (
	commonHeaders     = " x-amz-date x-amz-content-sha256 x-amz-user-agent x-amz-api-version x-amz-expected-bucket-owner "
	newObjectHeaders  = " x-amz-meta-* x-amz-acl x-amz-storage-class x-amz-tagging x-amz-object-lock-mode x-amz-object-lock-retain-until-date x-amz-object-lock-legal-hold "
	writeConditions   = " if-match if-none-match "
	readHeaders       = " range if-range if-match if-none-match if-modified-since if-unmodified-since x-amz-checksum-mode x-amz-te "
	copySourceHeaders = " x-amz-copy-source x-amz-source-expected-bucket-owner x-amz-copy-source-if-match x-amz-copy-source-if-none-match" +
		" x-amz-copy-source-if-modified-since x-amz-copy-source-if-unmodified-since "
	copyDirectives   = " x-amz-metadata-directive x-amz-tagging-directive x-amz-object-annotation-directive x-amz-checksum-algorithm "
	governanceHeader = "x-amz-bypass-governance-retention"
)

var bodyHeaders = func() string {
	list := " x-amz-decoded-content-length x-amz-trailer x-amz-sdk-checksum-algorithm x-amz-checksum-algorithm "
	for _, a := range checksum.Algorithms {
		list += a.Header() + " "
	}
	return list
}()

// Groups of query parameters.
const (
	listQuery = "prefix delimiter encoding-type "
	readQuery = "versionId partNumber response-cache-control response-content-disposition response-content-encoding response-content-language response-content-type response-expires"
)

// supportedValues has the headers of which only some values are supported. The ACLs are those that give only the owner access.
// No object has tags or annotations, so either directive for them is met.
var supportedValues = map[string][]string{
	"x-amz-acl":                         {"", "private", "bucket-owner-read", "bucket-owner-full-control"},
	"x-amz-tagging":                     {""},
	"x-amz-tagging-directive":           {"COPY", "REPLACE"},
	"x-amz-object-annotation-directive": {"COPY", "EXCLUDE"},
	"x-amz-metadata-directive":          {"COPY", "REPLACE"},
	"x-amz-checksum-mode":               {"ENABLED"},
	"x-amz-object-ownership":            {"BucketOwnerEnforced"},
	"x-amz-bucket-object-lock-enabled":  {"true", "false"},
	governanceHeader:                    {"true", "false"},
}

// In each table the first match counts.
var (
	serviceOperations = []operation{
		{"GET", "", false, listBuckets, streamMemory, "prefix max-buckets continuation-token", ""},
	}
	bucketOperations = []operation{
		{"GET", "location", false, getBucketLocation, streamMemory, "", ""},
		{"GET", "versioning", false, getBucketVersioning, streamMemory, "", ""},
		{"GET", "object-lock", false, getObjectLockConfiguration, streamMemory, "", ""},
		{"GET", "uploads", false, listMultipartUploads, listMemory, listQuery + "max-uploads key-marker upload-id-marker", ""},
		{"GET", "versions", false, listObjectVersions, listMemory, listQuery + "max-keys key-marker version-id-marker metadata", ""},
		{"GET", "list-type", false, listObjectsV2, listMemory, listQuery + "max-keys continuation-token start-after fetch-owner metadata", ""},
		{"GET", "", false, listObjects, listMemory, listQuery + "max-keys marker", ""},
		{"HEAD", "", false, headBucket, streamMemory, "", ""},
		{"PUT", "versioning", false, putBucketVersioning, streamMemory, "", bodyHeaders},
		{"PUT", "object-lock", false, putObjectLockConfiguration, streamMemory, "", bodyHeaders},
		{"PUT", "", false, createBucket, streamMemory, "", bodyHeaders + "x-amz-acl x-amz-object-ownership x-amz-bucket-object-lock-enabled"},
		{"POST", "delete", false, deleteObjects, batchMemory, "", bodyHeaders + governanceHeader},
		{"DELETE", "", false, deleteBucket, streamMemory, "", ""},
	}
	objectOperations = []operation{
		{"GET", "uploadId", false, listParts, listMemory, "max-parts part-number-marker", ""},
		{"GET", "tagging", false, getObjectTagging, streamMemory, "versionId", ""},
		{"GET", "retention", false, getObjectRetention, streamMemory, "versionId", ""},
		{"GET", "legal-hold", false, getObjectLegalHold, streamMemory, "versionId", ""},
		{"GET", "", false, getObject, streamMemory, readQuery, readHeaders},
		{"HEAD", "", false, getObject, streamMemory, readQuery, readHeaders},
		{"PUT", "uploadId", true, uploadPartCopy, streamMemory, "partNumber", copySourceHeaders + "x-amz-copy-source-range"},
		{"PUT", "uploadId", false, uploadPart, streamMemory, "partNumber", bodyHeaders},
		{"PUT", "retention", false, putObjectRetention, streamMemory, "versionId", bodyHeaders + governanceHeader},
		{"PUT", "legal-hold", false, putObjectLegalHold, streamMemory, "versionId", bodyHeaders},
		{"PUT", "", true, copyObject, streamMemory, "", copySourceHeaders + newObjectHeaders + writeConditions + copyDirectives},
		{"PUT", "", false, putObject, streamMemory, "", bodyHeaders + newObjectHeaders + writeConditions},
		{"POST", "uploads", false, createMultipartUpload, streamMemory, "", newObjectHeaders + "x-amz-checksum-algorithm x-amz-checksum-type"},
		{"POST", "uploadId", false, completeMultipartUpload, batchMemory, "", bodyHeaders + writeConditions + "x-amz-checksum-type x-amz-mp-object-size"},
		{"DELETE", "uploadId", false, abortMultipartUpload, streamMemory, "", ""},
		{"DELETE", "", false, deleteObject, streamMemory, "versionId", "if-match " + governanceHeader},
	}
)

// address finds the bucket and the key in a request's host and decoded path. The longest domain that fits counts.
func address(host, path string, domains []string) (name, key string) {
	host = strings.ToLower((&url.URL{Host: host}).Hostname())
	path = strings.TrimPrefix(path, "/")
	for _, domain := range domains {
		if label, ok := strings.CutSuffix(host, "."+domain); ok && (name == "" || len(label) < len(name)) {
			name = label
		}
	}
	if name != "" && !slices.Contains(domains, host) {
		return name, path
	}
	name, key, _ = strings.Cut(path, "/")
	return name, key
}

// route finds the request's operation, and refuses the options that it lacks, unless they can't change the answer to a read.
func (r *request) route() (*operation, error) {
	if err := r.normalizeQuery(); err != nil {
		return nil, err
	}
	table := serviceOperations
	if r.bucket.Name != "" || r.key != "" {
		if err := bucket.CheckName(r.bucket.Name); err != nil {
			return nil, err
		}
		table = bucketOperations
	}
	if r.key != "" {
		if err := bucket.CheckKey(r.key); err != nil {
			return nil, err
		}
		table = objectOperations
	}
	i := slices.IndexFunc(table, func(op operation) bool {
		return op.method == r.method && (op.selector == "" || r.query.Has(op.selector)) && (!op.copies || r.has("x-amz-copy-source"))
	})
	switch {
	case i < 0 && r.method == http.MethodPost:
		return nil, s3err.NotImplemented
	case i < 0:
		return nil, s3err.MethodNotAllowed
	}
	op := &table[i]
	if err := r.checkQuery(op); err != nil {
		return nil, err
	}
	return op, r.checkHeaders(op)
}

// normalizeQuery takes the signature out of the query, and moves the headers that a presigned URL carries there.
func (r *request) normalizeQuery() error {
	for name, values := range r.query {
		switch {
		case len(values) > 1 || !utf8.ValidString(values[0]):
			return s3err.InvalidArgument.Withf("The query parameter %q must have one value, in UTF-8.", name)
		case name == "x-id" || slices.Contains(sigv4.QueryParameters, name): // Some SDKs name the operation in x-id.
			delete(r.query, name)
		case strings.HasPrefix(strings.ToLower(name), "x-amz-"):
			if !httpguts.ValidHeaderFieldName(name) || !httpguts.ValidHeaderFieldValue(values[0]) || r.has(name) && r.header.Get(name) != values[0] {
				return s3err.InvalidArgument.Withf("The query parameter %q is not valid as a header, or contradicts one.", name)
			}
			r.header.Set(name, values[0])
			delete(r.query, name)
		}
	}
	return nil
}

func (r *request) checkQuery(op *operation) error {
	for name := range r.query {
		if name != op.selector && !hasWord(op.query, name) && !(op.reads() && isHint(name, r.query.Get(name))) {
			return s3err.NotImplemented.Withf("The query parameter %q is not supported in this request.", name)
		}
	}
	if r.versionID = r.query.Get("versionId"); r.query.Has("versionId") {
		return bucket.CheckVersionID(r.versionID)
	}
	return nil
}

func (r *request) checkHeaders(op *operation) error {
	for name, values := range r.header {
		name = strings.ToLower(name)
		if !asksForSomething(name) || strings.HasPrefix(name, metadataPrefix) && hasWord(op.headers, metadataPrefix+"*") {
			continue
		}
		if op.reads() && !hasWord(commonHeaders, name) && !hasWord(op.headers, name) && !concernsReads(name) {
			continue
		}
		supported, restricted := supportedValues[name]
		switch value := values[0]; {
		case !hasWord(commonHeaders, name) && !hasWord(op.headers, name):
			return s3err.NotImplemented.Withf("The header %s is not supported in this request.", name)
		case len(values) > 1 || value == "" && strings.Contains(name, "if-"):
			return s3err.InvalidArgument.Withf("The header %s must have one value.", name)
		case restricted && !slices.ContainsFunc(supported, func(s string) bool { return strings.EqualFold(s, value) }):
			return s3err.NotImplemented.Withf("The value %q of the header %s is not supported.", value, name)
		case strings.HasSuffix(name, "-expected-bucket-owner") && value != r.bucket.Owner:
			return s3err.AccessDenied.Withf("The bucket's owner is not the expected one.")
		}
	}
	return nil
}

func (op *operation) reads() bool { return op.method == http.MethodGet || op.method == http.MethodHead }

// changedKey returns the key of the object that a write changes, or nothing. An upload changes its object only when it is completed.
func (r *request) changedKey(op *operation) string {
	if op.selector == "uploads" || op.selector == "uploadId" && op.method != http.MethodPost {
		return ""
	}
	return r.key
}

// isHint reports whether a query parameter means nothing to any operation here. One without a value, as in ?acl, names an operation that is missing.
func isHint(name, value string) bool {
	return value != "" && !slices.ContainsFunc(slices.Concat(serviceOperations, bucketOperations, objectOperations), func(op operation) bool {
		return name == op.selector || hasWord(op.query, name)
	})
}

// concernsReads reports whether a header can change the answer to a read: it is a condition, a range, a key for decryption or a credential.
func concernsReads(name string) bool {
	return !strings.HasPrefix(name, "x-amz-") || strings.HasPrefix(name, "x-amz-server-side-encryption-customer-") || name == "x-amz-security-token"
}

// asksForSomething tells the headers that change what a request means from those that proxies and HTTP libraries add.
func asksForSomething(name string) bool {
	return strings.HasPrefix(name, "x-amz-") || strings.HasPrefix(name, "if-") || name == "range" || name == "content-range"
}

func hasWord(list, word string) bool {
	for w := range strings.FieldsSeq(list) {
		if w == word {
			return true
		}
	}
	return false
}
