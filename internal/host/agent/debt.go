package agent

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/config"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/host/scan"
	"github.com/meshvault/meshvault/internal/host/script"
	"github.com/meshvault/meshvault/internal/trust"
)

// From before its first hook until its last has ended, a run owes the host an end to its hooks. It tells the agent of that debt, and
// writes it to disk. If the run dies, the agent starts a process that settles the debt. If both die, the next agent does.
// The disk alone would not do, since a hook may have frozen it. See journal/dead-runs.md.

// debtsDir has a file for each job with a debt.
const debtsDir = "owed"

type debt struct {
	// Job is the version that has begun.
	Job api.AgentJob
	// Session is that of the run's process, and of its hooks other than the one after.
	Session int
	Saved   record.ID `json:",omitzero"`
	// After is the hook after, once it has started.
	After script.Process `json:",omitzero"`
	// Boot is the script.BootID of the run. Rebooted says that a later one has already tried the hook after.
	Boot     string `json:",omitzero"`
	Rebooted bool   `json:",omitzero"`
}

// debtFile ties a debt to the very file that has it. A backup of the host saves that file, and a restored copy owes nothing.
type debtFile struct {
	ID   uint64
	Debt json.RawMessage
}

func fileID(path string) (uint64, error) {
	info, err := scan.Top().Look(path, false)
	return info.ID(), err
}

func writeDebt(path string, owed []byte) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	file, err := os.CreateTemp(filepath.Dir(path), ".*")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	id, err := fileID(file.Name())
	if err := errors.Join(err, json.NewEncoder(file).Encode(debtFile{id, owed}), file.Sync(), file.Close()); err != nil {
		return err
	}
	return os.Rename(file.Name(), path)
}

// indebtedJobs returns those that have a debt on disk.
func indebtedJobs(dir string) (names []string) {
	entries, _ := os.ReadDir(filepath.Join(dir, debtsDir)) // Mostly there is no such folder.
	for _, entry := range entries {
		if trust.CheckName(entry.Name()) == nil {
			names = append(names, entry.Name())
		}
	}
	return names
}

// Hooks hears how far a run's hooks have come.
type Hooks struct {
	path string
	file stateWriter
	// tell sends the agent a note.
	tell  func()
	saved func() record.ID

	mu   sync.Mutex
	owed *debt
}

func newHooks(dir, job string, saved func() record.ID) *Hooks {
	h := &Hooks{path: filepath.Join(dir, debtsDir, job), saved: saved}
	h.file.write = func(text []byte) { // If the disk is full, only the agent knows of the debt.
		if len(text) == 0 {
			_ = os.Remove(h.path)
		} else {
			_ = writeDebt(h.path, text)
		}
		config.SyncDir(filepath.Dir(h.path))
	}
	return h
}

// left returns the debt on disk, or nil. The caller has the job's lock, so that is a dead run's.
func (h *Hooks) left() (owed *debt) {
	text, err := os.ReadFile(h.path)
	if err != nil {
		return nil
	}
	var file debtFile
	if id, err := fileID(h.path); err != nil || json.Unmarshal(text, &file) != nil || file.ID != id || json.Unmarshal(file.Debt, &owed) != nil {
		h.file.put([]byte{})
		return nil
	}
	return owed
}

func (h *Hooks) debt() *debt {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.owed
}

// owe replaces the debt. Nil is none.
func (h *Hooks) owe(owed *debt) {
	h.mu.Lock()
	was := h.owed
	h.owed = owed
	h.mu.Unlock()
	if was == nil && owed == nil {
		return
	}
	text := []byte{}
	if owed != nil {
		text, _ = json.Marshal(owed) // Its fields are plain.
	}
	h.tell()
	h.file.put(text)
}

// AfterBegan notes the process of the hook after.
func (h *Hooks) AfterBegan(pid int) {
	owed := *h.debt()
	if owed.After = script.Identify(pid); owed.Saved.IsZero() {
		owed.Saved = h.saved()
	}
	h.owe(&owed)
}

// AfterEnded ends the debt.
func (h *Hooks) AfterEnded() { h.owe(nil) }

// settle ends the hooks that a dead run has left running, and then runs its hook after. If that is running, it waits for it.
// One that has begun and gone may have been killed too, and so runs again, unless the host has restarted since.
// It returns what became of the hook.
func (s *served) settle(ctx context.Context, owed *debt) string {
	h, patience := s.hooks, s.patienceOf(owed.Job)
	h.mu.Lock()
	h.owed = owed // The agent and the disk have it already.
	h.mu.Unlock()
	defer h.owe(nil)
	if owed.Boot != script.BootID() { // The hook after may be what restarts the host.
		if owed.After.PID != 0 || owed.Rebooted {
			return "the host has restarted while its hook after ran"
		}
		tried := *owed
		tried.Rebooted = true
		h.owe(&tried)
	}
	if owed.After.Lives() {
		s.Printf("a run of job %s has died, and the job waits for its hook after", owed.Job.Name)
		limit, cancel := context.WithTimeout(context.WithoutCancel(ctx), patience)
		defer cancel()
		if owed.After.Await(limit) != nil {
			return fmt.Sprintf("its hook after was stopped after %v", config.Duration(patience))
		}
		return "its hook after has ended, and its exit code is not known"
	}
	script.EndOrphans(owed.Session, "MESHVAULT_JOB="+owed.Job.Name)
	job, err := Parse(owed.Job)
	if err == nil && job.After == "" {
		return "its hooks have ended"
	} else if err == nil {
		err = s.After(ctx, job, owed.Saved, patience, h)
	}
	if err != nil {
		return fmt.Sprintf("its hook after failed: %v", err)
	}
	return "its hook after has run"
}
