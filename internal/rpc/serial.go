package rpc

import (
	"context"
	"net"
	"time"
)

// Pacer holds back a reply on its way to another site.
type Pacer interface {
	// Admit waits until some of the next size bytes may leave, and returns how many. roundTrip is the
	// connection's of late, or zero. The kernel measures it, so a busy process can't distort it.
	Admit(ctx context.Context, size int, roundTrip time.Duration) (int, error)
}

// Pace makes the reply of the Serial call which a handler is serving pass through p.
func Pace(ctx context.Context, p Pacer) {
	if reply, ok := ctx.Value(serialKey{}).(*serialReply); ok {
		reply.pacer = p
	}
}

// sharedConn is a connection that carries many calls at once.
type sharedConn struct {
	tcp net.Conn
	// turn holds an element while a Serial reply is being sent.
	turn chan struct{}
}

// serialReply is the state of a Serial call on a connection that it shares.
type serialReply struct {
	*sharedConn
	pacer Pacer
}

type (
	sharedKey struct{}
	serialKey struct{}
)

func withSharedConn(ctx context.Context, tcp net.Conn) context.Context {
	return context.WithValue(ctx, sharedKey{}, &sharedConn{tcp, make(chan struct{}, 1)})
}

// withSerialReply returns the context of a Serial call.
func withSerialReply(ctx context.Context) context.Context {
	if c, shared := ctx.Value(sharedKey{}).(*sharedConn); shared {
		return context.WithValue(ctx, serialKey{}, &serialReply{sharedConn: c})
	}
	return ctx
}

// send waits for the reply's turn, first come first served, and writes it.
func (r *serialReply) send(ctx context.Context, m message, write func([]byte) (int, error)) (err error) {
	select {
	case r.turn <- struct{}{}:
		defer func() { <-r.turn }()
	case <-ctx.Done():
		return ctx.Err()
	}
	for _, part := range m {
		for len(part) > 0 {
			n := len(part)
			if r.pacer != nil {
				_, lately := roundTrips(r.tcp)
				if n, err = r.pacer.Admit(ctx, min(n, batchBytes), lately); err != nil {
					return err
				}
			}
			if _, err := write(part[:n]); err != nil {
				return err
			}
			part = part[n:]
		}
	}
	return nil
}
