package workload

import (
	"archive/zip"
	"bytes"
	"encoding/binary"
	"encoding/xml"
	"fmt"
	"io"
	"math/rand/v2"
)

// A format makes one kind of document. A seed, a size and a version always give the same bytes.
type format struct {
	pattern  string // of the name, given a number
	meanSize int
	// edited is the share of a night's files that are new versions of existing ones.
	edited float64
	write  func(w io.Writer, d document, c *corpus) error
}

var (
	officeFiles = format{"offer-%05d.docx", 120 * kb, 0.6, writeOfficeFile}
	photos      = format{"IMG_%05d.jpg", 1500 * kb, 0, writePhoto}
	scans       = format{"waybill-%05d.pdf", 400 * kb, 0, writeScan}
)

// writeOfficeFile writes a ZIP archive of deflated XML and a stored picture. Each version adds
// a paragraph, which changes the deflated text from there on and leaves the picture as it was.
func writeOfficeFile(w io.Writer, d document, c *corpus) error {
	rng := rand.New(rand.NewPCG(d.seed, 0))
	picture := jpeg(rng, d.size*rng.IntN(4)/4)
	paragraphs := make([][]byte, 1+max(0, d.size-len(picture))/150)
	for i := range paragraphs {
		paragraphs[i] = paragraph(c, rng)
	}
	for range d.version {
		at := rng.IntN(len(paragraphs))
		paragraphs[at] = append(paragraphs[at], paragraph(c, rng)...)
	}
	archive := zip.NewWriter(w)
	for _, member := range []struct {
		name    string
		method  uint16
		content []byte
	}{
		{"[Content_Types].xml", zip.Deflate, []byte(xml.Header + `<Types><Default Extension="jpeg" ContentType="image/jpeg"/></Types>`)},
		{"word/document.xml", zip.Deflate, fmt.Appendf(nil, "%s<w:document><w:body>%s</w:body></w:document>", xml.Header, bytes.Join(paragraphs, nil))},
		{"word/media/image1.jpeg", zip.Store, picture},
		{"docProps/core.xml", zip.Deflate, fmt.Appendf(nil, "%s<cp:revision>%d</cp:revision>", xml.Header, d.version)},
	} {
		out, err := archive.CreateHeader(&zip.FileHeader{Name: member.name, Method: member.method})
		if err != nil {
			return err
		}
		if _, err := out.Write(member.content); err != nil {
			return err
		}
	}
	return archive.Close()
}

func paragraph(c *corpus, rng *rand.Rand) []byte {
	b := bytes.NewBuffer(fmt.Appendf(nil, `<w:p w:rsidR="%08X"><w:r><w:t>`, rng.Uint32()))
	xml.Escape(b, c.appendProse(nil, about(rng, 300), rng))
	return append(b.Bytes(), "</w:t></w:r></w:p>"...)
}

func writePhoto(w io.Writer, d document, _ *corpus) error {
	_, err := w.Write(jpeg(rand.New(rand.NewPCG(d.seed, 0)), d.size))
	return err
}

// writeScan writes the objects of a PDF with a picture and some recognised text for each page.
func writeScan(w io.Writer, d document, c *corpus) error {
	rng := rand.New(rand.NewPCG(d.seed, 0))
	b, pages := []byte("%PDF-1.4\n%\xe2\xe3\xcf\xd3\n"), 1+d.size/(150*kb)
	for page := range pages {
		const object = "%d 0 obj\n<<%s/Length %d>>\nstream\n%s\nendstream\nendobj\n"
		picture, text := jpeg(rng, d.size/pages), c.appendLines(nil, d.size/pages/100, rng)
		b = fmt.Appendf(b, object, 2*page+1, "/Subtype/Image/Width 1654/Height 2339/Filter/DCTDecode", len(picture), picture)
		b = fmt.Appendf(b, object, 2*page+2, "", len(text), text)
	}
	_, err := w.Write(append(b, "%%EOF\n"...))
	return err
}

// jpeg returns a JPEG's markers and metadata around noise. No viewer can show it,
// but a backup cannot tell the difference, and encoding real pixels is far slower.
func jpeg(rng *rand.Rand, size int) []byte {
	metadata := fmt.Appendf(nil, "http://ns.adobe.com/xap/1.0/\x00<x:xmpmeta xmpMM:DocumentID='%x'/>%2000s", rng.Uint64(), "")
	b := []byte("\xff\xd8\xff\xe0\x00\x10JFIF\x00\x01\x01\x00\x00\x01\x00\x01\x00\x00\xff\xe1")
	b = append(binary.BigEndian.AppendUint16(b, uint16(2+len(metadata))), metadata...)
	b = append(b, "\xff\xda\x00\x08\x01\x01\x00\x00\x3f\x00"...)
	pixels := make([]byte, size)
	_, _ = newNoise(rng).Read(pixels) // never fails
	return append(append(b, bytes.ReplaceAll(pixels, []byte{0xff}, []byte{0xff, 0})...), 0xff, 0xd9)
}
