//go:build linux

package e2e

import (
	"cmp"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/meshvault/meshvault/test/lab/links"
	"github.com/meshvault/meshvault/test/lab/mesh"
)

// BenchmarkDistantHost reads snapshots of the Go toolchain and of 256 MiB of
// noise across the standard mesh's worst link: 200 Mbit/s, 250 ms, 0.01% loss.
// diff compares each restore with its source. It needs root. CONGESTION chooses the machines' default for TCP.
func BenchmarkDistantHost(b *testing.B) {
	const mbit = 200
	network, err := links.New(links.Config{
		Congestion: os.Getenv("CONGESTION"),
		Topology: links.Standard(2).With(func(_, _ int, s *links.Shape) {
			s.Mbit, s.RoundTrip = mbit, 250*time.Millisecond
		}),
	})
	if err != nil {
		b.Skip(err)
	}
	b.Cleanup(network.Close)
	w := startWith(b, mesh.Config{Network: network})
	site, far := w.Sites[0], w.Sites[1].Place
	kill(w.Sites[1].Nodes...) // or replication would share the link

	w.change(256 << 20)
	noise, sources := w.save(site)+":"+w.source, map[string]string{"noise": w.source}
	goroot, err := exec.Command("go", "env", "GOROOT").Output()
	w.check(err)
	w.source = strings.TrimSpace(string(goroot))
	tree := w.save(site) + ":" + w.source
	sources["tree"] = w.source

	target := filepath.Join(b.TempDir(), "target")
	for _, c := range [][]string{
		{"tree", "restore", tree, "--target", target},
		{"noise", "restore", noise, "--target", target},
		{"one file", "dump", tree, "src/net/http/server.go"},
		{"ls", "ls", tree},
		{"find", "find", "server.go"},
	} {
		b.Run(c[0], func(b *testing.B) {
			before := network.Counters()[0][1]
			for b.Loop() {
				_, err := far.Succeed(w.ctx, site.Command(nil, c[1:]...))
				b.StopTimer()
				if err == nil && c[1] == "restore" {
					err = exec.Command("diff", "-r", sources[c[0]], target).Run()
				}
				if err = cmp.Or(err, os.RemoveAll(target)); err != nil {
					b.Fatal(err)
				}
				b.StartTimer()
			}
			bytes := float64(network.Counters()[0][1].Since(before).Bytes) / float64(b.N)
			b.ReportMetric(float64(network.Counters()[0][1].Since(before).Overflowed)/float64(b.N), "drops/op")
			b.ReportMetric(bytes/1e6, "MB/op")
			b.ReportMetric(bytes*8/1e6/mbit, "link-s/op")
		})
	}
}
