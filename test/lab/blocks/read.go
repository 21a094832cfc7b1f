package blocks

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"io"
)

// Open chooses a server's default export, and returns its size.
func Open(c io.ReadWriter) (size int, err error) {
	err = decode(c, new([18]byte))
	if err == nil {
		_, err = c.Write(encode(uint32(fixedNewstyle), optionMagic, optGo, uint32(6), [6]byte{}))
	}
	var reply struct {
		Magic                uint64
		Option, Kind, Length uint32
	}
	for err == nil && reply.Kind != repAck {
		if err = decode(c, &reply); err != nil || reply.Kind&repError != 0 {
			return 0, cmp.Or(err, fmt.Errorf("the server refuses with %#x", reply.Kind))
		}
		data := make([]byte, reply.Length)
		if _, err = io.ReadFull(c, data); reply.Kind == repInfo && len(data) == 12 && binary.BigEndian.Uint16(data) == 0 {
			size = int(binary.BigEndian.Uint64(data[2:]))
		}
	}
	return size, err
}

// Read fills p from the export that Open has chosen.
func Read(c io.ReadWriter, p []byte, offset int) error {
	r := request{Magic: requestMagic, Command: cmdRead, Cookie: uint64(offset), Offset: uint64(offset), Length: uint32(len(p))}
	if _, err := c.Write(encode(r)); err != nil {
		return err
	}
	var reply struct {
		Magic, Errno uint32
		Cookie       uint64
	}
	if err := decode(c, &reply); err != nil {
		return err
	}
	if reply.Magic != simpleMagic || reply.Errno != 0 || reply.Cookie != r.Cookie {
		return fmt.Errorf("a read of %d bytes at %d got %+v", len(p), offset, reply)
	}
	_, err := io.ReadFull(c, p)
	return err
}
