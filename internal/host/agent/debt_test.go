package agent

import (
	"context"
	"errors"
	"os"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/host/script"
)

func quietHooks(dir string) *Hooks {
	h := newHooks(dir, "files", func() record.ID { return record.ID{} })
	h.tell = func() {}
	return h
}

func TestARestoredCopyOfADebtOwesNothing(t *testing.T) {
	dir := t.TempDir()
	h := quietHooks(dir)
	if h.owe(&debt{Job: sent(t, 1, nil)}); h.left() == nil {
		t.Fatal("the debt is not on disk")
	}
	text, err := os.ReadFile(h.path)
	if err := errors.Join(err, os.WriteFile(h.path+"~", text, 0o600), os.Rename(h.path+"~", h.path)); err != nil {
		t.Fatal(err)
	}
	if owed := h.left(); owed != nil || len(indebtedJobs(dir)) > 0 {
		t.Errorf("it owes %+v", owed)
	}
}

func TestAHookAfterThatRestartsTheHostRunsOnce(t *testing.T) {
	job := sent(t, 1, map[string]any{"After": "reboot"})
	for want, owed := range []*debt{{Job: job, Boot: "earlier", After: script.Process{PID: 1, Started: "never"}}, {Job: job, Boot: "earlier"}} {
		runs := 0
		for start := 0; start < 3 && owed != nil; start++ {
			s, dead := &served{hooks: quietHooks(t.TempDir())}, owed
			s.After = func(context.Context, *api.CentralJob, record.ID, time.Duration, *Hooks) error {
				runs, owed = runs+1, s.hooks.left() // The next start finds that.
				return nil
			}
			owed = nil
			s.settle(t.Context(), dead)
		}
		if runs != want {
			t.Errorf("the hook has run %d more times, and not %d", runs, want)
		}
	}
}
