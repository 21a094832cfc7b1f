//go:build simulation

package process

import (
	"context"
	"net"
	"runtime"
)

// Available says that this program has the runtime that processes need.
const Available = true

type group = runtime.SimProcess

func currentGroup() *group { return runtime.SimCurrent() }

// Stack returns a number that stands for the caller's chain of calls.
func Stack() uint64 { return runtime.SimStack() }

func collect() { runtime.SimGC() }

func start(seed uint64) {
	runtime.SimStart(seed)
	net.SimListen = func(address string) (net.Listener, error) { return Current().Network.Listen(address) }
	net.SimDial = func(ctx context.Context, address string) (net.Conn, error) {
		return Current().Network.Dial(ctx, address)
	}
}
