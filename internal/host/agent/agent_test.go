package agent

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/record"
)

func idleAgent(t *testing.T, dir string) *agent {
	save := func(context.Context, api.AgentJob, Progress) Outcome {
		return Outcome{State: api.RunSaved}
	}
	return &agent{
		Config: Config{Printf: t.Logf, Backup: save}, state: loadState(dir, t.Errorf),
		retries: map[string]retry{},
	}
}

// A success ends the failure that told of the refusal. The site must then send the version again, for the agent to refuse it anew.
func TestARefusalOutlastsASuccess(t *testing.T) {
	a := idleAgent(t, t.TempDir())
	old := sent(t, 1, nil)
	if refused := a.takeJobs(&api.PollResponse{Changed: []api.AgentJob{old, sent(t, 2, map[string]any{"new option": 1})}}); len(refused) != 1 {
		t.Fatalf("it refuses %v", refused)
	}
	a.do(t.Context(), old, new(run), time.Now())
	if held := a.describe().Jobs; len(held) != 1 || held[0].Revision != 1 {
		t.Errorf("after a run it claims to have %+v", held)
	}
}

func TestTheAgentRemembersARemoval(t *testing.T) {
	dir := t.TempDir()
	a := idleAgent(t, dir)
	a.takeJobs(&api.PollResponse{Changed: []api.AgentJob{sent(t, 1, nil)}})
	a.takeJobs(&api.PollResponse{Dropped: []api.AgentJob{{Name: "files", Revision: 3}}})
	revisions := func() (all []uint64) {
		for _, job := range a.describe().Jobs {
			all = append(all, job.Revision)
		}
		return all
	}
	if a = idleAgent(t, dir); len(a.state.Jobs) != 0 || !slices.Equal(revisions(), []uint64{3}) {
		t.Errorf("after a restart it runs %v, and tells of %v", a.state.Jobs, revisions())
	}
	if a.takeJobs(&api.PollResponse{Changed: []api.AgentJob{sent(t, 4, nil)}}); !slices.Equal(revisions(), []uint64{4}) {
		t.Errorf("once the job is set again it tells of %v", revisions())
	}
}

func TestAnAskThatWaitsOutlastsARestart(t *testing.T) {
	dir := t.TempDir()
	onRequest := sent(t, 1, map[string]any{"Daily": ""})
	idleAgent(t, dir).takeJobs(&api.PollResponse{Changed: []api.AgentJob{onRequest}, Asks: []api.Ask{{Key: record.NewKey(), Job: "files"}}})
	for _, want := range []int{1, 0} {
		a := idleAgent(t, dir)
		a.startDue(t.Context())
		if a.running.Wait(); len(a.runs) != want {
			t.Errorf("%d runs have started, and not %d", len(a.runs), want)
		}
	}
}

func TestAFailureIsKeptUntilASiteHasTakenIt(t *testing.T) {
	dir := t.TempDir()
	a := idleAgent(t, dir)
	a.Backup = func(context.Context, api.AgentJob, Progress) Outcome {
		return Outcome{State: api.RunFailed, Untold: true, Failure: &api.FailureRequest{Cause: api.CauseAfter}}
	}
	a.Tell = func(context.Context, api.FailureRequest, time.Duration) error { return errSilent }
	if a.do(t.Context(), sent(t, 1, nil), new(run), time.Now()); a.tellFailures(t.Context()) {
		t.Error("no failure is left")
	}

	a = idleAgent(t, dir)
	var told []api.Cause
	a.Tell = func(_ context.Context, req api.FailureRequest, _ time.Duration) error {
		told = append(told, req.Cause)
		return nil
	}
	a.tellFailures(t.Context())
	if a.tellFailures(t.Context()); !slices.Equal(told, []api.Cause{api.CauseAfter}) {
		t.Errorf("after a restart it tells of %v", told)
	}
}

func TestAFolderThatHangsHoldsTheAgentUpOnlyOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		thawed, last := make(chan struct{}), ""
		w := &stateWriter{write: func(text []byte) { <-thawed; last = string(text) }}
		began := time.Now()
		if w.put([]byte("1")) || w.put([]byte("2")) || w.put([]byte("3")) || time.Since(began) != folderPatience {
			t.Errorf("three writes took %v", time.Since(began))
		}
		close(thawed)
		if synctest.Wait(); last != "3" || !w.put([]byte("4")) {
			t.Errorf("the file has %q", last)
		}
	})
}
