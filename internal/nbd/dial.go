package nbd

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"time"
)

const (
	// handshakeTime ends the wait for a server that takes one client at a time, and has one.
	handshakeTime = time.Minute
	// maxOptionReply is far more than a name or a message takes.
	maxOptionReply = 64 << 10
)

var errProtocol = errors.New("the server breaks the NBD protocol")

// refusal is a server's answer to an option that it won't follow.
type refusal struct {
	code    uint32
	message string
}

func (r refusal) Error() string {
	return fmt.Sprintf("the server refuses with code %d: %q", r.code, r.message)
}

// Dial connects to the export at a URI, and asks for the given contexts of block status.
// The connection ends with ctx, and so does every call that waits for it.
func Dial(ctx context.Context, uri string, contexts ...string) (*Client, error) {
	at, err := parseURI(uri)
	if err != nil {
		return nil, err
	}
	conn, err := (&net.Dialer{Timeout: handshakeTime}).DialContext(ctx, at.network, at.place)
	if err != nil {
		return nil, fmt.Errorf("no NBD server answers: %w", err)
	}
	c, err := Open(ctx, conn, at.export, contexts...)
	if err != nil {
		return nil, fmt.Errorf("open %s: %w", uri, err)
	}
	return c, nil
}

// Open is Dial over a connection, which it takes over.
func Open(ctx context.Context, conn net.Conn, export string, contexts ...string) (*Client, error) {
	c := &Client{conn: conn, in: bufio.NewReader(conn), contexts: map[string]uint32{}, calls: map[uint64]*call{}, minBlock: 1, maxBlock: maxPayload}
	c.ctx, c.fail = context.WithCancelCause(ctx)
	context.AfterFunc(c.ctx, func() { _ = conn.Close() })
	_ = conn.SetDeadline(time.Now().Add(handshakeTime))
	if err := c.handshake(export, contexts); err != nil {
		c.fail(err)
		return nil, context.Cause(c.ctx)
	}
	_ = conn.SetDeadline(time.Time{})
	go c.receive()
	return c, nil
}

func (c *Client) handshake(export string, contexts []string) error {
	var hello greeting
	if err := decode(c.in, &hello); err != nil {
		return err
	}
	if hello.Magic != magicGreeting || hello.OptionMagic != magicOption || hello.Flags&flagFixedNewstyle == 0 {
		return errors.New("it is no NBD server, or one from before 2011")
	}
	if _, err := c.conn.Write(encode(uint32(flagFixedNewstyle | hello.Flags&flagNoZeroes))); err != nil {
		return err
	}
	// A server that has no block status can still be read.
	if err := c.setContexts(export, contexts); err != nil && !errors.As(err, &refusal{}) {
		return err
	}
	c.size = -1
	err := c.option(optGo, encode(counted(export), uint16(1), uint16(infoBlockSize)), func(kind uint32, data []byte) {
		switch be := binary.BigEndian; {
		case kind == repInfo && len(data) == 12 && be.Uint16(data) == infoExport:
			c.size, c.flags = int64(be.Uint64(data[2:])), be.Uint16(data[10:])
		case kind == repInfo && len(data) == 14 && be.Uint16(data) == infoBlockSize:
			c.minBlock, c.maxBlock = int64(be.Uint32(data[2:])), min(int64(be.Uint32(data[10:])), maxPayload)
		}
	})
	if err == nil && (c.size < 0 || c.minBlock == 0 || c.maxBlock == 0 || c.maxBlock%c.minBlock != 0) {
		return errProtocol
	}
	return err
}

func (c *Client) setContexts(export string, contexts []string) error {
	if err := c.option(optStructuredReply, nil, func(uint32, []byte) {}); err != nil || len(contexts) == 0 {
		return err
	}
	query := encode(counted(export), uint32(len(contexts)))
	for _, name := range contexts {
		query = append(query, counted(name)...)
	}
	granted := map[string]uint32{}
	err := c.option(optSetMetaContext, query, func(kind uint32, data []byte) {
		if kind == repMetaContext && len(data) > 4 && len(granted) < len(contexts) {
			granted[string(data[4:])] = binary.BigEndian.Uint32(data)
		}
	})
	if err == nil {
		c.contexts = granted
	}
	return err
}

// counted puts its length before a string.
func counted(s string) []byte { return encode(uint32(len(s)), []byte(s)) }

// option sends an option, and passes on each reply before the last.
func (c *Client) option(option uint32, data []byte, each func(kind uint32, data []byte)) error {
	if _, err := c.conn.Write(encode(optionHeader{magicOption, option, uint32(len(data))}, data)); err != nil {
		return err
	}
	for {
		var reply optionReply
		if err := decode(c.in, &reply); err != nil {
			return err
		}
		if reply.Magic != magicOptionReply || reply.Option != option || reply.Length > maxOptionReply {
			return errProtocol
		}
		data := make([]byte, reply.Length)
		if _, err := io.ReadFull(c.in, data); err != nil || reply.Type == repAck {
			return err
		}
		if reply.Type&repError != 0 {
			return refusal{reply.Type &^ repError, string(data)}
		}
		each(reply.Type, data)
	}
}
