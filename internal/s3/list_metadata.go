package s3

import (
	"encoding/xml"
	"maps"
	"net/http"
	"regexp"
	"slices"
	"strings"
)

// pageWithMetadata is the most objects in a listing with their headers, so that it fits into listMemory.
const pageWithMetadata = 100

// listsMetadata reports whether a listing asks for each object's headers, as MinIO's clients do to compare files' attributes.
func (r *request) listsMetadata() bool { return r.query.Get("metadata") == "true" }

// xmlMetadata has an element for each header, under the header's name.
type xmlMetadata struct{ Headers []xmlHeader }

type xmlHeader struct {
	XMLName xml.Name
	Value   string `xml:",chardata"`
}

var elementName = regexp.MustCompile(`^[a-z][a-z0-9._-]*$`)

// metadataXML leaves out the headers that XML can't spell. A HEAD has those too.
func metadataXML(headers map[string]string) *xmlMetadata {
	all := &xmlMetadata{}
	for _, name := range slices.Sorted(maps.Keys(headers)) {
		if value := headers[name]; name != classHeader && elementName.MatchString(name) && text(value).fitsXML() {
			if strings.HasPrefix(name, metadataPrefix) {
				name = http.CanonicalHeaderKey(name)
			}
			all.Headers = append(all.Headers, xmlHeader{xml.Name{Local: name}, value})
		}
	}
	return all
}
