package drill

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// tree is one dataset's folder on a host. Only its own goroutine changes it,
// and never during a backup.
type tree struct {
	host, dataset, dir string

	rng *rand.Rand
	// pool returns one of a few contents that all hosts draw from. They come
	// and go, so hosts keep sending the very bytes that a site is freeing.
	pool         func(n int) []byte
	files        []string // the copies from the pool, relative to dir
	generation   int
	databaseSize int
}

const (
	poolSize     = 48
	mostFiles    = 16
	databaseSize = 768 << 10
	mostLog      = 256 << 10
)

// pool returns the nth shared content: from nothing to several chunks, and noise or text.
func (c Config) pool(n int) []byte {
	rng := c.stream(poolStreams + n)
	size := rng.IntN(1 << (n % 20))
	if c.Small {
		size %= 16 << 10
	}
	if n%3 == 0 {
		return noise(rng, size)
	}
	return text(rng, size)
}

func noise(rng *rand.Rand, size int) []byte {
	data := make([]byte, size)
	for i := range data {
		data[i] = byte(rng.Uint32())
	}
	return data
}

func text(rng *rand.Rand, size int) (data []byte) {
	for len(data) < size {
		data = fmt.Appendf(data, "container %07d at berth %d\n", rng.IntN(1e7), rng.IntN(40))
	}
	return data[:size]
}

func (t *tree) path(name string) string { return filepath.Join(t.dir, name) }

// create makes the tree's first state.
func (t *tree) create() error {
	err := errors.Join(
		os.MkdirAll(t.path("empty"), 0o750),
		os.WriteFile(t.path("database"), noise(t.rng, t.databaseSize), 0o600),
		os.WriteFile(t.path("log"), nil, 0o600),
	)
	for range mostFiles / 2 {
		err = errors.Join(err, t.add())
	}
	return err
}

// stamp makes a change that is unique to this state of this tree.
func (t *tree) stamp() error {
	t.generation++
	return os.WriteFile(t.path("generation"), fmt.Appendln(nil, t.host, t.dataset, t.generation), 0o600)
}

// change stamps the tree, and makes a few more changes.
func (t *tree) change() error {
	err := t.stamp()
	changes := []func() error{t.update, t.update, t.log, t.add, t.add, t.remove, t.rename, t.chmod, t.link}
	for range t.rng.IntN(4) {
		err = errors.Join(err, pick(t.rng, changes)())
	}
	return err
}

// update overwrites one row or many of the database, and at times hides that by putting its mtime back.
func (t *tree) update() error {
	f, err := os.OpenFile(t.path("database"), os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	before, err := f.Stat()
	// Rows all over it reach the other sites as enough deltas to be stored as patches.
	for rows := 1 + 39*t.rng.IntN(2); rows > 0 && err == nil; rows-- {
		_, err = f.WriteAt(noise(t.rng, 200), t.rng.Int64N(int64(t.databaseSize-200)))
	}
	if err = errors.Join(err, f.Close()); err != nil || !oneIn(t.rng, 4) {
		return err
	}
	return os.Chtimes(f.Name(), time.Time{}, before.ModTime())
}

// log appends to the log, or rotates it.
func (t *tree) log() error {
	data, err := os.ReadFile(t.path("log"))
	if err == nil && len(data) > mostLog {
		data, err = nil, os.Rename(t.path("log"), t.path("log.1"))
	}
	if err != nil {
		return err
	}
	return os.WriteFile(t.path("log"), append(data, text(t.rng, t.rng.IntN(32<<10))...), 0o600)
}

// newName returns an unused name in a folder that exists.
func (t *tree) newName() (string, error) {
	folder := pick(t.rng, []string{".", "etc", "srv/a b", "srv/ø/deep"})
	return filepath.Join(folder, fmt.Sprintf("file-%x", t.rng.Uint64())), os.MkdirAll(t.path(folder), 0o750)
}

func (t *tree) add() error {
	if len(t.files) == mostFiles {
		return t.remove()
	}
	name, err := t.newName()
	t.files = append(t.files, name)
	return errors.Join(err, os.WriteFile(t.path(name), t.pool(t.rng.IntN(poolSize)), 0o600))
}

func (t *tree) remove() error {
	if len(t.files) == 1 {
		return nil
	}
	i := t.rng.IntN(len(t.files))
	name := t.files[i]
	t.files = slices.Delete(t.files, i, i+1)
	return os.Remove(t.path(name))
}

func (t *tree) rename() error {
	i := t.rng.IntN(len(t.files))
	old := t.files[i]
	name, err := t.newName()
	t.files[i] = name
	return errors.Join(err, os.Rename(t.path(old), t.path(name)))
}

func (t *tree) chmod() error {
	return os.Chmod(t.path(pick(t.rng, t.files)), pick(t.rng, []fs.FileMode{0o400, 0o640, 0o755}))
}

func (t *tree) link() error {
	return errors.Join(os.RemoveAll(t.path("current")), os.Symlink(pick(t.rng, t.files), t.path("current")))
}

// backdate gives the present time to whatever in a folder, or above it, is newer.
// The kernel stamps files by the real clock, which is far ahead of a simulation's.
func backdate(dir string) error {
	now := time.Now()
	stamp := func(path string, _ fs.DirEntry, err error) error {
		info, statErr := os.Lstat(path)
		if err = errors.Join(err, statErr); err != nil || info.ModTime().Sub(now) < time.Hour {
			return err
		}
		at := unix.NsecToTimeval(now.UnixNano())
		return unix.Lutimes(path, []unix.Timeval{at, at})
	}
	err := filepath.WalkDir(dir, stamp)
	for ; dir != filepath.Dir(dir); dir = filepath.Dir(dir) {
		_ = stamp(filepath.Dir(dir), nil, nil) // It may be somebody else's.
	}
	return err
}

// describe lists what a folder holds, a line for each entry with its mode,
// mtime and content, and counts its files. What can't be read is listed as such.
func describe(dir string) (listing []byte, files int) {
	var b bytes.Buffer
	_ = filepath.WalkDir(dir, func(path string, _ fs.DirEntry, err error) error {
		if path == dir && err == nil {
			return nil
		}
		info, statErr := os.Lstat(path)
		if err = errors.Join(err, statErr); err != nil {
			fmt.Fprintln(&b, err)
			return nil
		}
		var content []byte
		switch info.Mode().Type() {
		case 0:
			files++
			content, err = os.ReadFile(path) //nolint:gosec // Nothing else changes the drill's folders.
		case fs.ModeSymlink:
			var target string
			target, err = os.Readlink(path)
			content = []byte(target)
		}
		mode, mtime := info.Mode(), info.ModTime().UnixNano()
		if info.Name() == diskName { // An export has neither.
			mode, mtime = 0, 0
		}
		fmt.Fprintf(&b, "%q %v %d %d %s %v\n", path[len(dir):], mode, mtime, len(content), sum(content), err)
		return nil
	})
	return b.Bytes(), files
}

func sum(data []byte) string { return fmt.Sprintf("%.12x", sha256.Sum256(data)) }
