package sigv4

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"hash"
	"io"
	"strconv"
	"strings"

	"github.com/meshvault/meshvault/internal/s3/s3err"
)

// The values of x-amz-content-sha256, other than a hash.
const (
	unsigned        = "UNSIGNED-PAYLOAD"
	unsignedTrailer = "STREAMING-UNSIGNED-PAYLOAD-TRAILER"
	signedChunks    = "STREAMING-AWS4-HMAC-SHA256-PAYLOAD"
	signedTrailer   = "STREAMING-AWS4-HMAC-SHA256-PAYLOAD-TRAILER"
)

// maxFraming bounds a chunk's first line, and the whole trailer.
const maxFraming = 4096

var errFraming = s3err.IncompleteBody.Withf("The body is not valid aws-chunked encoding.")

// Chunked reports whether the body is in the aws-chunked encoding.
func (v *Verified) Chunked() bool { return strings.HasPrefix(v.claim.payload, "STREAMING-") }

// Trailer is the one header that may follow a chunked body.
type Trailer struct {
	Name  string // in lower case, or empty if the body must have no trailer
	Value string // set once the body has returned io.EOF
}

// Body returns the data of a request body. It buffers no chunk, so what it returns is unchecked until it has returned io.EOF.
func (v *Verified) Body(raw io.Reader, trailer *Trailer) (io.Reader, error) {
	form := v.claim.payload
	if trailer.Name != "" && form != unsignedTrailer && form != signedTrailer {
		return nil, s3err.InvalidRequest.Withf("This value of x-amz-content-sha256 allows no trailer.")
	}
	switch form {
	case unsigned:
		return raw, nil
	case unsignedTrailer, signedChunks, signedTrailer:
		c := &chunkedBody{request: v, raw: bufio.NewReaderSize(raw, maxFraming), trailer: trailer, previous: v.claim.signature}
		if form != unsignedTrailer {
			c.hash = sha256.New()
		}
		return c, nil
	}
	want, err := hex.DecodeString(form)
	if err != nil || len(want) != sha256.Size {
		return nil, s3err.InvalidArgument.Withf("x-amz-content-sha256 is neither a SHA-256 nor a supported form of body.")
	}
	return &hashedBody{raw, sha256.New(), want}, nil
}

type hashedBody struct {
	raw  io.Reader
	hash hash.Hash
	want []byte
}

func (b *hashedBody) Read(p []byte) (int, error) {
	n, err := b.raw.Read(p)
	b.hash.Write(p[:n])
	if err == io.EOF && !bytes.Equal(b.hash.Sum(nil), b.want) {
		err = s3err.XAmzContentSHA256Mismatch
	}
	return n, err
}

type chunkedBody struct {
	request   *Verified
	raw       *bufio.Reader
	trailer   *Trailer
	hash      hash.Hash // of the current chunk, or nil if chunks are not signed
	left      uint64    // bytes of the current chunk
	signature string    // that the current chunk claims
	previous  string    // the last signature that was checked
	err       error
}

func (b *chunkedBody) Read(p []byte) (n int, err error) {
	if b.err == nil && b.left == 0 {
		b.err = b.beginChunk()
	}
	if b.err != nil {
		return 0, b.err
	}
	n, err = b.raw.Read(p[:min(uint64(len(p)), b.left)])
	b.left -= uint64(n)
	if b.hash != nil {
		b.hash.Write(p[:n])
	}
	if b.err = framingError(err); b.err == nil && b.left == 0 {
		b.err = b.endChunk()
	}
	return n, b.err
}

// beginChunk reads a chunk's first line. It returns io.EOF once the empty last chunk and the trailer have been checked.
func (b *chunkedBody) beginChunk() error {
	line, err := b.line()
	if err != nil {
		return err
	}
	size, signature, signed := strings.Cut(line, ";chunk-signature=")
	b.signature = signature
	if b.left, err = strconv.ParseUint(size, 16, 63); err != nil || signed != (b.hash != nil) {
		return errFraming
	}
	if b.left > 0 {
		return nil
	}
	if err := b.checkChunk(); err != nil {
		return err
	}
	if err := b.readTrailer(); err != nil {
		return err
	}
	return io.EOF
}

func (b *chunkedBody) endChunk() error {
	line, err := b.line()
	if err != nil {
		return err
	}
	if line != "" {
		return errFraming
	}
	return b.checkChunk()
}

func (b *chunkedBody) checkChunk() error {
	if b.hash == nil {
		return nil
	}
	err := b.request.check(b.signature, algorithm+"-PAYLOAD", b.previous, hashHex(""), hex.EncodeToString(b.hash.Sum(nil)))
	b.previous = b.signature
	b.hash.Reset()
	return err
}

func (b *chunkedBody) readTrailer() error {
	rest, err := io.ReadAll(io.LimitReader(b.raw, maxFraming+1))
	if err != nil {
		return err
	}
	if len(rest) > maxFraming {
		return s3err.MalformedTrailer
	}
	// Clients differ in how they end these lines, and in the empty lines between them.
	lines := strings.FieldsFunc(string(rest), func(r rune) bool { return r == '\r' || r == '\n' })
	var names []string
	if b.trailer.Name != "" {
		names = append(names, b.trailer.Name)
	}
	signed := b.request.claim.payload == signedTrailer
	if signed {
		names = append(names, "x-amz-trailer-signature")
	}
	if len(lines) != len(names) {
		return s3err.MalformedTrailer
	}
	values := make([]string, len(lines))
	for i, line := range lines {
		name, value, _ := strings.Cut(line, ":")
		if !strings.EqualFold(name, names[i]) {
			return s3err.MalformedTrailer
		}
		values[i] = strings.TrimSpace(value)
	}
	canonical := ""
	if b.trailer.Name != "" {
		b.trailer.Value = values[0]
		canonical = b.trailer.Name + ":" + b.trailer.Value + "\n"
	}
	if signed {
		return b.request.check(values[len(values)-1], algorithm+"-TRAILER", b.previous, hashHex(canonical))
	}
	return nil
}

func (b *chunkedBody) line() (string, error) {
	raw, err := b.raw.ReadSlice('\n')
	if err != nil {
		return "", framingError(err)
	}
	line, ok := strings.CutSuffix(string(raw), "\r\n")
	if !ok {
		return "", errFraming
	}
	return line, nil
}

// framingError keeps an early end of the raw body from looking like the end of the data.
func framingError(err error) error {
	if errors.Is(err, io.EOF) || errors.Is(err, bufio.ErrBufferFull) {
		return errFraming
	}
	return err
}
