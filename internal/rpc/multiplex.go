package rpc

import (
	"encoding/binary"
	"io"
)

// Between sites many calls share one connection, since one flow fills a long link better than
// several do. It carries the same frames, but each label begins with the number of its call:
//
//	request:  number u32 | path
//	reply:    number u32 | size of the whole reply u32
//	failure:  number u32 | code
//	cancel:   number u32
//
// A reply comes in pieces, between which other replies may pass. There is no flow control
// beyond TCP's: a caller takes every reply that it has asked for, straight into its final memory.
// journal/wire.md compares this with HTTP/2.
const (
	cancelFrame frameKind = 'X'

	numberBytes = 4
	// multiplexProtocol is the name by which TLS negotiates these frames.
	multiplexProtocol = frameProtocol + "/multiplex"
	// maxMultiplexedRequest is above the MaxBytes of every method that other sites call.
	maxMultiplexedRequest = 32 << 20
)

// numbered returns a label that begins with a number.
func numbered(number uint32, rest string) string {
	return string(binary.BigEndian.AppendUint32(nil, number)) + rest
}

// cutNumber is the inverse of numbered.
func cutNumber(label string) (number uint32, rest string, ok bool) {
	if len(label) < numberBytes {
		return 0, "", false
	}
	return binary.BigEndian.Uint32([]byte(label[:numberBytes])), label[numberBytes:], true
}

// readNumbered returns the next frame, with the call's number taken off its label.
func (fr *frameReader) readNumbered(r io.Reader) (f frame, number uint32, err error) {
	if f, err = fr.read(r); err != nil {
		return f, 0, err
	}
	var ok bool
	if number, f.label, ok = cutNumber(f.label); !ok {
		return f, 0, errFrame
	}
	return f, number, nil
}
