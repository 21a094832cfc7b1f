package nbd

import (
	"encoding/binary"
	"fmt"
	"io"
)

// The parts of the handshake that only a server needs.
const (
	flagHasFlags  = 1 << 0
	flagSendFUA   = 1 << 3
	flagMultiConn = 1 << 8

	optExportName      = 1
	optAbort           = 2
	optList            = 3
	optInfo            = 6
	optListMetaContext = 9

	repServer         = 2
	repErrUnsupported = repError | 1
	repErrInvalid     = repError | 3
	repErrUnknown     = repError | 6

	// maxOptionData is far more than any option that is known needs.
	maxOptionData = 64 << 10
	// allocationID is what the server calls the context Allocation.
	allocationID uint32 = 1
)

// answer is one reply to an option.
type answer struct {
	kind uint32
	data []byte
}

var (
	acknowledged    = answer{kind: repAck}
	malformedOption = []answer{{repErrInvalid, []byte("the option is malformed")}}
	unknownExport   = []answer{{repErrUnknown, []byte("there is only the default export, whose name is empty")}}
)

// negotiate returns nil once the client has chosen the export.
func (c *session) negotiate() error {
	const known = flagFixedNewstyle | flagNoZeroes
	if err := c.send(encode(greeting{magicGreeting, magicOption, known})); err != nil {
		return err
	}
	var flags uint32
	if err := decode(c.in, &flags); err != nil {
		return err
	}
	if flags&^known != 0 {
		return fmt.Errorf("%w: it sent the flags %#x", errBadClient, flags)
	}
	for {
		option, data, err := c.nextOption()
		if err != nil {
			return err
		}
		if option == optExportName {
			return c.exportByName(data, flags&flagNoZeroes == 0)
		}
		answers := c.answer(option, data)
		for _, a := range answers {
			if err := c.send(encode(optionReply{magicOptionReply, option, a.kind, uint32(len(a.data))}, a.data)); err != nil {
				return err
			}
		}
		if option == optAbort {
			return io.EOF
		}
		if option == optGo && answers[len(answers)-1].kind == repAck {
			return nil
		}
	}
}

func (c *session) nextOption() (option uint32, data []byte, err error) {
	var h optionHeader
	if err := decode(c.in, &h); err != nil {
		return 0, nil, err
	}
	if h.Magic != magicOption || h.Length > maxOptionData {
		return 0, nil, fmt.Errorf("%w: an option is malformed or too long", errBadClient)
	}
	data = make([]byte, h.Length)
	_, err = io.ReadFull(c.in, data)
	return h.Option, data, err
}

// exportByName ends the handshake of an old client, which can't be told of an error.
func (c *session) exportByName(name []byte, padded bool) error {
	if len(name) > 0 {
		return fmt.Errorf("%w: it asked for the export %.80q, and there is only the default one", errBadClient, name)
	}
	reply := encode(c.Disk.Size(), c.exportFlags())
	if padded {
		reply = append(reply, make([]byte, 124)...)
	}
	return c.send(reply)
}

func (c *session) exportFlags() uint16 {
	if _, ok := c.Disk.(WritableDisk); ok {
		return flagHasFlags | flagMultiConn | flagSendFlush | flagSendFUA | flagSendTrim | flagSendWriteZeroes
	}
	return flagHasFlags | flagMultiConn | flagReadOnly
}

func (c *session) answer(option uint32, data []byte) []answer {
	switch option {
	case optAbort:
		return []answer{acknowledged}
	case optList, optStructuredReply:
		if len(data) > 0 {
			return malformedOption
		}
		if option == optList {
			return []answer{{repServer, counted("")}, acknowledged}
		}
		c.structured = true
		return []answer{acknowledged}
	case optInfo, optGo:
		return c.describe(data)
	case optListMetaContext, optSetMetaContext:
		return c.contexts(data, option == optSetMetaContext)
	}
	return []answer{{kind: repErrUnsupported}}
}

func (c *session) describe(data []byte) []answer {
	name, rest, ok := cutCounted(data)
	switch {
	case !ok || len(rest) < 2 || len(rest) != 2+2*int(binary.BigEndian.Uint16(rest)):
		return malformedOption
	case name != "":
		return unknownExport
	}
	return []answer{
		{repInfo, encode(uint16(infoExport), c.Disk.Size(), c.exportFlags())},
		{repInfo, encode(uint16(infoBlockSize), []uint32{1, 4096, maxPayload})}, // least, best and most
		acknowledged,
	}
}

// contexts lists the contexts that match the queries in data, and with set chooses them.
func (c *session) contexts(data []byte, set bool) []answer {
	c.allocation = c.allocation && !set
	name, rest, ok := cutCounted(data)
	if !ok || len(rest) < 4 || set && !c.structured {
		return malformedOption
	}
	queries, rest := binary.BigEndian.Uint32(rest), rest[4:]
	matched := queries == 0 && !set
	for range queries {
		var query string
		if query, rest, ok = cutCounted(rest); !ok {
			return malformedOption
		}
		matched = matched || query == Allocation || query == "base:" && !set
	}
	var id uint32
	switch {
	case len(rest) > 0:
		return malformedOption
	case name != "":
		return unknownExport
	case !matched:
		return []answer{acknowledged}
	case set:
		c.allocation, id = true, allocationID
	}
	return []answer{{repMetaContext, encode(id, []byte(Allocation))}, acknowledged}
}

// cutCounted is the inverse of counted.
func cutCounted(data []byte) (s string, rest []byte, ok bool) {
	if len(data) < 4 || uint64(binary.BigEndian.Uint32(data)) > uint64(len(data)-4) {
		return "", nil, false
	}
	end := 4 + binary.BigEndian.Uint32(data)
	return string(data[4:end]), data[end:], true
}
