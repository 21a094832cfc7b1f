package lz4

import (
	"bytes"
	"testing"

	library "github.com/pierrec/lz4/v4"
)

func FuzzBlocks(f *testing.F) {
	f.Add([]byte("a"))
	f.Add(bytes.Repeat([]byte("INSERT INTO shipments;\n"), 99))
	f.Add([]byte("\x1fa\x01\x00\xff\xff\xff"))
	f.Fuzz(func(t *testing.T, data []byte) {
		if len(Expand(nil, data)) > MaxBlock {
			t.Error("a block grew past the limit")
		}
		block, theirs := Compress(nil, data), make([]byte, len(data)+1)
		n, err := library.UncompressBlock(block, theirs)
		if err != nil || !bytes.Equal(theirs[:n], data) || !bytes.Equal(Expand(nil, block), data) {
			t.Errorf("the content did not come back: %v", err)
		}
	})
}
