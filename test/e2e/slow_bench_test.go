//go:build linux

package e2e

import (
	"context"
	"flag"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/test/lab/mesh"
)

var slowHosts = flag.Int("slow-hosts", 500, "how many hosts of BenchmarkSlowHosts are frozen or slow")

// heldBack is a connection that is quick for its first bytes, and then shares a line. A nil line is frozen.
type heldBack struct {
	net.Conn
	ended context.Context
	quick atomic.Int64
	line  *rate.Limiter
}

const heldPiece = 4 << 10

func (c *heldBack) pass(bytes int) error {
	switch {
	case c.quick.Add(-int64(bytes)) >= 0:
		return nil
	case c.line != nil:
		return c.line.WaitN(c.ended, bytes)
	}
	<-c.ended.Done()
	return net.ErrClosed
}

func (c *heldBack) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p[:min(len(p), heldPiece)])
	if err == nil && n > 100 { // Heartbeats take the other direction of an upload's line.
		err = c.pass(n)
	}
	return n, err
}

func (c *heldBack) Write(p []byte) (written int, err error) {
	for piece := range slices.Chunk(p, heldPiece) {
		if err := c.pass(len(piece)); err != nil {
			return written, err
		}
		n, err := c.Conn.Write(piece)
		if written += n; err != nil {
			return written, err
		}
	}
	return written, nil
}

// BenchmarkSlowHosts times one host's backup and restore of 20 MB, and status, alone and beside hosts that are frozen or share
// 10 Mbit/s. Each of those has as much on its way as a host can: three uploads of 16 MB, or six reads of 8 MB.
// The nodes' temporary files take up to 50 MB a host.
//
//	go test ./test/e2e -run - -bench SlowHosts -benchtime 1x
func BenchmarkSlowHosts(b *testing.B) {
	for _, work := range []string{"uploads", "reads"} {
		b.Run("frozen-"+work, func(b *testing.B) { besideSlowHosts(b, work, nil) })
		b.Run("thin-"+work, func(b *testing.B) { besideSlowHosts(b, work, rate.NewLimiter(10e6/8, heldPiece)) })
	}
}

func besideSlowHosts(b *testing.B, work string, line *rate.Limiter) {
	b.Setenv("XDG_CACHE_HOME", b.TempDir())
	w := startWith(b, mesh.Config{Sites: 1, Nodes: 3})
	site, profiles := w.Sites[0], w.enrolMany(*slowHosts)
	calls := w.slowCalls(work)
	alone := w.timeBystander()

	ctx, stop := context.WithCancel(w.ctx)
	var hosts sync.WaitGroup
	defer hosts.Wait()
	defer stop()
	var failures atomic.Int64
	for i, profile := range profiles {
		client := rpc.NewClient(profile.Credentials, rpc.Options{Dial: func(dialing context.Context, network, addr string) (net.Conn, error) {
			tcp, err := new(net.Dialer).DialContext(dialing, network, addr)
			if err != nil {
				return nil, err
			}
			context.AfterFunc(ctx, func() { _ = tcp.Close() })
			c := &heldBack{Conn: tcp, ended: ctx, line: line}
			c.quick.Store(256 << 10)
			return c, tcp.(*net.TCPConn).SetReadBuffer(64 << 10)
		}})
		for j, call := range calls[i] {
			hosts.Go(func() {
				for ctx.Err() == nil {
					if call(ctx, client, site.Nodes[(i+j)%len(site.Nodes)].Address) != nil && ctx.Err() == nil {
						failures.Add(1)
					}
				}
			})
		}
	}
	time.Sleep(3 * time.Second)
	beside := w.timeBystander()
	for _, step := range []string{"backup", "restore", "status"} {
		b.ReportMetric(alone[step][len(alone[step])/2], "s/"+step+"-alone")
		b.ReportMetric(beside[step][len(beside[step])/2], "s/"+step)
		b.ReportMetric(slices.Max(beside[step]), "s/"+step+"-worst")
	}
	var peak float64
	for _, node := range site.Nodes {
		peak = max(peak, float64(node.Usage().PeakMemory)/1e6)
	}
	b.ReportMetric(peak, "MB/node")
	b.ReportMetric(float64(failures.Load()), "failures")
}

type slowCall func(ctx context.Context, c *rpc.Client, addr string) error

// slowCalls returns the calls that each of the slow hosts makes at once.
func (w *world) slowCalls(work string) (calls [][]slowCall) {
	data, folder := make([]byte, 16e6), w.t.TempDir()
	if work == "reads" {
		data = data[:8e6]
	}
	_, _ = w.random.Read(data)
	w.check(os.WriteFile(filepath.Join(folder, "data"), data, 0o600))
	parts, _ := chunk.Split(data, true)
	var chunks []chunk.Chunk
	for _, part := range parts {
		chunks = append(chunks, chunk.New(part))
	}
	blocks := block.BuildQuick(chunks)
	names, bulk := block.Names(blocks), rpc.Bulk{Parts: block.Encodings(blocks)}
	for i := range *slowHosts {
		host := fmt.Sprint("web-", i)
		if work == "uploads" {
			req := &api.UploadRequest{Host: host, Key: record.NewKey(), Names: names, Bulk: bulk}
			calls = append(calls, slices.Repeat([]slowCall{calling(api.Upload, req)}, 3))
			continue
		}
		var saved struct{ ID record.ID }
		w.check(w.Sites[0].Ask(w.ctx, &saved, "backup", folder, "--host", host))
		req := &api.ReadRequest{Snapshot: saved.ID, Names: names, Near: true}
		calls = append(calls, slices.Repeat([]slowCall{calling(api.Read, req)}, 6))
	}
	return calls
}

func calling[Req, Resp any](m rpc.Method[Req, Resp], req *Req) slowCall {
	return func(ctx context.Context, c *rpc.Client, addr string) error {
		_, err := m.Call(ctx, c, addr, req)
		return err
	}
}

// timeBystander returns the seconds of each step in several rounds, sorted. A step is given up after half a minute.
func (w *world) timeBystander() map[string][]float64 {
	const rounds, patience = 9, 30 * time.Second
	took, data := map[string][]float64{}, make([]byte, 20e6)
	for began := time.Now(); len(took["status"]) < rounds && time.Since(began) < patience; time.Sleep(time.Second) {
		_, _ = w.random.Read(data)
		w.check(os.WriteFile(filepath.Join(w.source, "data"), data, 0o600))
		for _, args := range [][]string{{"status"}, {"backup", w.source, "--host", "quick"}, {"restore", "latest", "--host", "quick", "--target", w.t.TempDir()}} {
			ctx, cancel := context.WithTimeout(w.ctx, patience)
			start := time.Now()
			if err := w.Sites[0].Ask(ctx, new(any), args...); ctx.Err() == nil {
				w.check(err)
			}
			cancel()
			took[args[0]] = append(took[args[0]], time.Since(start).Seconds())
		}
	}
	for _, seconds := range took {
		slices.Sort(seconds)
	}
	return took
}
