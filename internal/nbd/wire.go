// Package nbd speaks the Network Block Device protocol, through which QEMU and
// others export disks: https://github.com/NetworkBlockDevice/nbd/blob/master/doc/proto.md.
//
// It has the fixed newstyle handshake, structured replies and block status, and no TLS.
package nbd

import (
	"encoding/binary"
	"fmt"
	"io"
)

const (
	magicGreeting    uint64 = 0x4e42444d41474943 // NBDMAGIC
	magicOption      uint64 = 0x49484156454f5054 // IHAVEOPT
	magicOptionReply uint64 = 0x3e889045565a9
	magicRequest     uint32 = 0x25609513
	magicSimple      uint32 = 0x67446698
	magicStructured  uint32 = 0x668e33ef
)

// Flags of the handshake, from either side.
const (
	flagFixedNewstyle = 1 << 0
	flagNoZeroes      = 1 << 1
)

// Flags of an export.
const (
	flagReadOnly        = 1 << 1
	flagSendFlush       = 1 << 2
	flagSendTrim        = 1 << 5
	flagSendWriteZeroes = 1 << 6
	flagSendDF          = 1 << 7
)

// Options, their replies, and the kinds of repInfo.
const (
	optGo              = 7
	optStructuredReply = 8
	optSetMetaContext  = 10

	repAck         = 1
	repInfo        = 3
	repMetaContext = 4
	repError       = 1 << 31

	infoExport    = 0
	infoBlockSize = 3
)

// Commands.
const (
	cmdRead        = 0
	cmdWrite       = 1
	cmdDisconnect  = 2
	cmdFlush       = 3
	cmdTrim        = 4
	cmdWriteZeroes = 6
	cmdBlockStatus = 7
)

// cmdFlagDF asks for a read's data in one part.
const cmdFlagDF = 1 << 2

// The flag of a structured reply's last part, and the types of parts.
const (
	replyFlagDone = 1 << 0

	replyNone        = 0
	replyOffsetData  = 1
	replyOffsetHole  = 2
	replyBlockStatus = 5
	replyErrorBit    = 1 << 15
)

// maxPayload is the longest read or write that any server must take.
const maxPayload = 32 << 20

// Allocation is the context whose status has Hole and Zero.
const Allocation = "base:allocation"

// DirtyBitmap returns the context of one of QEMU's bitmaps, whose status has Dirty.
func DirtyBitmap(name string) string { return "qemu:dirty-bitmap:" + name }

// Flags of an Extent. Only Zero says what a stretch reads as: a Hole may show a backing file.
const (
	Hole  = 1 << 0
	Zero  = 1 << 1
	Dirty = 1 << 0
)

// Extent is a stretch of an export with one status.
type Extent struct {
	Offset, Length int64
	Flags          uint32
}

// Errno is the error with which a server answers a request.
type Errno uint32

// ErrIO says that the server's storage has failed the request.
const ErrIO Errno = 5

func (e Errno) Error() string {
	if text, ok := map[Errno]string{
		1: "not permitted", ErrIO: "input/output error", 12: "out of memory", 22: "invalid request", 28: "no space left",
		75: "request too large", 95: "not supported", 108: "the server is shutting down",
	}[e]; ok {
		return text
	}
	return fmt.Sprintf("error %d", uint32(e))
}

// These are the protocol's headers, which are big-endian and have no padding.
type (
	greeting struct {
		Magic, OptionMagic uint64
		Flags              uint16
	}
	optionHeader struct {
		Magic          uint64
		Option, Length uint32
	}
	optionReply struct {
		Magic                uint64
		Option, Type, Length uint32
	}
	request struct {
		Magic          uint32
		Flags, Command uint16
		Cookie, Offset uint64
		Length         uint32
	}
	// simpleReply and structuredReply follow their magic.
	simpleReply struct {
		Error  uint32
		Cookie uint64
	}
	structuredReply struct {
		Flags, Type uint16
		Cookie      uint64
		Length      uint32
	}
)

// encode joins headers, sized integers and byte slices.
func encode(parts ...any) (out []byte) {
	for _, part := range parts {
		var err error
		if out, err = binary.Append(out, binary.BigEndian, part); err != nil {
			panic(err) // a part of no fixed size
		}
	}
	return out
}

func decode(r io.Reader, into any) error { return binary.Read(r, binary.BigEndian, into) }
