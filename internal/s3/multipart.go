package s3

import (
	"net/http"
	"strings"

	"github.com/meshvault/meshvault/internal/s3/bucket"
	"github.com/meshvault/meshvault/internal/s3/checksum"
	"github.com/meshvault/meshvault/internal/s3/s3err"
)

var completeSchema = func() schema {
	s := schema{root: "CompleteMultipartUpload", names: "Part Part/PartNumber Part/ETag", elements: 1 + 4*bucket.MaxParts, bytes: 4 << 20}
	for _, a := range checksum.Algorithms {
		s.names += " Part/" + checksumElement + string(a)
	}
	return s
}()

func createMultipartUpload(r *request) (err error) {
	u := bucket.Upload{Key: r.key}
	if u.Headers, err = r.storedHeaders(); err != nil {
		return err
	}
	if u.Lock, err = r.lockHeaders(); err != nil {
		return err
	}
	if u.Algorithm, err = checksum.ParseAlgorithm(r.header.Get("x-amz-checksum-algorithm")); err != nil {
		return err
	}
	if u.ChecksumType, err = u.Algorithm.MultipartType(checksum.Type(r.header.Get("x-amz-checksum-type"))); err != nil {
		return err
	}
	edit, err := r.apply(bucket.BeginUpload{Upload: u})
	if err != nil {
		return err
	}
	r.set("x-amz-checksum-algorithm", string(u.Algorithm))
	r.set("x-amz-checksum-type", string(u.ChecksumType))
	return r.sendXML("InitiateMultipartUploadResult", struct {
		Bucket   string
		Key      text
		UploadID string `xml:"UploadId"`
	}{r.bucket.Name, text(r.key), edit.Begin.ID})
}

func (r *request) partNumber() (int, error) {
	n, err := r.number("partNumber", 0, bucket.MaxParts+1)
	if err != nil || n < 1 || n > bucket.MaxParts {
		return 0, s3err.InvalidArgument.Withf("partNumber must be from 1 to %d.", bucket.MaxParts)
	}
	return n, nil
}

// newPart returns the upload that the request adds to, and the part without its size or digests.
func (r *request) newPart() (bucket.Upload, bucket.Part, error) {
	number, err := r.partNumber()
	if err != nil {
		return bucket.Upload{}, bucket.Part{}, err
	}
	u, err := read(r, func(s bucket.State) (bucket.Upload, error) {
		return bucket.LookupUpload(s, r.key, r.query.Get("uploadId"))
	})
	return u, bucket.Part{UploadID: u.ID, Number: number}, err
}

func uploadPart(r *request) error {
	upload, part, err := r.newPart()
	if err != nil {
		return err
	}
	body, err := r.openBody(upload.Algorithm)
	if err != nil {
		return err
	}
	data, err := r.stage(body, part.Number)
	if err != nil {
		return err
	}
	defer data.Content.Release()
	part.Size, part.ETag, part.Checksum = body.size, body.etag(), body.checksum()
	r.set("ETag", quoted(part.ETag))
	r.set(part.Checksum.Algorithm.Header(), part.Checksum.String())
	_, err = r.apply(bucket.PutPart{Key: r.key, Part: part, Data: data})
	return err
}

func abortMultipartUpload(r *request) error {
	r.conn.status = http.StatusNoContent
	_, err := r.apply(bucket.AbortUpload{Key: r.key, UploadID: r.query.Get("uploadId")})
	return err
}

func completeMultipartUpload(r *request) (err error) {
	c := bucket.CompleteUpload{Key: r.key, UploadID: r.query.Get("uploadId"), ChecksumType: checksum.Type(r.header.Get("x-amz-checksum-type"))}
	c.Condition = r.writeCondition()
	if name := "x-amz-mp-object-size"; r.has(name) {
		size, err := parseNumber(name, r.header.Get(name))
		if err != nil {
			return err
		}
		c.Size = &size
	}
	if c.Checksum, err = r.checksumHeader(); err != nil {
		return err
	}
	r.header.Del(c.Checksum.Algorithm.Header()) // Here it describes the object, not the body.
	if c.Parts, err = r.readParts(); err != nil {
		return err
	}
	c.PlannedID = r.planID(c)
	v, err := r.addSlow(c, c.PlannedID)
	if err != nil {
		return err
	}
	return r.sendXML("CompleteMultipartUploadResult", struct {
		Location, Bucket string
		Key, ETag        text
		Checksum         *xmlChecksum
		ChecksumType     checksum.Type `xml:",omitempty"`
	}{r.url.String(), r.bucket.Name, text(r.key), text(quoted(v.ETag)), checksumXML(v.Checksum), v.Checksum.Type()})
}

func (r *request) readParts() ([]bucket.Part, error) {
	var document struct {
		Part []struct {
			PartNumber int
			ETag       string
			Checksums  []xmlChecksum `xml:",any"`
		}
	}
	err := r.readXML(completeSchema, &document)
	if err != nil {
		return nil, err
	}
	if len(document.Part) > bucket.MaxParts {
		return nil, s3err.MalformedXML
	}
	parts := make([]bucket.Part, len(document.Part))
	for i, p := range document.Part {
		parts[i] = bucket.Part{Number: p.PartNumber, ETag: strings.Trim(p.ETag, `"`)}
		if len(p.Checksums) > 1 {
			return nil, s3err.InvalidPart.Withf("Part %d has more than one checksum.", p.PartNumber)
		}
		for _, element := range p.Checksums {
			algorithm := checksum.Algorithm(strings.TrimPrefix(element.XMLName.Local, checksumElement)) // The schema allows no others.
			if parts[i].Checksum, err = algorithm.Parse(element.Value); err != nil {
				return nil, err
			}
		}
	}
	return parts, nil
}

func listParts(r *request) (err error) {
	type entry struct {
		PartNumber   int
		LastModified string
		ETag         text
		Size         int64
		Checksum     *xmlChecksum
	}
	answer := struct {
		Bucket                                           string
		Key                                              text
		PartNumberMarker, NextPartNumberMarker, MaxParts int
		IsTruncated                                      bool
		xmlUpload
		Part []entry
	}{Bucket: r.bucket.Name, Key: text(r.key)}
	if answer.MaxParts, err = r.number("max-parts", bucket.MaxPage, bucket.MaxPage); err != nil {
		return err
	}
	if answer.PartNumberMarker, err = r.number("part-number-marker", 0, bucket.MaxParts); err != nil {
		return err
	}
	parts, err := read(r, func(s bucket.State) (parts []bucket.Part, err error) {
		u, err := bucket.LookupUpload(s, r.key, r.query.Get("uploadId"))
		if err != nil {
			return nil, err
		}
		answer.xmlUpload = r.uploadXML(u)
		parts, answer.IsTruncated, err = bucket.ListParts(s, u, answer.PartNumberMarker, answer.MaxParts)
		return parts, err
	})
	if err != nil {
		return err
	}
	for _, p := range parts {
		answer.Part = append(answer.Part, entry{p.Number, xmlTime(p.Modified), text(quoted(p.ETag)), p.Size, checksumXML(p.Checksum)})
		answer.NextPartNumberMarker = p.Number
	}
	return r.sendXML("ListPartsResult", answer)
}

type xmlUpload struct {
	UploadID          string `xml:"UploadId"`
	Initiator, Owner  *xmlOwner
	StorageClass      string
	ChecksumAlgorithm checksum.Algorithm `xml:",omitempty"`
	ChecksumType      checksum.Type      `xml:",omitempty"`
}

func (r *request) uploadXML(u bucket.Upload) xmlUpload {
	return xmlUpload{u.ID, r.owner(), r.owner(), classOf(u.Headers), u.Algorithm, u.ChecksumType}
}

func listMultipartUploads(r *request) error {
	after := bucket.Position{Key: r.query.Get("key-marker"), ID: r.query.Get("upload-id-marker")}
	page, common, err := readPage(r, "max-uploads", after, bucket.ListUploads)
	if err != nil {
		return err
	}
	type entry struct {
		Key       text
		Initiated string
		xmlUpload
	}
	entries := make([]entry, len(page.Items))
	for i, u := range page.Items {
		entries[i] = entry{r.encodeKey(u.Key), xmlTime(u.Began), r.uploadXML(u)}
	}
	return r.sendXML("ListMultipartUploadsResult", struct {
		Bucket                   string
		KeyMarker, NextKeyMarker text
		IDMarker                 text `xml:"UploadIdMarker"`
		NextIDMarker             text `xml:"NextUploadIdMarker"`
		MaxUploads               int
		xmlPage
		Upload []entry
	}{r.bucket.Name, r.encodeKey(after.Key), r.encodeKey(page.Next.Key), text(after.ID), text(page.Next.ID), common.limit, common, entries})
}
