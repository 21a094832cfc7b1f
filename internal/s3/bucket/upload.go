package bucket

import (
	"crypto/md5" //nolint:gosec // S3 defines ETags by MD5.
	"encoding/hex"
	"errors"
	"fmt"
	"time"

	"github.com/meshvault/meshvault/internal/s3/checksum"
	"github.com/meshvault/meshvault/internal/s3/s3err"
)

// The limits of uploads.
const (
	MaxParts       = 10_000
	MinPartSize    = 5 << 20 // but for the last part
	MaxPartSize    = 5 << 30 // also of an object that is written in one request
	UploadLifetime = 7 * day
)

// Upload is a multipart upload that is under way.
type Upload struct {
	Key          string
	ID           string // unique in the store, and orders the uploads of a key, oldest first
	Began        time.Time
	Headers      map[string]string
	Lock         Lock
	Algorithm    checksum.Algorithm
	ChecksumType checksum.Type
}

// Part is a part of an upload.
type Part struct {
	UploadID string
	Number   int
	Size     int64
	ETag     string
	Checksum checksum.Sum
	Modified time.Time
}

// LookupUpload returns an upload.
func LookupUpload(s State, key, id string) (Upload, error) {
	u := s.Upload(key, id)
	if u == nil {
		return Upload{}, s3err.NoSuchUpload
	}
	return *u, nil
}

// BeginUpload begins an upload, and gives it its ID and time.
type BeginUpload struct{ Upload Upload }

func (c BeginUpload) decide(s State) (Edit, error) {
	u, stamp := c.Upload, s.Stamp()
	if err := checkLock(s, u.Lock); err != nil {
		return Edit{}, err
	}
	u.ID, u.Began = fmt.Sprintf("%016x%s", stamp.Time.UnixMicro(), stamp.Write), stamp.Time.UTC()
	return Edit{Begin: &u}, nil
}

// PutPart adds or replaces a part. If the upload has an algorithm, the part's checksum must be of that.
type PutPart struct {
	Key  string
	Part Part
	Data Span
}

func (c PutPart) decide(s State) (Edit, error) {
	if _, err := LookupUpload(s, c.Key, c.Part.UploadID); err != nil {
		return Edit{}, err
	}
	c.Part.Modified = s.Stamp().Time.UTC()
	return Edit{AddPart: &c.Part, Data: c.Data}, nil
}

// AbortUpload ends an upload without an object.
type AbortUpload struct{ Key, UploadID string }

func (c AbortUpload) decide(s State) (Edit, error) {
	u, err := LookupUpload(s, c.Key, c.UploadID)
	if err != nil {
		return Edit{}, err
	}
	return Edit{End: &u}, nil
}

// CompleteUpload makes an object of an upload's parts, without reading them.
// A client that lost the answer may repeat it, for as long as the object is current.
type CompleteUpload struct {
	Key, UploadID string
	Parts         []Part // each with a number, an ETag and perhaps a checksum
	Condition     WriteCondition
	PlannedID     string `cbor:",omitzero"` // from PlanID

	// What the client expects of the object, if anything.
	Size         *int64
	Checksum     checksum.Sum
	ChecksumType checksum.Type
}

func (c CompleteUpload) decide(s State) (Edit, error) {
	c.Parts = lastOfEachNumber(c.Parts)
	u, err := LookupUpload(s, c.Key, c.UploadID)
	if errors.Is(err, s3err.NoSuchUpload) {
		return c.repeat(s)
	} else if err != nil {
		return Edit{}, err
	}
	parts, err := c.storedParts(s)
	if err != nil {
		return Edit{}, err
	}
	object := Object{ETag: multipartETag(parts), Headers: u.Headers, Layout: layoutOf(parts)}
	for i, p := range parts {
		if p.Size < MinPartSize && i < len(parts)-1 {
			return Edit{}, s3err.EntityTooSmall
		}
		object.Size += p.Size
	}
	if c.Size != nil && *c.Size != object.Size {
		return Edit{}, s3err.InvalidRequest.Withf("The parts have %d bytes, not %d.", object.Size, *c.Size)
	}
	if object.Checksum, err = c.joinChecksums(u, parts); err != nil {
		return Edit{}, err
	}
	edit, err := push(s, Version{Key: c.Key, ID: c.PlannedID, Object: object, Lock: withDefault(s, u.Lock), UploadID: u.ID, Began: u.Began}, c.Condition)
	if err != nil {
		return Edit{}, err
	}
	edit.Join, edit.End = parts, &u
	return edit, nil
}

// lastOfEachNumber drops each part that the next one replaces, as a client may list every time that it has sent a part.
func lastOfEachNumber(listed []Part) []Part {
	last := make([]Part, 0, len(listed))
	for i, p := range listed {
		if i+1 == len(listed) || listed[i+1].Number != p.Number {
			last = append(last, p)
		}
	}
	return last
}

func (c CompleteUpload) repeat(s State) (Edit, error) {
	v, err := find(s, c.Key, "")
	if err != nil {
		return Edit{}, err
	}
	if v == nil || v.UploadID == "" || v.UploadID != c.UploadID || v.ETag != multipartETag(c.Parts) {
		return Edit{}, s3err.NoSuchUpload
	}
	return Edit{Repeated: v}, nil
}

// storedParts returns the records of the parts that the client has listed.
func (c CompleteUpload) storedParts(s State) ([]Part, error) {
	if len(c.Parts) == 0 || len(c.Parts) > MaxParts {
		return nil, s3err.MalformedXML.Withf("An object has from 1 to %d parts.", MaxParts)
	}
	for i, p := range c.Parts[1:] {
		if p.Number <= c.Parts[i].Number {
			return nil, s3err.InvalidPartOrder
		}
	}
	parts := make([]Part, 0, len(c.Parts))
	for p, err := range s.Parts(c.UploadID, c.Parts[0].Number) {
		if err != nil {
			return nil, err
		}
		want := c.Parts[len(parts)]
		if p.Number < want.Number {
			continue
		}
		if p.Number != want.Number || p.ETag != want.ETag || want.Checksum.Algorithm != "" && want.Checksum != p.Checksum {
			break
		}
		if parts = append(parts, p); len(parts) == len(c.Parts) {
			return parts, nil
		}
	}
	return nil, s3err.InvalidPart.Withf("Part %d is missing, or has another ETag or checksum.", c.Parts[len(parts)].Number)
}

// joinChecksums returns the object's checksum, if either the upload or its completion names an algorithm.
func (c CompleteUpload) joinChecksums(u Upload, parts []Part) (sum checksum.Sum, err error) {
	algorithm, kind := u.Algorithm, u.ChecksumType
	if algorithm == "" {
		algorithm = c.Checksum.Algorithm
		if kind, err = algorithm.MultipartType(c.ChecksumType); err != nil || algorithm == "" {
			return sum, err
		}
	}
	if c.ChecksumType != "" && c.ChecksumType != kind {
		return sum, s3err.BadDigest.Withf("The upload began with the checksum type %s.", kind)
	}
	digests := make([]checksum.Part, len(parts))
	for i, p := range parts {
		if p.Checksum.Algorithm != algorithm {
			return sum, s3err.InvalidRequest.Withf("Part %d has no %s checksum.", p.Number, algorithm)
		}
		digests[i] = checksum.Part{Digest: p.Checksum.Digest, Size: p.Size}
	}
	sum = algorithm.Join(kind, digests)
	want := c.Checksum
	if want.Parts == 0 { // Clients may leave the count out.
		want.Parts = sum.Parts
	}
	if want.Algorithm != "" && want != sum {
		return sum, s3err.BadDigest
	}
	return sum, nil
}

// multipartETag returns the MD5 of the parts' MD5s with their count, or nothing if an ETag is not hexadecimal.
func multipartETag(parts []Part) string {
	h := md5.New() //nolint:gosec // S3 defines ETags by MD5.
	for _, p := range parts {
		digest, err := hex.DecodeString(p.ETag)
		if err != nil {
			return ""
		}
		h.Write(digest)
	}
	return fmt.Sprintf("%x-%d", h.Sum(nil), len(parts))
}
