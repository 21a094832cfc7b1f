package agent

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/record"
)

func idleAgent(t *testing.T, dir string) *agent {
	save := func(context.Context, api.AgentJob, func(api.RunProgress)) Outcome {
		return Outcome{State: api.RunSaved}
	}
	return &agent{
		Config: Config{Printf: t.Logf, Backup: save}, state: loadState(dir, t.Errorf),
		asked: map[string][]record.Key{}, retries: map[string]retry{},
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
