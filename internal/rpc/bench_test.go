//go:build unix

package rpc_test

import (
	"context"
	"syscall"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/buffer"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/rpc/rpctest"
)

func processCPU(b *testing.B) time.Duration {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		b.Fatal(err)
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkCPU reports the processor time of a call at both ends together. Calls that are
// spaced out find the threads asleep, as most calls in a site do.
func BenchmarkCPU(b *testing.B) {
	for _, c := range []struct {
		name  string
		wan   bool
		size  int
		pause time.Duration
	}{
		{"small", false, 100, 0},
		{"small-spaced", false, 100, 2 * time.Millisecond},
		{"bulk", false, 4 << 20, 0},
		{"wan-small", true, 100, 0},
		{"wan-small-spaced", true, 100, 2 * time.Millisecond},
		{"wan-bulk", true, 4 << 20, 0},
	} {
		b.Run(c.name, func(b *testing.B) {
			mesh := rpctest.NewMesh(b)
			server, reply := mesh.Serve("a", "a-1"), make([]byte, c.size)
			read := rpc.Method[rpc.Empty, rpc.Bulk]{Path: "/read", Allow: rpc.MeshNodes, Lends: true}
			read.Handle(server.Mux, func(context.Context, *rpc.Empty) (*rpc.Bulk, error) { return &rpc.Bulk{Parts: [][]byte{reply}}, nil })
			client := mesh.Client(mesh.Node("b", "b-1"), rpc.Options{WAN: c.wan})
			before := processCPU(b)
			for b.Loop() {
				got, err := read.Call(b.Context(), client, server.Addr, nil)
				if err != nil || len(got.Bytes()) != c.size {
					b.Fatal(err)
				}
				buffer.Put(got.Lent[0])
				time.Sleep(c.pause)
			}
			b.ReportMetric(float64((processCPU(b)-before).Microseconds())/float64(b.N), "cpu-µs/op")
		})
	}
}
