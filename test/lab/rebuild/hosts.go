package rebuild

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/meshvault/meshvault/test/lab/inventory"
	"github.com/meshvault/meshvault/test/lab/tools"
	"github.com/meshvault/meshvault/test/lab/workload"
)

const (
	// The site is filled in snapshots of fillerMiB.
	fillerMiB = 256
	// A host has a database, in which each night rewrites some pages, and a log that is new each night.
	databaseSize, pageSize, nightlyPages, logSize = 32 << 20, 4096, 16, 4 << 20
)

// atOnce is how many snapshots are made or restored at a time.
var atOnce = max(3, runtime.NumCPU()/4)

// hosts makes a site's snapshots, and remembers what each must restore to.
type hosts struct {
	Options
	tool    tools.Tool
	nightly []*host

	mu    sync.Mutex
	saved []saved
}

type host struct {
	workload.Host
	noise *rand.ChaCha8
}

type saved struct {
	snapshot tools.Snapshot
	files    inventory.Inventory
}

func newHosts(tool tools.Tool, o Options) *hosts {
	all := &hosts{Options: o, tool: tool}
	for i := range o.Hosts {
		all.nightly = append(all.nightly, all.newHost(fmt.Sprint("db-", i)))
	}
	return all
}

func (all *hosts) newHost(name string) *host {
	var seed [32]byte
	binary.LittleEndian.PutUint64(seed[:], all.Seed)
	copy(seed[8:], name)
	return &host{workload.Host{Name: name, Dir: filepath.Join(all.HostDir, name)}, rand.NewChaCha8(seed)}
}

// write puts noise into a file.
func (h *host) write(name string, offset, size int64) error {
	if err := os.MkdirAll(h.Dir, 0o700); err != nil {
		return err
	}
	file, err := os.OpenFile(filepath.Join(h.Dir, name), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = io.CopyN(io.NewOffsetWriter(file, offset), h.noise, size)
	return errors.Join(err, file.Close())
}

func (h *host) changeOvernight() error {
	err := h.write("log", 0, logSize)
	for range nightlyPages {
		err = errors.Join(err, h.write("database", rand.New(h.noise).Int64N(databaseSize/pageSize)*pageSize, pageSize))
	}
	return err
}

func (all *hosts) backUp(ctx context.Context, h *host) (took time.Duration, err error) {
	files, err := inventory.Take(ctx, h.Dir, nil)
	if err != nil {
		return 0, err
	}
	began := time.Now()
	snapshot, err := all.tool.Backup(ctx, h.Host)
	if err != nil {
		return 0, err
	}
	all.mu.Lock()
	defer all.mu.Unlock()
	all.saved = append(all.saved, saved{snapshot, files})
	return time.Since(began), nil
}

// fill makes the nightly hosts' first snapshots, and then those that push them out of flash.
func (all *hosts) fill(ctx context.Context) error {
	first := func(h *host, size int64) error {
		if err := h.write("database", 0, size); err != nil {
			return err
		}
		_, err := all.backUp(ctx, h)
		return err
	}
	var group errgroup.Group
	group.SetLimit(atOnce)
	for _, h := range all.nightly {
		group.Go(func() error { return first(h, databaseSize) })
	}
	for left := all.FillMiB; left > 0; left -= fillerMiB {
		h := all.newHost(fmt.Sprint("filler-", left))
		group.Go(func() error { return errors.Join(first(h, int64(min(left, fillerMiB))<<20), os.RemoveAll(h.Dir)) })
	}
	err := group.Wait()
	for i := 0; all.Pair && err == nil && i < len(all.saved); i++ {
		err = all.tool.Await(ctx, all.saved[i].snapshot, 1)
	}
	return err
}

// during has each nightly host back up one night after another for as long as do runs.
func (all *hosts) during(ctx context.Context, do func() error) (Backups, error) {
	var backups Backups
	var group errgroup.Group
	var done atomic.Bool
	for _, h := range all.nightly {
		group.Go(func() error {
			pause := func() {
				time.Sleep(time.Duration(2 * rand.New(h.noise).Float64() * float64(all.Pause) * float64(all.Slow)))
			}
			for pause(); !done.Load(); pause() {
				if err := h.changeOvernight(); err != nil {
					return err
				}
				took, err := all.backUp(ctx, h)
				if err != nil {
					return err
				}
				all.mu.Lock()
				backups.add(took.Seconds())
				all.mu.Unlock()
			}
			return nil
		})
	}
	err := do()
	done.Store(true)
	err = errors.Join(err, group.Wait())
	return backups, err
}

// verify restores and compares every snapshot, and returns their number.
func (all *hosts) verify(ctx context.Context) (int, error) {
	var group errgroup.Group
	group.SetLimit(atOnce)
	for _, s := range all.saved {
		group.Go(func() error {
			dir, err := all.tool.Restore(ctx, s.snapshot, 0, filepath.Join(all.HostDir, "restore-"+s.snapshot.ID))
			if err != nil {
				return err
			}
			got, err := inventory.Take(ctx, dir, nil)
			if err != nil {
				return err
			}
			return errors.Join(s.files.Compare(got), os.RemoveAll(dir))
		})
	}
	return len(all.saved), group.Wait()
}
