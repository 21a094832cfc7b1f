package deflate

import (
	"bytes"
	"encoding/binary"
	"slices"
)

// Layout says where a file's streams are.
type Layout uint8

const (
	// Plain files are their own content.
	Plain Layout = iota
	// Scattered streams lie anywhere, each after a header of gzip, zip or zlib.
	Scattered
	// Framed streams are those of pg_dump's custom format.
	Framed
	// LZ4 files have blocks of that format in place of streams.
	LZ4
	// Zstd files are for package zstandard.
	Zstd
	// Clustered streams are those of a qcow2 image.
	Clustered
)

// probeSize is how much content Sniff looks at.
const probeSize = 64 << 10

// Sniff returns the layout of a file that begins with head. It is Plain unless the
// file is of a kind that holds deflate streams, and those seem to compress.
func Sniff(head []byte) Layout {
	begins := func(magic string) bool { return bytes.HasPrefix(head, []byte(magic)) }
	const pgVersion, pgMethod = 6, 11
	switch {
	case isFastLZ4(head):
		return LZ4
	case isCompressedQcow(head):
		return Clustered
	case isCompressedVMDK(head):
		return Scattered
	case begins("PGDMP") && len(head) > pgMethod+1:
		// From version 1.15 a byte names the method, and before that a signed number gives zlib's level.
		if head[pgVersion] >= 15 && head[pgMethod] == 1 || head[pgVersion] < 15 && head[pgMethod+1] != 0 {
			return Framed
		}
	case begins("\x1f\x8b\x08"), begins("PK\x03\x04"), begins("%PDF-"), IsTar(head):
		// What hardly compresses may be compressed files, as in a war.
		var outer, inner Piece
		if outer.expands(head) || !bytes.HasPrefix(head, outer.Content) && inner.expands(outer.Content) {
			return Scattered
		}
	}
	return Plain
}

// expands opens the beginning of data, and reports whether its streams seem to compress.
func (p *Piece) expands(data []byte) bool {
	p.Open(data, Point{Layout: Scattered}, Limits{Until: len(data), Content: probeSize})
	return len(p.Content) > p.Size+p.Size/8 || p.cutShort
}

// IsTar reports whether a file that begins with head is a tar archive. Any of its members may be compressed.
func IsTar(head []byte) bool {
	const magic = 257
	return len(head) > magic && bytes.HasPrefix(head[magic:], []byte("ustar"))
}

// Defeats returns the name of the compression or encryption with which a file begins, if it is
// one that hides all likeness between two versions and that this package can't see through.
func Defeats(head []byte) string {
	for _, kind := range []struct{ magic, name string }{
		{"\x28\xb5\x2f\xfd", "zstd"}, {"\xfd7zXZ\x00", "xz"}, {"BZh", "bzip2"}, {lz4Magic, "lz4"}, {"7z\xbc\xaf\x27\x1c", "7-Zip"},
		{"Rar!\x1a\x07", "RAR"}, {"age-encryption.org/", "age"}, {"Salted__", "openssl"}, {"-----BEGIN PGP MESSAGE", "OpenPGP"},
	} {
		if bytes.HasPrefix(head, []byte(kind.magic)) && !isFastLZ4(head) {
			return kind.name
		}
	}
	const pgVersion, pgMethod = 6, 11
	if bytes.HasPrefix(head, []byte("PGDMP")) && len(head) > pgMethod && head[pgVersion] >= 15 {
		return map[byte]string{2: "lz4", 3: "zstd"}[head[pgMethod]]
	}
	return ""
}

// nextStream returns where in data a stream may begin, whose header begins before until.
func nextStream(data []byte, until int) (header, stream int, ok bool) {
	for i, b := range data[:until] {
		if b != 0x1f && b != 'P' && b != 0x78 {
			continue
		}
		if n, ok := streamAt(data[i:]); ok {
			return i, i + n, true
		}
	}
	return 0, 0, false
}

// streamAt returns the length of the header with which b begins.
func streamAt(b []byte) (int, bool) {
	const gzipHeader, zipHeader, zipMethod, zipName, zipExtra = 10, 30, 8, 26, 28
	number := func(at int) int { return int(binary.LittleEndian.Uint16(b[at:])) }
	switch {
	case zlibHeader(b):
		return 2, true
	case len(b) > zipHeader && string(b[:4]) == "PK\x03\x04":
		n := zipHeader + number(zipName) + number(zipExtra)
		return n, number(zipMethod) == 8 && n < len(b)
	case len(b) <= gzipHeader+2 || string(b[:3]) != "\x1f\x8b\x08":
		return 0, false
	}
	const checksum, extra, name, comment, longestText = 2, 4, 8, 16, 1024
	flags, n := b[3], gzipHeader
	if flags&extra != 0 {
		n += 2 + number(n)
	}
	for _, text := range []byte{name, comment} {
		if flags&text != 0 && n < len(b) {
			n += 1 + bytes.IndexByte(b[n:min(len(b), n+longestText)], 0)
		}
	}
	if flags&checksum != 0 {
		n += 2
	}
	return n, n < len(b)
}

// zlibHeader accepts only a window of 32 KiB. Others are rare, and would make for many false starts.
func zlibHeader(b []byte) bool {
	return len(b) > 2 && b[0] == 0x78 && slices.Contains([]byte{0x01, 0x5e, 0x9c, 0xda}, b[1])
}
