package deflate

import (
	"encoding/binary"
	"sort"
)

// pg_dump's custom format cuts each zlib stream into frames. Before each is a sign byte and
// a length of four bytes, and a length of zero ends the stream.
const (
	frameHeader = 5
	maxFrame    = 16 << 20
	// noFrame is the Point.Frame of bytes between streams.
	noFrame = -1
)

// A frame is a header that has been taken out at a place in what remains.
type frame struct{ at, length int }

func frameLength(b []byte) (int, bool) {
	if len(b) < frameHeader || b[0] != 0 {
		return 0, false
	}
	length := binary.LittleEndian.Uint32(b[1:])
	return int(length), length > 0 && length <= maxFrame
}

// unframe returns data without the headers of its frames. left is as Point.Frame.
func unframe(payload, data []byte, left int) (_ []byte, frames []frame) {
	for len(data) > 0 {
		if left == noFrame {
			left = nextFramedStream(data)
		}
		n := min(left, len(data))
		payload = append(payload, data[:n]...)
		data = data[n:]
		length, ok := frameLength(data)
		left = noFrame
		if ok {
			frames = append(frames, frame{len(payload), length})
			data = data[frameHeader:]
			left = length
		}
	}
	return payload, frames
}

func nextFramedStream(data []byte) int {
	for i := range len(data) - frameHeader {
		if _, ok := frameLength(data[i:]); ok && zlibHeader(data[i+frameHeader:]) {
			return i
		}
	}
	return len(data)
}

// framesBefore counts the headers that precede payload[at], or lie just at it.
func framesBefore(frames []frame, at int) int {
	return sort.Search(len(frames), func(i int) bool { return frames[i].at > at })
}

// reframe reverses unframe.
func reframe(payload []byte, frames []frame) []byte {
	if len(frames) == 0 {
		return payload
	}
	data, done := make([]byte, 0, len(payload)+frameHeader*len(frames)), 0
	for _, f := range frames {
		data = append(append(data, payload[done:f.at]...), 0)
		data, done = binary.LittleEndian.AppendUint32(data, uint32(f.length)), f.at
	}
	return append(data, payload[done:]...)
}
