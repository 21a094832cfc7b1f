package rpc

import (
	"encoding/binary"
	"errors"
	"io"
	"math"
)

// Inside a site, and from hosts, a connection carries one call at a time in these
// frames. They cost a fraction of HTTP's CPU; see journal/small-calls.md.
//
//	+------+--------------+-----------+-------+------+
//	| kind | label length | body size | label | body |
//	+------+--------------+-----------+-------+------+
//	   1          1             4
//
// The client sends a request. The node answers with a heartbeat now and then while
// the call lasts, and then with a reply or a failure. After a call that opens a
// Feed, the client sends only messages, and the node only a heartbeat when asked.
type frameKind byte

const (
	requestFrame frameKind = 'Q' // The label is the method's path.
	purposeFrame frameKind = 'P' // The label is the Purpose of all later requests.
	replyFrame   frameKind = 'R'
	failureFrame frameKind = 'F' // The label is the Code, and the body the message.
	readyFrame   frameKind = '+' // a heartbeat
	unreadyFrame frameKind = '-' // a heartbeat of a node that can't serve at present
	// These two tell a host when the node begins to read a large request, and when it has all of it.
	admittedFrame frameKind = '['
	receivedFrame frameKind = ']'
	// A Feed's messages that are written together end with the second kind. A label asks for a heartbeat.
	messageFrame     frameKind = 'm'
	lastMessageFrame frameKind = 'M'

	// A node asks whether the caller of a Change still waits, and a client that does says so.
	askFrame   frameKind = '?'
	stillFrame frameKind = '!'

	frameHeaderBytes = 6
)

// frameProtocol is the name by which TLS negotiates the frames.
const frameProtocol = "meshvault/" + protocolVersion

var errFrame = errors.New("the other end sent a frame out of turn")

// frame is all that comes before a body.
type frame struct {
	kind  frameKind
	label string
	size  int64
}

// fits reports whether the frame can be encoded.
func (f frame) fits() bool { return len(f.label) <= math.MaxUint8 && f.size <= math.MaxUint32 }

func (f frame) append(b []byte) []byte {
	b = append(b, byte(f.kind), byte(len(f.label)))
	return append(binary.BigEndian.AppendUint32(b, uint32(f.size)), f.label...)
}

// frameReader keeps the scratch space for reading one connection's frames.
type frameReader struct{ scratch [math.MaxUint8]byte }

func (fr *frameReader) read(r io.Reader) (frame, error) {
	header := fr.scratch[:frameHeaderBytes]
	if _, err := io.ReadFull(r, header); err != nil {
		return frame{}, err
	}
	f := frame{kind: frameKind(header[0]), size: int64(binary.BigEndian.Uint32(header[2:]))}
	label := fr.scratch[:header[1]]
	_, err := io.ReadFull(r, label)
	f.label = string(label)
	return f, err
}

func failureBody(err error) message {
	text := err.Error()
	return message{[]byte(text[:min(len(text), maxErrorBytes)])}
}

// readFailure reads the body of a failureFrame.
func (c *conn) readFailure(f frame) (*Error, error) {
	if f.size > maxErrorBytes {
		return nil, errFrame
	}
	text := make([]byte, f.size)
	err := c.readFull(text)
	return &Error{Code: Code(f.label), Message: string(text)}, err
}
