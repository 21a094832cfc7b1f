package tools

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"time"

	"github.com/meshvault/meshvault/test/lab/mesh"
	"github.com/meshvault/meshvault/test/lab/proc"
	"github.com/meshvault/meshvault/test/lab/workload"
)

// Meshvault is the product as a Tool.
type Meshvault struct {
	*mesh.Mesh
	// UploadLimit, if not zero, is each slow host's KiB a second. It may change between nights.
	UploadLimit int
	// FailOver lets the first site's hosts back up at the others, in their order.
	FailOver bool
	// Poll, if not zero, spares a site in a long night. It is then listed once in that time for
	// each snapshot that is awaited there, up to mostPolls. It may change only before the first night.
	Poll time.Duration

	dir      string
	watchers []*watcher
	stop     context.CancelFunc
	watching sync.WaitGroup
	// disks has, by snapshot, the os.FileInfo of a raw disk whose qcow2 file was backed up.
	disks sync.Map
}

func startMeshvault(ctx context.Context, cfg mesh.Config) (Tool, error) {
	started, err := mesh.Start(ctx, cfg)
	if err != nil {
		return nil, err
	}
	m := &Meshvault{Mesh: started, dir: cfg.Dir}
	ctx, m.stop = context.WithCancel(ctx)
	for _, site := range m.Sites {
		w := &watcher{site: site, interval: &m.Poll, wake: make(chan struct{}, 1), awaited: map[string]awaited{}}
		m.watchers = append(m.watchers, w)
		m.watching.Go(func() { w.run(ctx) })
	}
	return m, nil
}

// Backup implements Tool. Each host has a cache of its own.
func (m *Meshvault) Backup(ctx context.Context, host workload.Host) (Snapshot, error) {
	cache := "XDG_CACHE_HOME=" + filepath.Join(m.dir, "cache", host.Name)
	source := []string{host.Dir}
	if host.Image != "" {
		source = []string{"--qcow2", host.Image, "--as", filepath.Join(host.Dir, workload.DiskName)}
	}
	if m.UploadLimit > 0 && host.Slow {
		source = append(source, "--limit-upload", strconv.Itoa(m.UploadLimit))
	}
	site := m.Sites[host.Site]
	args := []string{"--site", site.Name, "--json", "backup", "--host", host.Name}
	if m.FailOver && host.Site == 0 {
		args = args[2:]
	}
	r, err := site.Place.Run(ctx, site.Command([]string{cache}, append(args, source...)...))
	if err != nil {
		return Snapshot{}, err
	}
	if err := r.Err(); err != nil {
		return Snapshot{}, err
	}
	var saved struct {
		ID   string
		Sent int64 `json:"bytes_sent"`
	}
	if err := json.Unmarshal(r.LastLine(), &saved); err != nil || saved.ID == "" {
		return Snapshot{}, fmt.Errorf("the backup of %s printed no id: %q", host.Name, r.LastLine())
	}
	if host.Image != "" {
		info, err := os.Stat(filepath.Join(host.Dir, workload.DiskName))
		if err != nil {
			return Snapshot{}, err
		}
		m.disks.Store(saved.ID, info)
	}
	return Snapshot{host, saved.ID, r.Usage, saved.Sent}, nil
}

// Await implements Tool. It asks the site itself, since the origin hears half a round trip later.
func (m *Meshvault) Await(ctx context.Context, s Snapshot, site int) error {
	return m.watchers[site].await(ctx, s)
}

// Restore implements Tool.
func (m *Meshvault) Restore(ctx context.Context, s Snapshot, site int, scratch string) (string, error) {
	err := m.Sites[site].Ask(ctx, nil, "restore", s.ID+":"+s.Host.Dir, "--target", scratch)
	if raw, ok := m.disks.Load(s.ID); ok && err == nil { // A disk has only bytes to compare, and no mode or time of its own.
		path, info := filepath.Join(scratch, workload.DiskName), raw.(os.FileInfo)
		err = errors.Join(os.Chmod(path, info.Mode()), os.Chtimes(path, time.Time{}, info.ModTime()))
	}
	return scratch, err
}

// Usage implements Tool.
func (m *Meshvault) Usage() (servers proc.Usage, watching time.Duration) {
	for _, node := range m.Nodes() {
		servers = servers.Add(node.Usage())
	}
	for _, w := range m.watchers {
		w.mu.Lock()
		watching += w.cpu
		w.mu.Unlock()
	}
	return servers, watching
}

// Held implements Tool.
func (m *Meshvault) Held(ctx context.Context) (sum int64, err error) {
	for _, site := range m.Sites {
		var status struct{ Storage struct{ Bytes int64 } }
		if err := site.Ask(ctx, &status, "status"); err != nil {
			return 0, err
		}
		sum += status.Storage.Bytes
	}
	return sum / int64(len(m.Sites)), nil
}

// StoreDir implements Tool.
func (m *Meshvault) StoreDir() string { return filepath.Join(m.dir, "data") }

// Close implements Tool.
func (m *Meshvault) Close() {
	m.stop()
	m.watching.Wait()
	m.Mesh.Close()
}

// A watcher runs `snapshots` at a site, over and over while anything is awaited there.
type watcher struct {
	site     *mesh.Site
	interval *time.Duration
	wake     chan struct{}

	mu      sync.Mutex
	awaited map[string]awaited // by ID
	cpu     time.Duration
	failure error // of the latest attempt
}

type awaited struct {
	*event
	host string
}

const (
	// A snapshot is seen at most one interval and one command late. The interval
	// grows to 0.1% of the time spent waiting, which keeps the error relative.
	pollInterval = 40 * time.Millisecond
	pollTimeout  = 10 * time.Second
	mostPolls    = 8
)

func (w *watcher) await(ctx context.Context, s Snapshot) error {
	listed := newEvent()
	w.mu.Lock()
	w.awaited[s.ID] = awaited{listed, s.Host.Name}
	w.mu.Unlock()
	select {
	case w.wake <- struct{}{}:
	default:
	}
	err := listed.wait(ctx)
	w.mu.Lock()
	defer w.mu.Unlock()
	delete(w.awaited, s.ID)
	if err != nil && w.failure != nil {
		return fmt.Errorf("%w (asking the site: %w)", err, w.failure)
	}
	return err
}

func (w *watcher) run(ctx context.Context) {
	for {
		select {
		case <-w.wake:
		case <-ctx.Done():
			return
		}
		for since, more := time.Now(), true; more && ctx.Err() == nil; {
			began := time.Now()
			left := w.poll(ctx)
			more = left > 0
			select {
			case <-time.After(max(pollInterval, began.Sub(since)/1000, *w.interval*time.Duration(min(left, mostPolls))) - time.Since(began)):
			case <-ctx.Done():
			}
		}
	}
}

// poll lists the site's snapshots once, and returns how many are still awaited.
func (w *watcher) poll(ctx context.Context) int {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	var listed []struct{ ID string }
	r, err := w.site.Run(ctx, []string{"GOMAXPROCS=2"}, w.listing()...) // fewer threads cost less
	if err == nil {
		err = r.Err()
	}
	if err == nil {
		err = json.Unmarshal(r.Stdout, &listed)
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.cpu, w.failure = w.cpu+r.Usage.CPU, err
	for _, s := range listed {
		if e, ok := w.awaited[s.ID]; ok {
			e.fire(nil)
			delete(w.awaited, s.ID)
		}
	}
	return len(w.awaited)
}

// listing returns the cheapest command that shows all that is awaited.
func (w *watcher) listing() []string {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.awaited) == 1 {
		for _, only := range w.awaited {
			return []string{"snapshots", "--host", only.host}
		}
	}
	return []string{"snapshots"}
}
