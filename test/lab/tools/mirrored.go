package tools

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/meshvault/meshvault/test/lab/mesh"
	"github.com/meshvault/meshvault/test/lab/proc"
	"github.com/meshvault/meshvault/test/lab/workload"
)

// An archiver is a deduplicating backup program that writes to a local folder.
type archiver interface {
	// repository names the repository that a host writes to.
	repository(host workload.Host) string
	create(repository string) []*exec.Cmd
	// backup may keep files of its own under home.
	backup(repository, home string, host workload.Host) (*exec.Cmd, error)
	// id finds the snapshot's name in the last output of backup.
	id(r proc.Result) (string, error)
	// restore writes the host's files below target, under their absolute paths.
	restore(repository, id, target string) *exec.Cmd
	// settled picks those of a repository's files that may be copied, during a backup or after it.
	settled(files []file, finished bool) []file
}

// mirrored is an archiver whose repositories are copied to the other sites file
// by file while backups still run. A site has a snapshot once it has every file
// that the repository held when the backup ended.
type mirrored struct {
	*daemons
	archiver     archiver
	repositories map[string]*repository
	couriers     [][]*courier // [from][to]
	needs        sync.Map     // by snapshot ID: []shipment
}

type repository struct {
	name string

	mu      sync.Mutex
	scanned time.Time
	shipped map[file]shipment
}

// A file is one version of a file, named relative to the site's store.
type file struct {
	name           string
	size, modified int64
}

// A shipment holds a file's arrival at each site, and nil for its own.
type shipment []*event

const scanInterval = 100 * time.Millisecond

func startMirrored(ctx context.Context, cfg mesh.Config, a archiver, hosts []workload.Host) (Tool, error) {
	d, err := startDaemons(ctx, cfg)
	if err != nil {
		return nil, err
	}
	m := &mirrored{daemons: d, archiver: a, repositories: map[string]*repository{}}
	for from := range d.places {
		m.couriers = append(m.couriers, nil)
		for to := range d.places {
			m.couriers[from] = append(m.couriers[from], &courier{daemons: d, from: from, to: to})
		}
	}
	var creating errgroup.Group
	creating.SetLimit(runtime.GOMAXPROCS(0))
	for _, host := range hosts {
		name := a.repository(host)
		if m.repositories[name] != nil {
			continue
		}
		m.repositories[name] = &repository{name: name, shipped: map[file]shipment{}}
		creating.Go(func() (err error) {
			for _, cmd := range a.create(m.path(host, host.Site)) {
				if _, err = m.run(ctx, cmd, m.home(host)); err != nil {
					break
				}
			}
			return err
		})
	}
	if err := creating.Wait(); err != nil {
		m.Close()
		return nil, err
	}
	return m, nil
}

func (m *mirrored) path(host workload.Host, site int) string {
	return filepath.Join(m.store(site), m.archiver.repository(host))
}

func (m *mirrored) home(host workload.Host) string { return filepath.Join(m.dir, "cache", host.Name) }

// run runs an archiver's command, with its caches and settings under home.
func (m *mirrored) run(ctx context.Context, cmd *exec.Cmd, home string) (proc.Result, error) {
	cmd.Env = append(cmd.Env, "PATH="+os.Getenv("PATH"), "HOME="+home, "LANG=C.UTF-8")
	return proc.Here().Succeed(ctx, cmd)
}

func (m *mirrored) Backup(ctx context.Context, host workload.Host) (Snapshot, error) {
	repo := m.repositories[m.archiver.repository(host)]
	cmd, err := m.archiver.backup(m.path(host, host.Site), m.home(host), host)
	if err != nil {
		return Snapshot{}, err
	}
	var r proc.Result
	ended := newEvent()
	go func() {
		var err error
		r, err = m.run(ctx, cmd, m.home(host))
		ended.fire(err)
	}()
	for {
		select {
		case <-time.After(scanInterval):
			_, _ = m.ship(repo, host.Site, false) // the final scan meets the same error
		case <-ended.done:
			if ended.err != nil {
				return Snapshot{}, ended.err
			}
			id, err := m.archiver.id(r)
			needs, scanErr := m.ship(repo, host.Site, true)
			m.needs.Store(id, needs)
			return Snapshot{Host: host, ID: id, Usage: r.Usage}, errors.Join(err, scanErr)
		}
	}
}

// ship hands the repository's new files at a site to the couriers, and returns the shipments of all its files.
func (m *mirrored) ship(repo *repository, site int, finished bool) (all []shipment, err error) {
	repo.mu.Lock()
	defer repo.mu.Unlock()
	if !finished && time.Since(repo.scanned) < scanInterval {
		return nil, nil
	}
	files, err := listFiles(m.store(site), repo.name)
	repo.scanned = time.Now()
	parcels := make([][]parcel, len(m.places))
	for _, f := range m.archiver.settled(files, finished) {
		if repo.shipped[f] == nil {
			s := make(shipment, len(m.places))
			for to := range s {
				if to != site {
					s[to] = newEvent()
					parcels[to] = append(parcels[to], parcel{f, s[to]})
				}
			}
			repo.shipped[f] = s
		}
		all = append(all, repo.shipped[f])
	}
	for to, c := range m.couriers[site] {
		c.send(parcels[to])
	}
	return all, err
}

func listFiles(store, repository string) (files []file, err error) {
	err = fs.WalkDir(os.DirFS(store), repository, func(name string, entry fs.DirEntry, err error) error {
		var info fs.FileInfo
		if err == nil && !entry.IsDir() {
			if info, err = entry.Info(); err == nil {
				files = append(files, file{name, info.Size(), info.ModTime().UnixNano()})
			}
		}
		if errors.Is(err, fs.ErrNotExist) { // a lock or a temporary file
			return nil
		}
		return err
	})
	return files, err
}

func (m *mirrored) Await(ctx context.Context, s Snapshot, site int) error {
	needs, _ := m.needs.Load(s.ID)
	for _, shipment := range needs.([]shipment) {
		if shipment[site] == nil {
			continue // The host wrote this file there before it failed over.
		}
		if err := shipment[site].wait(ctx); err != nil {
			return fmt.Errorf("mirror %s: %w", s.Host.Name, err)
		}
	}
	return nil
}

func (m *mirrored) Restore(ctx context.Context, s Snapshot, site int, scratch string) (string, error) {
	_, err := m.run(ctx, m.archiver.restore(m.path(s.Host, site), s.ID, scratch), filepath.Join(scratch, ".home"))
	return filepath.Join(scratch, s.Host.Dir), err
}
