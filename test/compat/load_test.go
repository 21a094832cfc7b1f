//go:build linux

package compat

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/meshvault/meshvault/internal/wait"
	"github.com/meshvault/meshvault/test/harness"
	"github.com/meshvault/meshvault/test/lab/mesh"
)

// noise returns bytes that do not compress, the same for the same name.
func noise(name string, size int) []byte {
	var seed [32]byte
	copy(seed[:], name)
	data := make([]byte, size)
	_, _ = rand.NewChaCha8(seed).Read(data) // It never fails.
	return data
}

// client saves data under a name, and reads it back by what that returned.
type client interface {
	save(ctx context.Context, name string, data []byte) (handle string, err error)
	read(ctx context.Context, handle string) ([]byte, error)
}

// host backs a file up to one site, or a command's output if it streams.
type host struct {
	site               *mesh.Site
	name, program, dir string
	streams            bool
	// administers has each backup followed by an operator's commands, which leave the snapshot listed.
	administers bool
}

func (h host) run(ctx context.Context, reply any, args ...string) ([]byte, error) {
	cmd := h.site.Command([]string{"XDG_CACHE_HOME=" + filepath.Join(h.dir, "cache")}, append([]string{"--site", h.site.Name}, args...)...)
	cmd.Path = h.program
	result, err := h.site.Place.Run(ctx, cmd)
	switch {
	case err == nil && result.Exit != 0:
		err = fmt.Errorf("%q exited with %d: %s", args, result.Exit, result.Stderr)
	case err == nil && reply != nil:
		err = json.Unmarshal(result.LastLine(), reply)
	}
	return result.Stdout, err
}

func (h host) save(ctx context.Context, _ string, data []byte) (string, error) {
	path := filepath.Join(h.dir, "file")
	if err := os.WriteFile(path, data, 0o600); err != nil {
		return "", err
	}
	args := []string{path}
	if h.streams {
		args, path = []string{"--stdin-from-command", "--stdin-filename", "file", "--", "cat", path}, "/file"
	}
	var snapshot struct{ ID string }
	_, err := h.run(ctx, &snapshot, append([]string{"backup", "--json", "--host", h.name}, args...)...)
	if err == nil && h.administers {
		err = h.administer(ctx, snapshot.ID)
	}
	return snapshot.ID + ":" + path, err
}

func (h host) administer(ctx context.Context, id string) error {
	for _, args := range [][]string{
		{"hold", id},
		{"hold", "--remove", id},
		{"forget", id},
		{"undelete", id},
		{"lock", id, "--for", "1h"},
		{"policy", "set", h.name, "--host", h.name, "--keep-last", "10000", "--lock", "1h"},
		{"policy", "remove", h.name},
	} {
		if _, err := h.run(ctx, nil, args...); err != nil {
			return err
		}
	}
	return nil
}

func (h host) read(ctx context.Context, file string) ([]byte, error) {
	if h.streams {
		return h.run(ctx, nil, "dump", file)
	}
	target := filepath.Join(h.dir, "restored")
	_, err := h.run(ctx, nil, "restore", filepath.Dir(file), "--target", target)
	data, readErr := os.ReadFile(filepath.Join(target, "file"))
	return data, errors.Join(err, readErr, os.RemoveAll(target))
}

// load has clients save new data and read it back, over and over. Any error fails the test.
type load struct {
	operator
	running sync.WaitGroup
	ctx     context.Context
	end     context.CancelFunc

	mu      sync.Mutex
	saved   map[client][]item
	slowest map[string]time.Duration
}

type item struct{ name, handle string }

func (i item) data() []byte { return noise(i.name, 200<<10) }

func (i item) check(ctx context.Context, c client) error {
	data, err := c.read(ctx, i.handle)
	if err == nil && !bytes.Equal(data, i.data()) {
		err = errors.New("it came back with other bytes")
	}
	return err
}

func newLoad(o operator) *load {
	l := &load{operator: o, saved: map[client][]item{}, slowest: map[string]time.Duration{}}
	l.ctx, l.end = context.WithCancel(o.t.Context())
	return l
}

func (l *load) add(kind, site string, c client) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.saved[c] = nil
	l.running.Go(func() {
		for n := 0; wait.Sleep(l.ctx, 500*time.Millisecond); n++ {
			if err := l.round(kind, c, item{name: fmt.Sprintf("%d-%s-%s", n, kind, site)}); err != nil {
				l.t.Errorf("round %d of %s at %s: %v", n, kind, site, err)
				return
			}
		}
	})
}

func (l *load) round(kind string, c client, i item) (err error) {
	ctx, cancel := context.WithTimeout(l.t.Context(), harness.Patience)
	defer cancel()
	began := time.Now()
	if i.handle, err = c.save(ctx, i.name, i.data()); err == nil {
		err = i.check(ctx, c)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.saved[c], l.slowest[kind] = append(l.saved[c], i), max(l.slowest[kind], time.Since(began).Round(time.Millisecond))
	return err
}

// awaitRound returns once each client has begun and ended one.
func (l *load) awaitRound() {
	l.t.Helper()
	before := map[client]int{}
	harness.Eventually(l.t, "a round of each client", func() bool {
		if l.t.Failed() {
			l.t.FailNow()
		}
		l.mu.Lock()
		defer l.mu.Unlock()
		done := true
		for c, saved := range l.saved {
			if _, noted := before[c]; !noted {
				before[c] = len(saved)
			}
			done = done && len(saved) >= before[c]+2
		}
		return done
	})
}

func (l *load) stop() {
	l.end()
	l.running.Wait()
}

// verify reads everything again, once the load has stopped. The old program restores each snapshot, at the sites in turn.
func (l *load) verify(oldProgram string, sites []*mesh.Site) {
	var reading sync.WaitGroup
	for c, saved := range l.saved {
		reading.Go(func() {
			for n, i := range slices.Backward(saved) {
				if h, ok := c.(host); ok {
					h.site, h.program = sites[n%len(sites)], oldProgram
					c = h
				}
				if err := i.check(l.t.Context(), c); err != nil {
					l.t.Errorf("%s: %v", i.name, err)
				}
			}
		})
	}
	reading.Wait()
}

// totals counts what a load that has stopped saved.
func (l *load) totals() (snapshots, objects int) {
	for c, saved := range l.saved {
		if _, ok := c.(host); ok {
			snapshots += len(saved)
		} else {
			objects += len(saved)
		}
	}
	return snapshots, objects
}
