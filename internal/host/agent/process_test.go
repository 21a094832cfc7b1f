package agent

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/filelock"
	"github.com/meshvault/meshvault/internal/format/record"
)

func TestOnlyARunWithoutProgressIsStopped(t *testing.T) {
	for _, c := range []struct {
		name           string
		every, moves   time.Duration
		ignoresTheStop bool
		want           time.Duration
	}{
		{name: "nightly", want: 8 * time.Hour},
		{name: "frequent", every: time.Minute, want: time.Hour},
		{name: "hourly", every: time.Hour, want: 4 * time.Hour},
		{name: "long", every: time.Minute, moves: 5 * time.Hour, want: 6 * time.Hour},
		{name: "deaf", every: time.Minute, ignoresTheStop: true, want: 2*time.Hour + lastSteps},
	} {
		synctest.Test(t, func(t *testing.T) {
			fields := map[string]any{}
			if c.every > 0 {
				fields["Daily"], fields["Every"] = "", c.every
			}
			in, agent := io.Pipe()
			defer agent.Close()
			go func() { _ = json.NewEncoder(agent).Encode(order{Job: sent(t, 1, fields), Dir: t.TempDir()}) }()
			var out bytes.Buffer
			began := time.Now()
			err := Serve(t.Context(), in, &out, Work{
				Progress: func() (api.RunProgress, uint64) { return api.RunProgress{}, uint64(min(time.Since(began), c.moves)) },
				Backup: func(ctx context.Context, _ *api.CentralJob, _ time.Duration, _ *Hooks) Outcome {
					if <-ctx.Done(); c.ignoresTheStop {
						<-t.Context().Done()
					}
					return Outcome{State: api.RunFailed, Message: context.Cause(ctx).Error()}
				},
			})
			if took := time.Since(began); err != nil || (took-c.want).Abs() > 2*time.Second || !strings.Contains(out.String(), "without progress") {
				t.Errorf("the %s run ended after %v, and not %v: %v", c.name, took, c.want, err)
			}
		})
	}
}

func TestAProcessThatSendsNoNotesIsKilled(t *testing.T) {
	sleep, err := exec.LookPath("sleep")
	if err != nil {
		t.Skip("this needs sleep")
	}
	lookEvery = time.Millisecond
	defer func() { lookEvery = time.Second }()
	outcome := Processes{[]string{sleep, "3600"}, t.TempDir(), io.Discard}.Backup(t.Context(), api.AgentJob{}, func(api.RunProgress, record.ID) {})
	if outcome.State != api.RunFailed || !strings.Contains(outcome.Message, errNoNotes.Error()) {
		t.Errorf("the run ended as %+v", outcome)
	}
}

func TestARunTakesItsLockOnceAHungFolderAnswers(t *testing.T) {
	path := filepath.Join(t.TempDir(), "job")
	open := func() *os.File {
		file, err := os.OpenFile(path, os.O_CREATE|os.O_RDWR, 0o600)
		if err != nil {
			t.Error(err)
		}
		return file
	}
	synctest.Test(t, func(t *testing.T) {
		_, unlock := lockOnceOpen(t.Context(), true, func() *os.File {
			time.Sleep(2 * folderPatience)
			return open()
		})
		time.Sleep(2 * folderPatience)
		other := open()
		defer other.Close()
		if err := filelock.Try(other); !errors.Is(err, filelock.ErrLocked) {
			t.Errorf("during the run, another gets %v", err)
		}
		unlock()
		synctest.Wait()
		if err := filelock.Try(other); err != nil {
			t.Errorf("after the run, another gets %v", err)
		}
	})
}
