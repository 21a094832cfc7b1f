package fields

import (
	"bytes"
	"encoding/binary"
	"testing"
)

func TestAFaultEndsTheReading(t *testing.T) {
	for name, c := range map[string]struct {
		input []byte
		read  func(*Reader) uint64
	}{
		"a padded number":     {[]byte{0x81, 0, 7}, (*Reader).Uvarint},
		"a number cut short":  {[]byte{0x81}, (*Reader).Uvarint},
		"a number of 65 bits": {append(bytes.Repeat([]byte{0xff}, 9), 2, 7), (*Reader).Uvarint},
		"a number of 33 bits": {binary.AppendUvarint(nil, 1<<32+1), func(r *Reader) uint64 { return uint64(r.Uvarint32()) }},
		"past a limit":        {[]byte{5, 7}, func(r *Reader) uint64 { return uint64(r.AtMost(4)) }},
		"a limit below zero":  {[]byte{5, 7}, func(r *Reader) uint64 { return uint64(r.AtMost(-1)) }},
		"a word cut short":    {[]byte{1, 2, 3}, (*Reader).Uint64},
		"bytes cut short":     {[]byte{3, 7, 7}, func(r *Reader) uint64 { return uint64(len(r.Counted())) }},
	} {
		r := &Reader{Rest: c.input}
		if got := c.read(r); got != 0 || !r.Bad || r.More() || r.Byte() != 0 {
			t.Errorf("%s: read %d, and left %+v", name, got, r)
		}
	}
}

// FuzzReader checks that what reads without a fault encodes to the same bytes.
func FuzzReader(f *testing.F) {
	f.Add(append([]byte{0x81, 1, 2, 'h', 'i'}, bytes.Repeat([]byte{9}, 48)...))
	f.Fuzz(func(t *testing.T, input []byte) {
		r, le := &Reader{Rest: input}, binary.LittleEndian
		again := binary.AppendUvarint(nil, r.Uvarint())
		text, name := r.Counted(), r.Name()
		again = append(append(binary.AppendUvarint(again, uint64(len(text))), text...), name[:]...)
		again = append(le.AppendUint64(le.AppendUint32(again, r.Uint32()), r.Uint64()), r.Byte())
		again = append(again, r.Rest...)
		if !r.Bad && !bytes.Equal(again, input) {
			t.Errorf("%x was read as %x", input, again)
		}
	})
}
