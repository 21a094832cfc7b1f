// Package blocks has as much of the NBD protocol as a drill needs. It shares no code with the product.
package blocks

import (
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"net"
	"sync"
)

// Size is the unit of an export's holes and bitmaps.
const Size = 4096

const (
	greetingMagic    uint64 = 0x4e42444d41474943
	optionMagic      uint64 = 0x49484156454f5054
	optionReplyMagic uint64 = 0x3e889045565a9

	requestMagic, simpleMagic, structuredMagic uint32 = 0x25609513, 0x67446698, 0x668e33ef
	optGo, optSetContexts                      uint32 = 7, 10
	repAck, repInfo, repContext, repError      uint32 = 1, 3, 4, 1 << 31
	allocationID, bitmapID                     uint32 = 0, 1

	fixedNewstyle, readOnly, lastChunk uint16 = 1, 3, 1
	cmdRead, cmdStatus                 uint16 = 0, 7
	chunkData, chunkStatus             uint16 = 1, 5
)

type request struct {
	Magic          uint32
	Flags, Command uint16
	Cookie, Offset uint64
	Length         uint32
}

func encode(fields ...any) (b []byte) {
	for _, f := range fields {
		b, _ = binary.Append(b, binary.BigEndian, f) // All have a fixed size.
	}
	return b
}

func decode(r io.Reader, to any) error { return binary.Read(r, binary.BigEndian, to) }

// Export is a read-only disk with one dirty bitmap. Its blocks of zeros are holes.
type Export struct {
	Data   []byte
	Bitmap string
	Dirty  func(block int) bool
}

// Serve answers clients until stop is called, which closes l and waits for all to end.
func (x Export) Serve(l net.Listener) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var all sync.WaitGroup
	all.Go(func() {
		for conn, err := l.Accept(); err == nil; conn, err = l.Accept() {
			c := conn
			context.AfterFunc(ctx, func() { _ = c.Close() })
			all.Go(func() {
				defer c.Close()
				for more := x.greet(c); more; {
					more = x.answer(c)
				}
			})
		}
	})
	return func() {
		cancel()
		_ = l.Close()
		all.Wait()
	}
}

// greet and answer report whether to go on. A write that fails makes the next read fail too.
func (x Export) greet(c net.Conn) bool {
	_, _ = c.Write(encode(greetingMagic, optionMagic, fixedNewstyle))
	var option struct {
		Magic        uint64
		Code, Length uint32
	}
	reply := func(kind uint32, fields ...any) {
		data := encode(fields...)
		_, _ = c.Write(encode(optionReplyMagic, option.Code, kind, uint32(len(data)), data))
	}
	for err := decode(c, new(uint32)); option.Code != optGo; {
		if err != nil || decode(c, &option) != nil {
			return false
		}
		data := make([]byte, option.Length)
		_, err = io.ReadFull(c, data)
		for id, name := range []string{allocationID: "base:allocation", bitmapID: "qemu:dirty-bitmap:" + x.Bitmap} {
			if option.Code == optSetContexts && bytes.Contains(data, encode(uint32(len(name)), []byte(name))) {
				reply(repContext, uint32(id), []byte(name))
			}
		}
		if option.Code == optGo {
			reply(repInfo, uint16(0), uint64(len(x.Data)), readOnly)
		}
		reply(repAck)
	}
	return true
}

func (x Export) answer(c net.Conn) bool {
	const mostExtents = 100 // so that a client must ask again
	var r request
	if decode(c, &r) != nil || r.Command != cmdRead && r.Command != cmdStatus || r.Offset+uint64(r.Length) > uint64(len(x.Data)) {
		return false
	}
	reply := func(flags, kind uint16, data []byte) {
		_, _ = c.Write(encode(structuredMagic, flags, kind, r.Cookie, uint32(len(data)), data))
	}
	from, to := int(r.Offset), int(r.Offset)+int(r.Length)
	if r.Command == cmdRead {
		reply(lastChunk, chunkData, encode(r.Offset, x.Data[from:to]))
		return true
	}
	holes, dirty := encode(allocationID), encode(bitmapID)
	for block := from / Size; block*Size < to && block < from/Size+mostExtents; block++ {
		var hole, written uint32
		if bytes.Count(x.Data[block*Size:][:Size], []byte{0}) == Size {
			hole = 3
		}
		if x.Dirty(block) {
			written = 1
		}
		length := uint32(min(to, (block+1)*Size) - max(from, block*Size))
		holes, dirty = append(holes, encode(length, hole)...), append(dirty, encode(length, written)...)
	}
	if x.Bitmap != "" {
		reply(0, chunkStatus, dirty)
	}
	reply(lastChunk, chunkStatus, holes)
	return true
}
