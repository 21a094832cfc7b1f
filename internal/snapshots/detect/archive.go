package detect

import (
	"bufio"
	"bytes"
	"compress/bzip2"
	"compress/gzip"
	"context"
	"errors"
	"io"
	"slices"

	"github.com/klauspost/compress/zstd"
	"github.com/pierrec/lz4/v4"
	"github.com/ulikunitz/xz/lzma"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
)

const (
	// unpackedSize is how much of an archive's content is compared with a file.
	unpackedSize = 4 << 10
	// maxWindow limits the memory that a zstd file can ask for. The formats of gzip, bzip2 and lz4 allow no more than this.
	maxWindow = 8 << 20
	// maxArchiveRead has room for the longest first block, which is the 4 MiB of lz4.
	maxArchiveRead = 4<<20 + 64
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

// archive is the first chunks of a new file that is named like a compressed one.
type archive struct {
	file   *manifest.Versions
	chunks []chunk.Name
}

// add must be given the items in the order of a diff. It ignores those of other files.
func (a *archive) add(item manifest.Item) {
	if item.File == a.file && item.Offset < maxArchiveRead {
		a.chunks = append(a.chunks, item.Name)
	}
}

// open returns the beginning of the archive's content, and reads only the chunks which that takes.
func (a *archive) open(ctx context.Context, src chunk.Source) ([]byte, error) {
	r := &chunkReader{names: a.chunks, get: func(names []chunk.Name) ([][]byte, error) { return getAll(ctx, src, names) }}
	content := unpack(r)
	return content, r.err
}

// chunkReader reads chunks in turn. It keeps the store's error, so that this is not taken for damage to an archive.
type chunkReader struct {
	get   func([]chunk.Name) ([][]byte, error)
	names []chunk.Name
	data  bytes.Reader
	err   error
}

func (r *chunkReader) Read(p []byte) (int, error) {
	if r.data.Len() == 0 && len(r.names) > 0 && r.err == nil {
		var found [][]byte
		if found, r.err = r.get(r.names[:1]); r.err != nil {
			return 0, r.err
		}
		r.names = r.names[1:]
		r.data.Reset(found[0])
	}
	return r.data.Read(p)
}

// unpack returns the beginning of an archive's content, or nothing if it is no sound archive.
func unpack(packed io.Reader) []byte {
	r, err := decoder(bufio.NewReader(packed))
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
func decoder(r *bufio.Reader) (io.Reader, error) {
	head, _ := r.Peek(zstd.HeaderMaxSize) // A file may be shorter.
	switch compressorOf(head) {
	case ".gz":
		return gzip.NewReader(r)
	case ".bz2":
		return bzip2.NewReader(r), nil
	case ".lz4":
		return lz4.NewReader(r), nil
	case ".zst":
		return zstdWithSmallWindow(head, r)
	case ".xz":
		return firstXZBlock(head, r)
	}
	return nil, errors.ErrUnsupported
}

// zstdWithSmallWindow replaces the frame's header, since `zstd --long` asks for up to 2 GiB, which the first blocks cannot use.
func zstdWithSmallWindow(head []byte, r *bufio.Reader) (io.Reader, error) {
	const magicSize, hasChecksum, oneMiB = 4, 0b100, 10 << 3
	var h zstd.Header
	if err := h.Decode(head); err != nil {
		return nil, err
	}
	header := slices.Concat(head[:magicSize], []byte{head[magicSize] & hasChecksum, oneMiB})
	if _, err := r.Discard(h.HeaderSize); err != nil {
		return nil, err
	}
	return zstd.NewReader(io.MultiReader(bytes.NewReader(header), r),
		zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(maxWindow), zstd.WithDecoderMaxMemory(maxWindow))
}

// firstXZBlock skips the headers, since xz.NewReader would allocate the dictionary of up to 4 GiB that they ask for.
func firstXZBlock(head []byte, r *bufio.Reader) (io.Reader, error) {
	const streamHeader = 12
	if len(head) <= streamHeader {
		return nil, io.ErrUnexpectedEOF
	}
	if _, err := r.Discard(streamHeader + 4*(int(head[streamHeader])+1)); err != nil {
		return nil, err
	}
	return lzma.Reader2Config{DictCap: 2 * unpackedSize}.NewReader2(r)
}
