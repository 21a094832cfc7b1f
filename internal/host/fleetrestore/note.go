package fleetrestore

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
	"github.com/meshvault/meshvault/internal/host/choose"
	"github.com/meshvault/meshvault/internal/host/restore"
)

// notesFolder lies in the target of restore-hosts. No host can have that name.
const notesFolder = ".meshvault"

// targetNote says which snapshots have been restored into a dataset's folder. That may by now be the only copy of them.
type targetNote struct {
	path string
	held []*heldSnapshot
}

type heldSnapshot struct {
	ID       record.ID `json:"id"`
	Job      string    `json:"job"`
	Order    uint64    `json:"order"`
	Imported bool      `json:"imported"`
	Busy     bool      `json:"busy,omitempty"`
	Time     time.Time `json:"time"`
	// Patterns is its record.NotePatterns, unless a newer snapshot of those has not seen all of its files.
	Patterns string `json:"patterns,omitempty"`
	// Apart says that it has files which a newer snapshot has not seen, although that has found its other sources gone.
	Apart bool `json:"apart,omitempty"`
	// Paths are its sources, even those that its record is too short to list.
	Paths [][]byte `json:"paths"`
	// Whole says that its restore has succeeded, and that no older job has been let at its files since.
	Whole bool `json:"whole"`
	// Beside says that it was needed although newer jobs name all of its paths.
	Beside bool `json:"beside,omitempty"`
	// Over has the job's earlier snapshots of which the target may keep files that this one lacks.
	Over []record.ID `json:"over,omitempty"`

	layer *restore.Layer
}

func jobOf(info *api.SnapshotInfo) string { return fmt.Sprintf("%x", info.Snapshot.Job()) }

func (h *heldSnapshot) info() *api.SnapshotInfo {
	return &api.SnapshotInfo{ID: h.ID, Snapshot: record.Snapshot{Order: h.Order, Imported: h.Imported, Busy: h.Busy, Time: h.Time, Paths: h.Paths}}
}

func (h *heldSnapshot) ofJob(job record.Job) bool { return h.Job == fmt.Sprintf("%x", job) }

// isOf reports whether it comes from the same job, whatever that one's wildcards matched.
func (h *heldSnapshot) isOf(job *locatedJob) bool {
	s := &job.info.Snapshot
	return h.Job == jobOf(job.info) || h.Patterns != "" && h.Patterns == s.Annotations[record.NotePatterns] || !h.Apart && slices.ContainsFunc(s.Outlived, h.ofJob)
}

// precedes reports whether it is the job's snapshot, or an earlier one.
func (h *heldSnapshot) precedes(job *locatedJob) bool { return h.isOf(job) && h.givesWayTo(job) }

// hides reports whether a restore of the job could replace its files by older ones.
func (h *heldSnapshot) hides(job *locatedJob) bool {
	return h.info().Compare(job.info) > 0 && job.layer.Overlaps(h.layer)
}

// givesWayTo reports whether the jobs take its place: one that is no older is of the same job, or such ones have come to name all of its paths.
func (h *heldSnapshot) givesWayTo(jobs ...*locatedJob) bool {
	jobs = slices.DeleteFunc(slices.Clone(jobs), func(job *locatedJob) bool { return h.info().Compare(job.info) > 0 })
	unnamed := func(path string) bool {
		return !slices.ContainsFunc(jobs, func(job *locatedJob) bool { return job.layer.Names(path) })
	}
	return slices.ContainsFunc(jobs, func(job *locatedJob) bool { return h.isOf(job) }) || !h.Beside && !slices.ContainsFunc(h.layer.Sources(), unnamed)
}

// readNote returns an empty note if the folder has gone, or if the note is damaged and may be ignored.
func readNote(target, host, dataset string, mayIgnore bool) (*targetNote, error) {
	n := &targetNote{path: filepath.Join(target, notesFolder, host, dataset)}
	text, err := os.ReadFile(n.path)
	if files, _ := os.ReadDir(filepath.Join(target, host, dataset)); len(files) == 0 || errors.Is(err, fs.ErrNotExist) {
		return n, nil
	}
	var held []heldSnapshot
	if err == nil {
		err = json.Unmarshal(text, &held)
	}
	switch {
	case err != nil && mayIgnore:
		return n, nil
	case err != nil:
		return nil, fmt.Errorf("can't tell what the target holds: %w; delete %s to restore over it", err, n.path)
	}
	for _, h := range held {
		s := &h.info().Snapshot
		h.layer = restore.NewLayer(s, choose.SourcePaths(s), nil)
		n.held = append(n.held, &h)
	}
	return n, nil
}

// onlyHere returns the held snapshots that the plan will not write again: those before the job, and the newer ones that overlap it.
func (n *targetNote) onlyHere(job *locatedJob, plan []*locatedJob) (older, newer []*heldSnapshot) {
	for _, h := range n.held {
		switch {
		case !job.layer.Overlaps(h.layer) || h.givesWayTo(plan...):
		case h.hides(job):
			newer = append(newer, h)
		default:
			older = append(older, h)
		}
	}
	return older, newer
}

// setApart is for a job that has files which its wildcards' newest snapshot has not seen. Then so may the held snapshots between the two.
func (n *targetNote) setApart(job, newest *locatedJob) {
	for _, h := range n.held {
		if h.precedes(newest) && h.Job != jobOf(newest.info) && h.info().Compare(job.info) >= 0 {
			h.Patterns, h.Apart = "", true
		}
	}
}

// dropNewer gives up the snapshots that would keep their files from a job.
func (n *targetNote) dropNewer(job *locatedJob) {
	n.held = slices.DeleteFunc(n.held, func(h *heldSnapshot) bool { return h.hides(job) })
}

// begin notes a job's snapshot in the place of its earlier one. The newer jobs
// that the plan will write again are not whole until it has.
func (n *targetNote) begin(job *locatedJob, plan []*locatedJob) error {
	info, s := job.info, &job.info.Snapshot
	n.held = slices.DeleteFunc(n.held, func(h *heldSnapshot) bool { return h.precedes(job) })
	for _, h := range n.held {
		h.Whole = h.Whole && (!h.hides(job) || !h.givesWayTo(plan...))
	}
	h := &heldSnapshot{ID: info.ID, Job: jobOf(info), Order: s.Order, Imported: s.Imported, Busy: s.Busy, Time: s.Time, layer: job.layer}
	if h.Over, h.Apart = job.over, job.apart; !job.apart {
		h.Patterns = s.Annotations[record.NotePatterns]
	}
	for _, source := range job.layer.Sources() {
		h.Paths = append(h.Paths, []byte(source))
	}
	h.Beside = h.givesWayTo(slices.DeleteFunc(slices.Clone(plan), func(other *locatedJob) bool { return other.info.ID == info.ID })...)
	n.held = append(n.held, h)
	return n.save()
}

// finish notes that the job which has just begun is whole.
func (n *targetNote) finish(job *locatedJob) error {
	n.held[len(n.held)-1].Whole = true
	n.held = slices.DeleteFunc(n.held, func(h *heldSnapshot) bool { return h.ID != job.info.ID && h.givesWayTo(job) })
	return n.save()
}

func (n *targetNote) save() error {
	text, err := json.Marshal(n.held)
	if err == nil {
		err = restore.MakeFolder(filepath.Dir(n.path), 0o755) // It makes the target too. The notes themselves are private.
	}
	if err != nil {
		return err
	}
	return config.WriteFile(n.path, text)
}
