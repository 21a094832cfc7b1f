// Package checksum has the checksums that S3 clients send with data, and derives an object's from those of its parts.
package checksum

import (
	"crypto/sha1" //nolint:gosec // Clients choose SHA-1 to detect damage.
	"crypto/sha256"
	"crypto/sha512"
	"encoding/base64"
	"hash"
	"hash/crc32"
	"strconv"
	"strings"

	"github.com/minio/crc64nvme"

	"github.com/meshvault/meshvault/internal/s3/s3err"
)

// Algorithm is an algorithm's name as S3 spells it, or empty for none.
type Algorithm string

// The supported algorithms.
const (
	CRC32     Algorithm = "CRC32"
	CRC32C    Algorithm = "CRC32C"
	CRC64NVME Algorithm = "CRC64NVME"
	SHA1      Algorithm = "SHA1"
	SHA256    Algorithm = "SHA256"
	SHA512    Algorithm = "SHA512"
)

// Algorithms lists the supported algorithms.
var Algorithms = []Algorithm{CRC32, CRC32C, CRC64NVME, SHA1, SHA256, SHA512}

var definitions = map[Algorithm]struct {
	newHash    func() hash.Hash
	polynomial uint64 // of a CRC, with its bits reversed
}{
	CRC32:     {func() hash.Hash { return crc32.NewIEEE() }, crc32.IEEE},
	CRC32C:    {func() hash.Hash { return crc32.New(crc32.MakeTable(crc32.Castagnoli)) }, crc32.Castagnoli},
	CRC64NVME: {func() hash.Hash { return crc64nvme.New() }, 0x9a6c9329ac4bc9b5},
	SHA1:      {sha1.New, 0},
	SHA256:    {sha256.New, 0},
	SHA512:    {sha512.New, 0},
}

// ParseAlgorithm reads a name in either case. An empty name is no algorithm.
func ParseAlgorithm(name string) (Algorithm, error) {
	a := Algorithm(strings.ToUpper(name))
	if _, ok := definitions[a]; !ok && a != "" {
		return "", s3err.InvalidRequest.Withf("The checksum algorithm %q is not supported.", name)
	}
	return a, nil
}

// New starts a checksum.
func (a Algorithm) New() hash.Hash { return definitions[a].newHash() }

// HeaderPrefix is followed by an algorithm's name in headers and trailers.
const HeaderPrefix = "x-amz-checksum-"

// Header is the name of the header or trailer that carries this checksum.
func (a Algorithm) Header() string { return HeaderPrefix + strings.ToLower(string(a)) }

// Parse reads a checksum as Sum.String writes it.
func (a Algorithm) Parse(text string) (Sum, error) {
	encoded, count, composite := strings.Cut(text, "-")
	digest, err := base64.StdEncoding.Strict().DecodeString(encoded)
	sum := Sum{Algorithm: a, Digest: string(digest)}
	if err == nil && composite {
		sum.Parts, err = strconv.Atoi(count)
	}
	if err != nil || len(digest) != a.New().Size() || composite && sum.Parts < 1 {
		return Sum{}, s3err.BadDigest.Withf("The value of %s is not valid.", a.Header())
	}
	return sum, nil
}

// Type says what the checksum of a multipart object covers.
type Type string

// A checksum covers the object's bytes, or the checksums of its parts.
const (
	FullObject Type = "FULL_OBJECT"
	Composite  Type = "COMPOSITE"
)

// MultipartType checks the type that an upload asks for, and gives the algorithm's default if it asks for none.
func (a Algorithm) MultipartType(asked Type) (Type, error) {
	switch {
	case a == "" && asked == "":
		return "", nil
	case asked == FullObject && definitions[a].polynomial != 0, asked == "" && a == CRC64NVME:
		return FullObject, nil
	case (asked == Composite || asked == "") && a != "" && a != CRC64NVME:
		return Composite, nil
	}
	return "", s3err.InvalidRequest.Withf("The checksum type %q cannot be used with the algorithm %q.", asked, a)
}

// Sum is a checksum. The zero value is none.
type Sum struct {
	Algorithm Algorithm
	Digest    string // raw bytes
	Parts     int    // how many parts a composite checksum covers, and otherwise 0
}

func (s Sum) String() string {
	text := base64.StdEncoding.EncodeToString([]byte(s.Digest))
	if s.Parts > 0 {
		text += "-" + strconv.Itoa(s.Parts)
	}
	return text
}

// Type says what the checksum covers. It is empty if there is no checksum.
func (s Sum) Type() Type {
	switch {
	case s.Algorithm == "":
		return ""
	case s.Parts > 0:
		return Composite
	}
	return FullObject
}

// Part is the digest and the size of one part.
type Part struct {
	Digest string
	Size   int64
}

// Join gives the checksum of an object without reading its bytes. The type must come from MultipartType.
func (a Algorithm) Join(t Type, parts []Part) Sum {
	h := a.New()
	if t == Composite {
		for _, p := range parts {
			h.Write([]byte(p.Digest))
		}
		return Sum{a, string(h.Sum(nil)), len(parts)}
	}
	return Sum{Algorithm: a, Digest: crcRing{definitions[a].polynomial, h.Size()}.join(parts)}
}
