package s3

import (
	"encoding/base64"
	"encoding/xml"
	"strings"

	"github.com/meshvault/meshvault/internal/s3/bucket"
	"github.com/meshvault/meshvault/internal/s3/checksum"
	"github.com/meshvault/meshvault/internal/s3/s3err"
	"github.com/meshvault/meshvault/internal/s3/sigv4"
)

// number reads a query parameter, and lowers it to a ceiling.
func (r *request) number(name string, absent, ceiling int) (int, error) {
	if !r.query.Has(name) {
		return absent, nil
	}
	n, err := parseNumber(name, r.query.Get(name))
	return int(min(n, int64(ceiling))), err
}

// encodeKey spells a key or a prefix in the encoding that a listing asks for.
func (r *request) encodeKey(key string) text {
	if r.query.Has("encoding-type") {
		return text(sigv4.EscapePath(key))
	}
	return text(key)
}

// xmlPage has what all listings of keys have in common.
type xmlPage struct {
	limit          int
	Prefix         text
	Delimiter      text   `xml:",omitempty"`
	EncodingType   string `xml:",omitempty"`
	IsTruncated    bool
	CommonPrefixes []struct{ Prefix text }
}

// readPage reads the page that the query asks for. limitName is the parameter that gives its size.
func readPage[T any](r *request, limitName string, after bucket.Position, list func(bucket.State, bucket.Query) (bucket.Page[T], error)) (page bucket.Page[T], common xmlPage, err error) {
	q := bucket.Query{Prefix: r.query.Get("prefix"), Delimiter: r.query.Get("delimiter"), After: after}
	if q.Limit, err = r.number(limitName, bucket.MaxPage, bucket.MaxPage); err != nil {
		return page, common, err
	}
	asked := q.Limit
	if q.Headers = []string{classHeader}; r.listsMetadata() {
		q.Limit, q.Headers = min(q.Limit, pageWithMetadata), nil
	}
	encoding := r.query.Get("encoding-type")
	if r.query.Has("encoding-type") && encoding != "url" {
		return page, common, s3err.InvalidArgument.Withf("encoding-type can only be url.")
	}
	page, err = read(r, func(s bucket.State) (bucket.Page[T], error) { return list(s, q) })
	common = xmlPage{limit: asked, Prefix: r.encodeKey(q.Prefix), Delimiter: r.encodeKey(q.Delimiter), EncodingType: encoding, IsTruncated: page.Truncated}
	for _, prefix := range page.Prefixes {
		common.CommonPrefixes = append(common.CommonPrefixes, struct{ Prefix text }{r.encodeKey(prefix)})
	}
	return page, common, err
}

// xmlEntry is an object, a version or a delete marker in a listing.
type xmlEntry struct {
	XMLName           xml.Name
	Key               text
	VersionID         string `xml:"VersionId,omitempty"`
	IsLatest          *bool
	LastModified      string
	ETag              text               `xml:",omitempty"`
	ChecksumAlgorithm checksum.Algorithm `xml:",omitempty"`
	ChecksumType      checksum.Type      `xml:",omitempty"`
	Size              *int64
	StorageClass      string `xml:",omitempty"`
	Owner             *xmlOwner
	UserMetadata      *xmlMetadata
}

func (r *request) entries(element string, items []bucket.Listed, owner *xmlOwner) []xmlEntry {
	entries := make([]xmlEntry, len(items))
	for i, v := range items {
		e := xmlEntry{XMLName: xml.Name{Local: "DeleteMarker"}, Key: r.encodeKey(v.Key), LastModified: xmlTime(v.LastModified()), Owner: owner}
		if !v.DeleteMarker {
			e.XMLName.Local, e.ETag, e.Size, e.StorageClass = element, text(quoted(v.ETag)), new(v.Size), classOf(v.Headers)
			e.ChecksumAlgorithm, e.ChecksumType = v.Checksum.Algorithm, v.Checksum.Type()
			if r.listsMetadata() {
				e.UserMetadata = metadataXML(v.Headers)
			}
		}
		entries[i] = e
	}
	return entries
}

func listObjects(r *request) error {
	marker := r.query.Get("marker")
	page, common, err := readPage(r, "max-keys", bucket.Position{Key: marker}, bucket.ListObjects)
	if err != nil {
		return err
	}
	// In this version Amazon's Java client decodes the prefix, and its Python client does not. Where one spelling suits both, they get that.
	if prefix := r.query.Get("prefix"); !strings.ContainsAny(prefix, "%+") && text(prefix).fitsXML() {
		common.Prefix = text(prefix)
	}
	return r.sendXML("ListBucketResult", struct {
		Name       string
		Marker     text
		NextMarker text `xml:",omitempty"`
		MaxKeys    int
		xmlPage
		Contents []xmlEntry
	}{r.bucket.Name, r.encodeKey(marker), r.encodeKey(page.Next.Key), common.limit, common, r.entries("Contents", page.Items, r.owner())})
}

func listObjectsV2(r *request) error {
	if r.query.Get("list-type") != "2" {
		return s3err.InvalidArgument.Withf("list-type can only be 2.")
	}
	after := bucket.Position{Key: r.query.Get("start-after")}
	if token := r.query.Get("continuation-token"); token != "" {
		key, err := base64.RawURLEncoding.DecodeString(token)
		if after.Key = string(key); err != nil || bucket.CheckKey(after.Key) != nil {
			return s3err.InvalidArgument.Withf("The continuation token is not valid.")
		}
	}
	page, common, err := readPage(r, "max-keys", after, bucket.ListObjects)
	if err != nil {
		return err
	}
	var owner *xmlOwner
	if r.query.Get("fetch-owner") == "true" {
		owner = r.owner()
	}
	return r.sendXML("ListBucketResult", struct {
		Name                  string
		StartAfter            text `xml:",omitempty"`
		ContinuationToken     []string
		NextContinuationToken string `xml:",omitempty"`
		KeyCount, MaxKeys     int
		xmlPage
		Contents []xmlEntry
	}{
		r.bucket.Name, r.encodeKey(r.query.Get("start-after")), r.query["continuation-token"], base64.RawURLEncoding.EncodeToString([]byte(page.Next.Key)),
		len(page.Items) + len(page.Prefixes), common.limit, common, r.entries("Contents", page.Items, owner),
	})
}

func listObjectVersions(r *request) error {
	after := bucket.Position{Key: r.query.Get("key-marker"), ID: r.query.Get("version-id-marker")}
	if after.ID != "" && (after.Key == "" || bucket.CheckVersionID(after.ID) != nil) {
		return s3err.InvalidArgument.Withf("version-id-marker must be a version ID, and needs a key-marker.")
	}
	page, common, err := readPage(r, "max-keys", after, bucket.ListVersions)
	if err != nil {
		return err
	}
	entries := r.entries("Version", page.Items, r.owner())
	for i, v := range page.Items {
		entries[i].VersionID, entries[i].IsLatest = v.PublicID(), new(v.Latest)
	}
	return r.sendXML("ListVersionsResult", struct {
		Name          string
		KeyMarker     text
		IDMarker      string `xml:"VersionIdMarker"`
		NextKeyMarker text   `xml:",omitempty"`
		NextIDMarker  string `xml:"NextVersionIdMarker,omitempty"`
		MaxKeys       int
		xmlPage
		Entries []xmlEntry
	}{r.bucket.Name, r.encodeKey(after.Key), after.ID, r.encodeKey(page.Next.Key), page.Next.ID, common.limit, common, entries})
}
