// Package remote measures hosts that back up to a site across one shaped link,
// as they do after a fail-over, and what that does to a host at the site itself.
package remote

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/meshvault/meshvault/test/lab/links"
	"github.com/meshvault/meshvault/test/lab/mesh"
	"github.com/meshvault/meshvault/test/lab/proc"
)

// The network has two places: the site, and the hosts beyond the link.
const atSite, beyond = 0, 1

// localBytes is the size of each backup of the local host.
const localBytes = 5_000_000

// Options describes a run.
type Options struct {
	Hosts int
	Bytes int64 // of noise on each host
	// Versions, if given, are files that take the place of the noise. Each host backs up
	// all but the last at the site, as it did before its fail-over.
	Versions []string
	Link     links.Shape
	Seed     uint64
}

// Report holds the figures of a run.
type Report struct {
	Hosts    int      `json:"hosts"`
	Failures []string `json:"failures"`
	Last     float64  `json:"last_s"`
	// Sent is all that was offered to the link in both directions, dropped packets included. ByteRatio is that over the hosts' data.
	Sent      int64   `json:"sent_bytes"`
	ByteRatio float64 `json:"byte_ratio"`
	// TimeRatio is Last over the time that the link needs for the data alone.
	TimeRatio float64 `json:"time_ratio"`
	// These are times of the local host's backups.
	LocalAlone   float64 `json:"local_alone_s"`
	LocalP50     float64 `json:"local_p50_s"`
	LocalSlowest float64 `json:"local_slowest_s"`
}

func (r *Report) String() string {
	return fmt.Sprintf("%d hosts, %d failed; last after %.1f s, %.2f times their data's time; sent %.2f MB, %.2f times their data\n"+
		"a local backup: %.2f s alone; meanwhile p50 %.2f s, slowest %.2f s\n%s",
		r.Hosts, len(r.Failures), r.Last, r.TimeRatio, float64(r.Sent)/1e6, r.ByteRatio, r.LocalAlone, r.LocalP50, r.LocalSlowest, strings.Join(r.Failures, "\n"))
}

// Topology returns the network that Run needs.
func (o Options) Topology() links.Topology {
	return links.Standard(2).With(func(_, _ int, s *links.Shape) { *s = o.Link })
}

type run struct {
	Options
	mesh  *mesh.Mesh
	dir   string
	noise *rand.ChaCha8
}

// Run starts a site, and has all hosts back up at once.
func Run(ctx context.Context, o Options, cfg mesh.Config) (*Report, error) {
	if o.Hosts < 1 || o.Bytes < 1 || cfg.Network == nil {
		return nil, errors.New("this needs a host, some data, and shaped links")
	}
	cfg.Unborn = 1
	m, err := mesh.Start(ctx, cfg)
	if err != nil {
		return nil, err
	}
	defer m.Close()
	r := &run{Options: o, mesh: m, dir: cfg.Dir, noise: rand.NewChaCha8([32]byte{byte(o.Seed), byte(o.Seed >> 8)})}
	for i := range o.Hosts {
		if err := r.prepare(ctx, remoteHost(i)); err != nil {
			return nil, err
		}
	}
	report := &Report{Hosts: o.Hosts, Failures: []string{}}
	for range 2 { // The first opens the site's own connections.
		if report.LocalAlone, err = r.backUpLocally(ctx); err != nil {
			return nil, err
		}
	}

	done := make(chan struct{})
	go func() {
		defer close(done)
		r.backUpRemotely(ctx, report)
	}()
	local, err := r.keepBackingUpLocally(ctx, done)
	<-done
	if err != nil {
		return nil, err
	}
	slices.Sort(local)
	report.LocalP50, report.LocalSlowest = local[len(local)/2], local[len(local)-1]
	data, traffic := float64(r.Bytes)*float64(o.Hosts), cfg.Network.Counters()
	up, down := traffic[beyond][atSite], traffic[atSite][beyond]
	report.Sent = up.Bytes + (up.Overflowed+up.Lost)*links.MTU + down.Bytes
	report.ByteRatio = float64(report.Sent) / data
	report.TimeRatio = report.Last / (data / o.Link.BytesPerSecond())
	return report, m.Crashed()
}

func remoteHost(i int) string { return fmt.Sprint("remote-", i) }

// prepare gives a host the file that it is to back up across the link.
func (r *run) prepare(ctx context.Context, host string) error {
	if len(r.Versions) == 0 {
		return r.fill(host, r.Bytes)
	}
	for i, path := range r.Versions {
		data, err := os.ReadFile(path)
		if err == nil {
			r.Bytes, err = int64(len(data)), os.WriteFile(filepath.Join(r.dir, host), data, 0o600)
		}
		if err == nil && i < len(r.Versions)-1 {
			err = r.backUp(ctx, r.mesh.Sites[atSite].Place, host)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// fill gives a host one file of fresh noise.
func (r *run) fill(host string, size int64) error {
	file, err := os.Create(filepath.Join(r.dir, host))
	if err != nil {
		return err
	}
	_, err = io.CopyN(file, r.noise, size)
	return errors.Join(err, file.Close())
}

func (r *run) backUp(ctx context.Context, from proc.Place, host string) error {
	site := r.mesh.Sites[atSite]
	_, err := from.Succeed(ctx, site.Command(nil, "backup", filepath.Join(r.dir, host), "--host", host, "--site", site.Name))
	return err
}

func (r *run) backUpRemotely(ctx context.Context, report *Report) {
	began, errs := time.Now(), make([]error, r.Hosts)
	var hosts sync.WaitGroup
	for i := range r.Hosts {
		hosts.Go(func() { errs[i] = r.backUp(ctx, r.mesh.Sites[beyond].Place, remoteHost(i)) })
	}
	hosts.Wait()
	report.Last = time.Since(began).Seconds()
	for _, err := range errs {
		if err != nil {
			report.Failures = append(report.Failures, err.Error())
		}
	}
}

func (r *run) backUpLocally(ctx context.Context) (seconds float64, err error) {
	if err := r.fill("local", localBytes); err != nil {
		return 0, err
	}
	began := time.Now()
	err = r.backUp(ctx, r.mesh.Sites[atSite].Place, "local")
	return time.Since(began).Seconds(), err
}

// keepBackingUpLocally returns the times of at least one backup, made until done is closed.
func (r *run) keepBackingUpLocally(ctx context.Context, done <-chan struct{}) (times []float64, err error) {
	for {
		took, err := r.backUpLocally(ctx)
		if err != nil {
			return nil, err
		}
		times = append(times, took)
		select {
		case <-done:
			return times, nil
		case <-time.After(2 * time.Second):
		}
	}
}
