//go:build linux || darwin

package mount

import (
	"context"
	"errors"
	"sync"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"

	"github.com/meshvault/meshvault/internal/api/client"
)

// latestLink is the symlink "latest" in a folder. The other sites are asked as it is followed, and not as its folder is listed.
type latestLink struct {
	fs.MemSymlink
	fsys *filesystem
	dir  string
	// listed is the newest snapshot that the mount's own site has there.
	listed choice
}

func (l *latestLink) Readlink(ctx context.Context) ([]byte, syscall.Errno) {
	name, err := l.fsys.latest(l.dir, l.listed)
	return []byte(name), l.fsys.errno(ctx, err)
}

// answers has what the sites last said of each folder's latest.
type answers struct {
	sync.Mutex
	byFolder map[string]answer
}

type answer struct {
	listed, name string
	err          error
	until        time.Time
}

// latest returns the name, in dir, of the newest snapshot at any site.
func (fsys *filesystem) latest(dir string, listed choice) (string, error) {
	fsys.answers.Lock()
	defer fsys.answers.Unlock()
	began := time.Now()
	if a := fsys.answers.byFolder[dir]; a.listed == listed.link && began.Before(a.until) {
		return a.name, a.err
	}
	a := answer{listed: listed.link, name: listed.link}
	switch info, err := fsys.Latest(fsys.lifetime, listed.scope); {
	case errors.Is(err, client.ErrUnreachable): // What the mount has cached can still be read.
		fsys.Warn(err)
	case err != nil:
		a.err = err
	default:
		a.name = fsys.admit(dir, newSnapshot(&info.Snapshot))
	}
	// A site that is away delays each answer by seconds, and a copy follows the link for each file.
	a.until = time.Now().Add(listTimeout + 10*time.Since(began))
	fsys.answers.byFolder[dir] = a
	return a.name, a.err
}

// admit returns a snapshot's name in dir, under which it is found even if the mount's own site lacks it.
func (fsys *filesystem) admit(dir string, s *snapshot) string {
	fsys.mu.Lock()
	defer fsys.mu.Unlock()
	name := fsys.given.take(dir, s.date(), s)
	if _, listed := fsys.index[dir][name]; !listed {
		fsys.admitted.Store([2]string{dir, name}, s)
	}
	return name
}
