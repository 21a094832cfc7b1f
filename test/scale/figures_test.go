//go:build linux

package scale_test

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"net"
	"net/http"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/meshvault/meshvault/test/harness"
	"github.com/meshvault/meshvault/test/lab/mesh"
	"github.com/meshvault/meshvault/test/lab/proc"
)

// wanCalls finds, in a node's metrics, the calls that other sites have made. Each is one round trip.
var wanCalls = regexp.MustCompile(`(?m)^meshvault_calls_total\{.*method="/(?:v1/mesh/)?(news|segment|plan|gossip)[/"].*\} (\S+)$`)

// reading is what the mesh has consumed so far.
type reading struct {
	sites    []proc.Usage
	wanBytes int64
	calls    map[string]int
}

func (b *bench) read() reading {
	r := reading{calls: map[string]int{}}
	for _, site := range b.Sites {
		r.sites = append(r.sites, usageOf(site))
		for _, node := range site.Nodes {
			page, err := metricsOf(b.t.Context(), node, b.admin.Credentials.ClientTLS(site.Name, nil))
			harness.Check(b.t, err)
			for _, match := range wanCalls.FindAllStringSubmatch(page, -1) {
				count, err := strconv.ParseFloat(match[2], 64)
				harness.Check(b.t, err)
				r.calls[match[1]] += int(count)
			}
		}
	}
	if b.network != nil {
		for _, direction := range slices.Concat(b.network.Counters()...) {
			r.wanBytes += direction.Bytes
		}
	}
	return r
}

// since describes the cost of making copies of that many names at each other site.
func (r reading) since(before reading, names int) string {
	var s strings.Builder
	wan := r.wanBytes - before.wanBytes
	fmt.Fprintf(&s, "  WAN: %d MB, %.1f bytes a name and copy; round trips:", wan/1e6, float64(wan)/float64(names*max(1, len(r.sites)-1)))
	for _, kind := range slices.Sorted(maps.Keys(r.calls)) {
		fmt.Fprintf(&s, " %d %s", r.calls[kind]-before.calls[kind], kind)
	}
	for i, usage := range r.sites {
		fmt.Fprintf(&s, "\n  %s: %.1f s of CPU, largest node %d MB", mesh.SiteName(i), (usage.CPU - before.sites[i].CPU).Seconds(), usage.PeakMemory/1e6)
	}
	return s.String()
}

func usageOf(site *mesh.Site) (sum proc.Usage) {
	for _, node := range site.Nodes {
		sum = sum.Add(node.Usage())
	}
	return sum
}

// metricsOf scrapes a node from inside its site, so that the links carry none of it.
func metricsOf(ctx context.Context, node *mesh.Node, config *tls.Config) (string, error) {
	transport := &http.Transport{TLSClientConfig: config, DisableKeepAlives: true}
	transport.DialContext = func(ctx context.Context, network, addr string) (conn net.Conn, err error) {
		err = node.Site.Place.Do(func() error {
			conn, err = new(net.Dialer).DialContext(ctx, network, addr)
			return err
		})
		return conn, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+node.Address+"/metrics", nil)
	if err != nil {
		return "", err
	}
	reply, err := transport.RoundTrip(request)
	if err != nil {
		return "", err
	}
	defer reply.Body.Close()
	if reply.StatusCode != http.StatusOK {
		return "", fmt.Errorf("the metrics of %s: %s", node.Name, reply.Status)
	}
	page, err := io.ReadAll(reply.Body)
	return string(page), err
}

// diskUse describes the size of each folder in a node's data.
func diskUse(node *mesh.Node) string {
	var parts []string
	folders, _ := filepath.Glob(filepath.Join(node.DataDir, "*"))
	for _, folder := range folders {
		var size int64
		_ = filepath.WalkDir(folder, func(_ string, entry fs.DirEntry, err error) error {
			if err == nil {
				if info, err := entry.Info(); err == nil { // files come and go while a node runs
					size += info.Size()
				}
			}
			return nil
		})
		if size >= 1e6 {
			parts = append(parts, fmt.Sprintf("%s %d MB", filepath.Base(folder), size/1e6))
		}
	}
	return strings.Join(parts, ", ")
}
