package s3

import (
	"bufio"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/meshvault/meshvault/internal/s3/checksum"
	"github.com/meshvault/meshvault/internal/s3/s3err"
)

const (
	namespace = "http://s3.amazonaws.com/doc/2006-03-01/"

	maxElementBytes = 8 << 10 // a key in which every byte is escaped
)

// schema bounds a request's XML document.
type schema struct {
	root     string
	names    string // the root's children, and deeper elements as PARENT/NAME, between spaces
	elements int
	bytes    int64
	optional bool // the body may be empty
}

func smallSchema(root, names string) schema {
	return schema{root: root, names: names, elements: 1 + len(strings.Fields(names)), bytes: 16 << 10}
}

// readXML decodes the body. It succeeds only once the whole body has passed its checks.
func (r *request) readXML(s schema, into any) error {
	b, err := r.openBody("")
	if err != nil {
		return err
	}
	if b.size > s.bytes {
		return s3err.MaxMessageLengthExceeded
	}
	return decodeXML(b, s, into)
}

func decodeXML(data io.Reader, s schema, into any) error {
	input := &xmlInput{Reader: bufio.NewReader(data), left: s.bytes, leftInElement: maxElementBytes}
	decoder := xml.NewTokenDecoder(&xmlTokens{schema: s, input: input, decoder: xml.NewDecoder(input)})
	err := decoder.Decode(into)
	if errors.Is(err, io.EOF) && !s.optional {
		return s3err.MalformedXML
	}
	for err == nil {
		_, err = decoder.Token()
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	if _, known := errors.AsType[*s3err.Error](err); known {
		return err
	}
	return s3err.MalformedXML
}

// xmlInput bounds the bytes of a document, and those from one start tag to the next. The decoder would collect any amount of attributes and text.
type xmlInput struct {
	*bufio.Reader
	left, leftInElement int64
}

func (in *xmlInput) ReadByte() (byte, error) {
	c, err := in.Reader.ReadByte()
	in.left--
	in.leftInElement--
	if err == nil && min(in.left, in.leftInElement) < 0 {
		err = s3err.MaxMessageLengthExceeded
	}
	return c, err
}

// xmlTokens refuses the elements that a schema does not allow, which the decoder would skip or collect without limit.
type xmlTokens struct {
	schema  schema
	input   *xmlInput
	decoder *xml.Decoder
	open    []string // the elements around the next token
	seen    int
}

func (t *xmlTokens) Token() (xml.Token, error) {
	token, err := t.decoder.Token()
	switch token := token.(type) {
	case xml.StartElement:
		t.input.leftInElement = maxElementBytes
		name, depth := token.Name.Local, len(t.open)
		if t.open = append(t.open, name); depth > 1 {
			name = t.open[depth-1] + "/" + name
		}
		switch t.seen++; {
		case depth > 0 && !hasWord(t.schema.names, name):
			return nil, s3err.NotImplemented.Withf("The element %q is not supported in this request.", name)
		case depth == 0 && (t.seen > 1 || name != t.schema.root), t.seen > t.schema.elements:
			return nil, s3err.MalformedXML
		}
	case xml.EndElement:
		t.open = t.open[:len(t.open)-1]
	}
	return token, err
}

// sendXML answers with a document.
func (r *request) sendXML(root string, document any) error {
	return r.sendElement(xml.Name{Space: namespace, Local: root}, document)
}

// beginXML begins the answer, unless applySlow has.
func (r *request) beginXML() error {
	if r.conn.started {
		return nil
	}
	r.set("Content-Type", "application/xml")
	_, err := io.WriteString(r.conn, xml.Header)
	return err
}

func (r *request) sendElement(root xml.Name, document any) error {
	if err := r.beginXML(); err != nil {
		return err
	}
	return xml.NewEncoder(r.conn).EncodeElement(document, xml.StartElement{Name: root})
}

// text is a key, a prefix or an ETag in a response. For a character that XML 1.0 forbids, encoding/xml would write U+FFFD and so name another key.
// Like Amazon, text writes a character reference. Clients whose parsers refuse that can ask for encoding-type=url.
type text string

var entities = map[rune]string{'<': "&lt;", '>': "&gt;", '&': "&amp;", '"': "&quot;"}

// fitsXML reports whether XML 1.0 allows all of its characters.
func (t text) fitsXML() bool {
	return !strings.ContainsFunc(string(t), func(c rune) bool {
		return c < ' ' && !strings.ContainsRune("\t\n\r", c) || c == 0xfffe || c == 0xffff
	})
}

func (t text) MarshalXML(e *xml.Encoder, start xml.StartElement) error {
	var escaped strings.Builder
	for _, c := range t {
		switch entity := entities[c]; {
		case entity != "":
			escaped.WriteString(entity)
		case c < ' ' || c == 0xfffe || c == 0xffff:
			fmt.Fprintf(&escaped, "&#x%X;", c)
		default:
			escaped.WriteRune(c)
		}
	}
	return e.EncodeElement(struct {
		XML string `xml:",innerxml"`
	}{escaped.String()}, start)
}

func xmlTime(t time.Time) string { return t.UTC().Format("2006-01-02T15:04:05.000Z") }

type xmlOwner struct{ ID, DisplayName text }

func (r *request) owner() *xmlOwner { return &xmlOwner{text(r.bucket.Owner), text(r.bucket.Owner)} }

// xmlChecksum is an element such as ChecksumCRC32, which is named for its algorithm.
type xmlChecksum struct {
	XMLName xml.Name
	Value   string `xml:",chardata"`
}

const checksumElement = "Checksum"

func checksumXML(sum checksum.Sum) *xmlChecksum {
	if sum.Algorithm == "" {
		return nil
	}
	return &xmlChecksum{xml.Name{Local: checksumElement + string(sum.Algorithm)}, sum.String()}
}
