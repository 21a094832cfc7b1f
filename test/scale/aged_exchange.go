//go:build linux

package main

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"

	"golang.org/x/sync/errgroup"

	"github.com/meshvault/meshvault/internal/site/kv"
)

// readAhead is how many messages of each machine wait to be entered.
const readAhead = 4

// exchange carries the data of age, on one connection from each machine to each. A message is its length and its bytes.
type exchange struct {
	to   []net.Conn
	from []chan []byte
	// close may be called more than once.
	close context.CancelFunc
}

// openExchange returns once this machine has reached all others. Each connection begins with its sender's index.
func openExchange(ctx context.Context, addresses []string, self int) (*exchange, error) {
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", addresses[self])
	if err != nil {
		return nil, err
	}
	x := &exchange{to: make([]net.Conn, len(addresses))}
	ctx, x.close = context.WithCancel(ctx)
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	for range addresses {
		x.from = append(x.from, make(chan []byte, readAhead))
	}
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go x.read(ctx, conn)
		}
	}()
	for i, address := range addresses {
		err := persist(ctx, func() (err error) {
			x.to[i], err = new(net.Dialer).DialContext(ctx, "tcp", address)
			return err
		})
		if err == nil {
			context.AfterFunc(ctx, func() { _ = x.to[i].Close() })
			err = binary.Write(x.to[i], binary.BigEndian, uint32(self))
		}
		if err != nil {
			x.close()
			return nil, err
		}
	}
	return x, nil
}

func (x *exchange) read(ctx context.Context, conn net.Conn) {
	defer conn.Close()
	var sender, length uint32
	if binary.Read(conn, binary.BigEndian, &sender) != nil || int(sender) >= len(x.from) {
		return
	}
	defer close(x.from[sender])
	for binary.Read(conn, binary.BigEndian, &length) == nil {
		message := make([]byte, length)
		if _, err := io.ReadFull(conn, message); err != nil {
			return
		}
		select {
		case x.from[sender] <- message:
		case <-ctx.Done():
			return
		}
	}
}

// send sends one message to each machine.
func (x *exchange) send(messages [][]byte) error {
	var all errgroup.Group
	for i, message := range messages {
		all.Go(func() error {
			_, err := (&net.Buffers{binary.BigEndian.AppendUint32(nil, uint32(len(message))), message}).WriteTo(x.to[i])
			return err
		})
	}
	return all.Wait()
}

// next returns a machine's next message.
func (x *exchange) next(ctx context.Context, sender int) ([]byte, error) {
	select {
	case message, open := <-x.from[sender]:
		if !open {
			return nil, fmt.Errorf("machine %d has stopped sending", sender)
		}
		return message, nil
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

// receive is next for a message that is one value.
func (x *exchange) receive(ctx context.Context, sender int, value any) error {
	message, err := x.next(ctx, sender)
	if err != nil {
		return err
	}
	return kv.Unmarshal(message, value)
}
