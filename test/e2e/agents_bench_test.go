//go:build linux

package e2e

import (
	"context"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/config"
	hostagent "github.com/meshvault/meshvault/internal/host/agent"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/trust"
	"github.com/meshvault/meshvault/test/lab/mesh"
)

var agentCount = flag.Int("agents", 12000, "how many agents BenchmarkAgents runs")

// enrolMany gives each of so many hosts a credential of its own.
func (w *world) enrolMany(n int) []*config.Profile {
	admin, err := config.LoadProfile(w.Profile)
	w.check(err)
	calls := rpc.NewClient(admin.Credentials, rpc.Options{})
	defer calls.Close()
	site, profiles := client.New(admin.Sites[0].Name, calls, admin.Sites[0].Nodes), make([]*config.Profile, n)
	var enrolling errgroup.Group
	enrolling.SetLimit(64)
	for i := range profiles {
		enrolling.Go(func() error {
			key, _ := trust.NewKey()
			public, _ := key.Public()
			resp, err := client.Call(w.ctx, site, api.Issue, &api.IssueRequest{Role: trust.Host, Name: fmt.Sprint("web-", i), PublicKey: public})
			if err == nil {
				profiles[i] = &config.Profile{Sites: admin.Sites}
				profiles[i].Credentials, err = admin.Credentials.Adopt(key, resp.Chain)
			}
			return err
		})
	}
	w.check(enrolling.Wait())
	return profiles
}

// BenchmarkAgents connects a whole fleet to one site of three nodes. Each agent is the product's, with its own credential,
// connection and state, but they share this process, and their runs save nothing. One more is a process of its own.
//
//	go test ./test/e2e -run - -bench Agents -benchtime 1x -v
func BenchmarkAgents(b *testing.B) {
	b.Setenv("XDG_CACHE_HOME", b.TempDir())
	w := startWith(b, mesh.Config{Sites: 1, Nodes: 3})
	site, n, dir := w.Sites[0], *agentCount, b.TempDir()
	timed := func(unit string, do func()) {
		began := time.Now()
		do()
		b.ReportMetric(time.Since(began).Seconds(), unit)
		b.Logf("%s: %.2f", unit, time.Since(began).Seconds())
	}
	idle := func(unit string) {
		const span = 45 * time.Second
		var before []time.Duration
		for _, node := range site.Nodes {
			before = append(before, node.Usage().CPU)
		}
		time.Sleep(span)
		var most, peak float64
		for i, node := range site.Nodes {
			most, peak = max(most, 100*(node.Usage().CPU-before[i]).Seconds()/span.Seconds()), max(peak, float64(node.Usage().PeakMemory)/1e6)
		}
		b.ReportMetric(most, unit)
		b.Logf("%s: %.1f, and a node has had %.0f MB", unit, most, peak)
	}
	profiles, alone := w.enrolMany(n), w.enrolAgent(site, "alone")
	w.put("letter", "dear")
	set := []string{"job", "set", "files", "--host", "*", "--path", w.source, "--daily", time.Now().Add(5*time.Hour).Format("15:04") + "-" + time.Now().Add(8*time.Hour).Format("15:04")}
	w.run(site, set...)

	idle("%core/no-agents")
	ctx, stop := context.WithCancel(w.ctx)
	var agents sync.WaitGroup
	defer agents.Wait()
	defer stop()
	var changes, runs atomic.Int64
	reached := func(counter *atomic.Int64, want int) {
		w.eventually("every agent", func() bool { return counter.Load() >= int64(want) })
	}
	timed("s/start", func() {
		for i, profile := range profiles {
			own := filepath.Join(dir, fmt.Sprint(i))
			w.check(os.Mkdir(own, 0o700))
			agents.Go(func() {
				hostagent.Run(ctx, hostagent.Config{
					Profile: func() (*config.Profile, error) { return profile, nil }, Dir: own, Version: "bench", Ready: func() {},
					Backup: func(context.Context, api.AgentJob, hostagent.Progress) hostagent.Outcome {
						runs.Add(1)
						return hostagent.Outcome{State: api.RunSaved}
					},
					Printf: func(format string, _ ...any) {
						if strings.HasSuffix(format, "is set") {
							changes.Add(1)
						}
					},
				})
			})
		}
		reached(&changes, n)
	})
	time.Sleep(30 * time.Second)
	idle("%core/idle")
	timed("s/change", func() { w.run(site, append(set, "--exclude", "*.tmp")...); reached(&changes, 2*n) })
	timed("s/run", func() { w.run(site, "job", "run", "files", "--host", "web-7"); reached(&runs, 1) })
	timed("s/real-run", func() { w.runJob(0, site, "files", "alone") })
	timed("s/host-list", func() { w.hosts(site) })
	timed("s/runs", func() { w.runs(site) })
	timed("s/report", func() { w.run(site, "report") })

	timed("s/runs-beside-a-paused-node", func() {
		paused := w.leader(site)
		paused.Pause()
		defer paused.Resume()
		w.run(site, "job", "run", "files", "--host", "web-*")
		reached(&runs, 1+n)
	})
	w.heal(site)

	// While a site has no leader, each agent keeps a connection to each node, and this process has all their descriptors.
	var descriptors unix.Rlimit
	w.check(unix.Getrlimit(unix.RLIMIT_NOFILE, &descriptors))
	if descriptors.Cur > uint64(len(site.Nodes)*n+1000) {
		kill(site.Nodes...)
		w.heal(site)
		timed("s/change-after-a-restart", func() { w.run(site, set...); reached(&changes, 3*n) })
	} else {
		kill(w.leader(site))
		timed("s/change-without-the-leader", func() { w.run(site, set...); reached(&changes, 3*n) })
		w.heal(site)
	}
	time.Sleep(10 * time.Second)
	idle("%core/idle-after")
	b.ReportMetric(float64(alone.Usage().PeakMemory)/1e6, "MB/agent")
}
