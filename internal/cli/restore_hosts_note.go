package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/config"
	"github.com/meshvault/meshvault/internal/format/record"
)

// notesFolder lies in the target of restore-hosts. No host can have that name.
const notesFolder = ".meshvault"

// targetNote says which snapshots have been restored into a dataset's folder. That may by now be the only copy of them.
type targetNote struct {
	path string
	held []heldSnapshot
}

type heldSnapshot struct {
	ID       record.ID `json:"id"`
	Job      string    `json:"job"`
	Order    uint64    `json:"order"`
	Imported bool      `json:"imported"`
	Time     time.Time `json:"time"`
	Paths    [][]byte  `json:"paths"`
	// Whole says that its restore has succeeded.
	Whole bool `json:"whole"`
}

func jobOf(info *api.SnapshotInfo) string { return fmt.Sprintf("%x", info.Snapshot.Job()) }

func (h *heldSnapshot) info() *api.SnapshotInfo {
	return &api.SnapshotInfo{ID: h.ID, Snapshot: record.Snapshot{Order: h.Order, Imported: h.Imported, Time: h.Time, Paths: h.Paths}}
}

// givesWayTo reports whether a snapshot is this one, or takes its place.
func (h *heldSnapshot) givesWayTo(next *api.SnapshotInfo) bool {
	both := []record.Snapshot{next.Snapshot, h.info().Snapshot}
	return next.Compare(h.info()) >= 0 &&
		(h.Job == jobOf(next) || len(record.DistinctJobs(both, func(s *record.Snapshot) *record.Snapshot { return s })) == 1)
}

// readNote returns an empty note if it is to be ignored, or the folder has gone.
func readNote(target, host, dataset string, ignore bool) (*targetNote, error) {
	n := &targetNote{path: filepath.Join(target, notesFolder, host, dataset)}
	text, err := os.ReadFile(n.path)
	if files, _ := os.ReadDir(filepath.Join(target, host, dataset)); ignore || len(files) == 0 || errors.Is(err, fs.ErrNotExist) {
		return n, nil
	}
	if err == nil {
		err = json.Unmarshal(text, &n.held)
	}
	if err != nil {
		return nil, fmt.Errorf("can't tell what the target holds: %w; delete %s to restore over it", err, n.path)
	}
	return n, nil
}

// newer returns the held snapshots whose files a restore of this one could replace by older ones.
func (n *targetNote) newer(info *api.SnapshotInfo) []heldSnapshot {
	return slices.DeleteFunc(slices.Clone(n.held), func(h heldSnapshot) bool {
		return h.info().Compare(info) <= 0 || !api.SharesSources(&h.info().Snapshot, &info.Snapshot)
	})
}

func (n *targetNote) holdsWhole(id record.ID) bool {
	return slices.ContainsFunc(n.held, func(h heldSnapshot) bool { return h.ID == id && h.Whole })
}

// add notes a snapshot in the place of its job's earlier one.
func (n *targetNote) add(info *api.SnapshotInfo, whole bool) error {
	s := &info.Snapshot
	n.held = slices.DeleteFunc(n.held, func(h heldSnapshot) bool { return h.Job == jobOf(info) })
	n.held = append(n.held, heldSnapshot{info.ID, jobOf(info), s.Order, s.Imported, s.Time, s.Paths, whole})
	text, err := json.Marshal(n.held)
	if err == nil {
		err = os.MkdirAll(filepath.Dir(n.path), 0o755) //nolint:gosec // It makes the target too. The notes themselves are private.
	}
	if err != nil {
		return err
	}
	return config.WriteFile(n.path, text)
}
