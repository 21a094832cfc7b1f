package detect

import (
	"bytes"
	"compress/bzip2"
	"compress/gzip"
	"errors"
	"io"

	"github.com/klauspost/compress/zstd"
	"github.com/pierrec/lz4/v4"
	"github.com/ulikunitz/xz/lzma"
)

const (
	// unpackedSize is how much of an archive's content is compared with a file.
	unpackedSize = 4 << 10
	// maxWindow limits the memory that a zstd file can ask for. The formats of gzip, bzip2 and lz4 allow no more than this.
	maxWindow = 8 << 20
)

// compressors are the formats that hold one file and take no password, by extension, with the bytes that they begin with.
var compressors = map[string]string{".gz": "\x1f\x8b\x08", ".xz": "\xfd7zXZ\x00", ".zst": "\x28\xb5\x2f\xfd", ".bz2": "BZh", ".lz4": "\x04\x22\x4d\x18"}

// compressorOf returns the extension of the format that a file begins like, or "".
func compressorOf(head []byte) string {
	for extension, magic := range compressors {
		if bytes.HasPrefix(head, []byte(magic)) {
			return extension
		}
	}
	return ""
}

// unpack returns the beginning of an archive's content, given the archive's first chunk. It returns
// nothing if that chunk does not tell: it is damaged, ends within the first block, or needs too much memory.
func unpack(head []byte) []byte {
	r, err := decoder(head)
	if err != nil {
		return nil
	}
	content, err := io.ReadAll(io.LimitReader(r, unpackedSize))
	if err != nil {
		return nil
	}
	return content
}

// decoder starts no goroutine, so what it returns needs no closing.
func decoder(head []byte) (io.Reader, error) {
	switch r := bytes.NewReader(head); compressorOf(head) {
	case ".gz":
		return gzip.NewReader(r)
	case ".bz2":
		return bzip2.NewReader(r), nil
	case ".lz4":
		return lz4.NewReader(r), nil
	case ".zst":
		return zstd.NewReader(r, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(maxWindow), zstd.WithDecoderMaxMemory(maxWindow))
	case ".xz":
		return firstXZBlock(head)
	}
	return nil, errors.ErrUnsupported
}

// firstXZBlock skips the headers, since xz.NewReader would allocate the dictionary of up to 4 GiB that they ask for.
func firstXZBlock(head []byte) (io.Reader, error) {
	const streamHeader, moreFilters = 12, 0b11
	if len(head) < streamHeader+2 || head[streamHeader+1]&moreFilters != 0 {
		return nil, errors.ErrUnsupported
	}
	start := min(len(head), streamHeader+4*(int(head[streamHeader])+1))
	return lzma.Reader2Config{DictCap: 2 * unpackedSize}.NewReader2(bytes.NewReader(head[start:]))
}
