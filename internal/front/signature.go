package front

import (
	"bytes"
	"net/http"
	"strings"
)

// marks are signatures of compressed formats that net/http does not know.
var marks = []struct {
	at         int
	mark, kind string
}{
	{4, "ftyp", "video/mp4"}, // HEIC, AVIF and QuickTime too
	{0, "\xfd7zXZ\x00", "application/x-xz"},
	{0, "\x28\xb5\x2f\xfd", "application/zstd"},
	{0, "\x04\x22\x4d\x18", "application/x-lz4"},
	{4, "1AY&SY", "application/x-bzip2"},
	{0, "II*\x00", "image/tiff"},
	{0, "MM\x00*", "image/tiff"},
	{0, "fLaC", "audio/flac"},
}

// signature names the well-known binary format, such as a photo's or an archive's, that a file begins like, if any.
func signature(head []byte) string {
	for _, m := range marks {
		if len(head) > m.at && bytes.HasPrefix(head[m.at:], []byte(m.mark)) {
			return m.kind
		}
	}
	kind := http.DetectContentType(head)
	// The signature of a bitmap is so short that noise has it now and then.
	if kind == "application/octet-stream" || kind == "image/bmp" || strings.HasPrefix(kind, "text/") {
		return ""
	}
	return kind
}

func hasSignature(head []byte) bool { return signature(head) != "" }

// takesPassword reports whether a file begins like an archive that may be encrypted.
func takesPassword(head []byte) bool {
	kind := signature(head)
	return kind == "application/zip" || kind == "application/x-rar-compressed"
}

// formatOf returns what the files of one format have in common, even of an unknown one.
func formatOf(head []byte) string {
	if kind := signature(head); kind != "" {
		return kind
	}
	return string(head[:min(len(head), 4)])
}
