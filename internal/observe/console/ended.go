package console

import (
	"encoding/hex"
	"errors"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/meshvault/meshvault/internal/site/vfsutil"
	"github.com/meshvault/meshvault/internal/wait"
)

// endedDir, in the node's data folder, has an empty file named for each of the endedSessions.
const endedDir = "signed-out"

// endedSessions have been signed out of, but are still in the site's state.
type endedSessions struct {
	dir   string
	added chan struct{}

	mu       sync.Mutex
	sessions map[digest]bool
}

// loadEnded returns those that the node had not recorded when it stopped.
func loadEnded(dataDir string) (*endedSessions, error) {
	e := &endedSessions{dir: filepath.Join(dataDir, endedDir), added: make(chan struct{}, 1), sessions: map[digest]bool{}}
	names, err := vfs.Default.List(e.dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, name := range names {
		if session, err := hex.DecodeString(name); err == nil && len(session) == len(digest{}) {
			e.sessions[digest(session)] = true
			wait.Wake(e.added)
		}
	}
	return e, nil
}

func (e *endedSessions) path(session digest) string {
	return filepath.Join(e.dir, hex.EncodeToString(session[:]))
}

// add ends a session at this node. After an error, that lasts only until the node stops.
func (e *endedSessions) add(session digest) error {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.sessions[session] = true
	wait.Wake(e.added)
	if err := vfsutil.MakeDir(vfs.Default, e.dir); err != nil {
		return err
	}
	return vfsutil.WriteFile(vfs.Default, e.path(session), nil)
}

func (e *endedSessions) remove(session digest) {
	e.mu.Lock()
	defer e.mu.Unlock()
	delete(e.sessions, session)
	_ = vfs.Default.Remove(e.path(session)) // If it stays, the end is recorded again after a restart.
}

func (e *endedSessions) has(session digest) bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.sessions[session]
}

func (e *endedSessions) all() []digest {
	e.mu.Lock()
	defer e.mu.Unlock()
	return slices.Collect(maps.Keys(e.sessions))
}
