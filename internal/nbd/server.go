package nbd

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"time"

	"github.com/meshvault/meshvault/internal/wait"
)

const (
	// maxClients bounds the connections of a server, each of which holds at most about maxPayload.
	maxClients = 32
	// handshakePatience is how long a connection may take to choose the export.
	handshakePatience = time.Minute
)

// Disk is what a Server exports. Calls are concurrent, are never empty, and lie within its size.
type Disk interface {
	Size() int64
	ReadAt(ctx context.Context, p []byte, offset int64) error
	// Status returns the Allocation of the bytes from one offset up to another, or of as many as is cheap, but at least one.
	Status(ctx context.Context, from, to int64) ([]Extent, error)
}

// WritableDisk is a Disk that takes writes.
type WritableDisk interface {
	Disk
	WriteAt(ctx context.Context, p []byte, offset int64) error
	Zero(ctx context.Context, offset, length int64) error
	// Flush makes every write that has returned durable.
	Flush() error
}

// Append adds an extent to a list that ends where it starts, joining those of one status.
func Append(list []Extent, x Extent) []Extent {
	if last := len(list) - 1; last >= 0 && list[last].Flags == x.Flags {
		list[last].Length += x.Length
		return list
	}
	return append(list, x)
}

// Server serves one disk, as the default export. It takes writes if that is a WritableDisk.
type Server struct {
	Disk Disk
	// Warn hears of each request that the disk fails, and each client that breaks the protocol.
	Warn func(error)
}

// errBadClient ends a connection whose next bytes can't be understood.
var errBadClient = errors.New("an NBD client broke the protocol")

// Serve takes connections until ctx ends. Then it closes l, and returns once no request is running.
func (s *Server) Serve(ctx context.Context, l net.Listener) error {
	var sessions sync.WaitGroup
	defer sessions.Wait()
	defer l.Close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = l.Close() })
	places := make(chan struct{}, maxClients)
	for {
		conn, err := l.Accept()
		switch {
		case err == nil:
		case ctx.Err() != nil:
			return nil
		case errors.Is(err, net.ErrClosed):
			return err
		default: // A lack of descriptors passes, and must not cost the other clients their disk.
			s.Warn(err)
			wait.Sleep(ctx, time.Second)
			continue
		}
		select {
		case places <- struct{}{}:
			sessions.Go(func() {
				defer func() { <-places }()
				if err := s.serveConn(ctx, conn); errors.Is(err, errBadClient) {
					s.Warn(err)
				}
			})
		default:
			s.Warn(fmt.Errorf("refused an NBD client, since %d are connected", maxClients))
			_ = conn.Close()
		}
	}
}

// session is one client's connection.
type session struct {
	*Server
	in  *bufio.Reader
	out io.Writer
	// sending is held while a reply is written.
	sending sync.Mutex
	// The handshake sets these: whether replies may be structured, and whether the client has chosen Allocation.
	structured, allocation bool
}

func (s *Server) serveConn(ctx context.Context, conn io.ReadWriteCloser) error {
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	c := &session{Server: s, in: bufio.NewReader(conn), out: conn}
	slow := time.AfterFunc(handshakePatience, hangUp)
	err := c.negotiate()
	slow.Stop()
	if err != nil {
		return err
	}
	return c.transmit(ctx, hangUp)
}

func (c *session) send(parts ...[]byte) error {
	c.sending.Lock()
	defer c.sending.Unlock()
	_, err := new(net.Buffers(parts)).WriteTo(c.out)
	return err
}
