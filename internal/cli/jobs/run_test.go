//go:build unix

package jobs_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/cli/exit"
	"github.com/meshvault/meshvault/internal/cli/jobs"
)

// scene is a job whose steps end as given. They and its commands each write a line to the file "steps".
type scene struct {
	before, after  string
	save, conclude error
	dryRun         bool
	duringSave     func()
}

func (s scene) in(t *testing.T, dir string) jobs.Run {
	note := func(step string) {
		file := filepath.Join(dir, "steps")
		earlier, _ := os.ReadFile(file)
		if err := os.WriteFile(file, fmt.Appendln(earlier, step), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	return jobs.Run{
		Job: jobs.Job{
			File: filepath.Join(dir, "jobs.toml"), Name: "db",
			Before: jobs.Hook{"sh", "-c", "echo before:$MESHVAULT_JOB >>steps; " + s.before},
			After:  jobs.Hook{"sh", "-c", "echo after:$MESHVAULT_SNAPSHOT >>steps; " + s.after},
		},
		DryRun: s.dryRun, Output: io.Discard, Printf: t.Logf, Warn: func(error) { note("warn") }, AwaitSettled: func(context.Context) {},
		Save: func(context.Context, time.Time) (string, error) {
			if note("save"); s.duringSave != nil {
				s.duringSave()
			}
			if s.save != nil {
				return "", s.save
			}
			return "ID", nil
		},
		Conclude: func(context.Context) error { note("conclude"); return s.conclude },
		ReportFailure: func(_ context.Context, err error) {
			cause, _ := jobs.CauseOf(err)
			note("report:" + string(cause))
		},
	}
}

func stepsIn(dir string) string {
	steps, _ := os.ReadFile(filepath.Join(dir, "steps"))
	return strings.Join(strings.Fields(string(steps)), " ")
}

var (
	errPartial = exit.With(exit.Partial, errors.New("some files are unread"))
	errWaited  = exit.With(exit.WaitRanOut, errors.New("the wait ran out"))
)

func TestTheStepsOfAJob(t *testing.T) {
	for _, c := range []struct {
		scene
		steps string
		code  int
	}{
		{scene{}, "before:db save after:ID conclude", 0},
		{scene{dryRun: true}, "save conclude", 0},
		{scene{before: "false"}, "before:db after: report:" + string(api.CauseBefore), 1},
		{scene{save: client.ErrUnreachable, after: "false"}, "before:db save after: report:", 10},
		{scene{conclude: errPartial}, "before:db save after:ID conclude", 3},
		{scene{conclude: errPartial, after: "false"}, "before:db save after:ID conclude report:" + string(api.CauseAfter), 1},
		{scene{conclude: client.ErrSnapshotGone, after: "false"}, "before:db save after:ID conclude report:", 1},
	} {
		dir := t.TempDir()
		err := c.in(t, dir).Do(t.Context())
		if steps, code := stepsIn(dir), exit.Code(t.Context(), err); steps != c.steps || code != c.code {
			t.Errorf("%+v takes the steps %q and exits with %d, want %q and %d: %v", c.scene, steps, code, c.steps, c.code, err)
		}
	}
}

func TestAllJobsRunAndTheGravestOutcomeCounts(t *testing.T) {
	for want, scenes := range map[int][]scene{
		0:  {{}, {}},
		4:  {{conclude: errWaited}, {}},
		3:  {{conclude: errWaited}, {conclude: errPartial}, {conclude: errWaited}},
		10: {{conclude: errPartial}, {save: client.ErrUnreachable}, {after: "false"}},
		1:  {{after: "false"}, {conclude: errPartial}},
	} {
		dir := t.TempDir()
		var runs []jobs.Run
		for _, s := range scenes {
			runs = append(runs, s.in(t, dir))
		}
		err := jobs.RunAll(t.Context(), runs)
		if code, steps := exit.Code(t.Context(), err), stepsIn(dir); code != want || strings.Count(steps, "save") != len(scenes) {
			t.Errorf("%+v exit with %d after %q, want %d: %v", scenes, code, steps, want, err)
		}
	}
}

func TestAnInterruptedJobRunsItsCommandAfterAndIsTheLast(t *testing.T) {
	ctx, interrupt := context.WithCancel(t.Context())
	dir := t.TempDir()
	err := jobs.RunAll(ctx, []jobs.Run{scene{duringSave: interrupt, save: context.Canceled, after: "false"}.in(t, dir), scene{}.in(t, dir)})
	if steps := stepsIn(dir); steps != "before:db save after: report: warn" || exit.Code(ctx, err) != 130 {
		t.Errorf("the steps are %q: %v", steps, err)
	}
}
