// Package agent runs a host's central jobs.
//
//   - It alone decides when a job is due, from the jobs that it keeps on disk. A site only chooses the host's place within a window.
//   - It takes only what api.CentralJob can say, and checks that itself.
//   - Each run is a process of its own, so the agent stays small, and outlives whatever becomes of a backup.
//   - The hooks of a run that has died are brought to an end before its job runs again.
//   - A job never runs twice at once. Other jobs do not wait for it.
package agent

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/clock"
	"github.com/meshvault/meshvault/internal/config"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/wait"
)

const (
	// longestSleep bounds how late a job starts after the host has slept, or its clock has been set.
	longestSleep = 10 * time.Second
	// A run that the sites or an interruption have spoilt is tried again after firstRetry, and then ever less often.
	firstRetry, longestRetry = time.Minute, time.Hour
	// endedLife is how long the outcome of a run that was asked for is told to the sites.
	endedLife = 10 * time.Minute
)

// Config is what an agent needs.
type Config struct {
	// Profile reads the host's profile afresh, since it gets renewed. Site, unless empty, is the only one to use.
	Profile func() (*config.Profile, error)
	Site    string
	// Dir is where it keeps its state, and is for one host of one mesh. The caller must Claim it.
	Dir     string
	Version string
	// Backup makes one run. It returns soon after ctx has ended.
	Backup func(ctx context.Context, job api.AgentJob, progress Progress) Outcome
	// Settle ends the hooks of any run of a job that has died with an earlier agent. It says what became of them, if there was one.
	Settle func(ctx context.Context, job string) string
	// Tell tells a site of a failure that was so long ago. It is nil, except in tests.
	Tell func(ctx context.Context, req api.FailureRequest, ago time.Duration) error
	// Ready is called once, when a site has answered or none has for a while.
	Ready  func()
	Printf func(format string, args ...any)
}

// Progress hears how far a run has come, and of its snapshot once there is one.
type Progress func(p api.RunProgress, saved record.ID)

// Outcome is how a run has ended.
type Outcome struct {
	State    api.RunState
	Snapshot record.ID
	Message  string
	// Again says that nothing on the host is to blame for a failure, so that the job is still due.
	Again bool
	// Untold says that the run could not itself tell a site of its failure. Failure, unless nil, is what it would have told.
	Untold  bool
	Failure *api.FailureRequest `json:",omitzero"`
}

type agent struct {
	Config
	link link
	// reconsider wakes the loop that starts runs, tell the one that polls, and failed the one that tells of failures.
	reconsider, tell, failed chan struct{}
	running                  sync.WaitGroup

	mu    sync.Mutex
	state *state
	// runs has the last run of each job, and any other that was asked for lately.
	runs    []*run
	retries map[string]retry
	// settling has the jobs that wait for Settle.
	settling []string
}

type run struct {
	api.AgentRun
	started, ended time.Time
}

type retry struct {
	at    time.Time
	pause time.Duration
}

// Run runs the host's jobs until ctx ends. It then interrupts those that are running, and waits for them.
func Run(ctx context.Context, c Config) {
	a := &agent{
		Config: c, state: loadState(c.Dir, c.Printf), reconsider: make(chan struct{}, 1), tell: make(chan struct{}, 1),
		retries: map[string]retry{}, failed: make(chan struct{}, 1),
	}
	if a.Tell == nil {
		a.Tell = a.tellSite
	}
	a.link.instance = record.NewKey()
	defer a.link.close()
	a.settling = indebtedJobs(c.Dir)
	for _, job := range slices.Clone(a.settling) {
		a.running.Go(func() { a.settle(ctx, job) })
	}
	greeted := make(chan struct{})
	var polling sync.WaitGroup
	polling.Go(func() { a.keepInTouch(ctx, sync.OnceFunc(func() { close(greeted) })) })
	polling.Go(func() { a.keepTelling(ctx) })
	// A job may have been paused or changed while the agent was away.
	if wait.Nap(ctx, greetingPatience, greeted) {
		a.Ready()
	}
	for ctx.Err() == nil {
		wait.Nap(ctx, a.startDue(ctx), a.reconsider)
	}
	a.running.Wait()
	polling.Wait()
	last, cancel := context.WithTimeout(context.WithoutCancel(ctx), lastWords)
	defer cancel()
	a.tellFailures(last)
	a.sayGoodbye(ctx)
}

// startDue starts the jobs that are due or asked for, and returns how long no other will be.
func (a *agent) startDue(ctx context.Context) time.Duration {
	a.mu.Lock()
	defer a.mu.Unlock()
	sleep, now, zone := longestSleep, clock.Now().Round(0), clock.HostZone()
	for name, job := range a.state.Jobs {
		mended, moved := job.mendClock(now), job.followZone(now, zone)
		if mended || moved {
			a.state.save()
		}
		if job.parsed == nil || ctx.Err() != nil || a.isBusy(name) {
			continue
		}
		left := longestSleep
		if next := job.next(zone); !next.IsZero() && !job.parsed.Paused {
			left = max(next.Sub(now), time.Until(a.retries[name].at))
		}
		if left > 0 && len(a.state.Asked[name]) == 0 {
			sleep = min(sleep, left)
			continue
		}
		r := &run{AgentRun: api.AgentRun{Job: name, State: api.RunRunning, Asks: a.state.Asked[name]}, started: time.Now()}
		if delete(a.state.Asked, name); len(r.Asks) > 0 {
			a.state.save()
		}
		a.runs = append(slices.DeleteFunc(a.runs, (*run).stale), r)
		order := job.AgentJob
		a.running.Go(func() { a.do(ctx, order, r, now) })
		wait.Wake(a.tell)
	}
	return sleep
}

func (a *agent) isBusy(job string) bool {
	return slices.Contains(a.settling, job) || slices.ContainsFunc(a.runs, func(r *run) bool { return r.Job == job && r.ended.IsZero() })
}

// settle waits for a run that an earlier agent has started, and tells a site if that has died.
func (a *agent) settle(ctx context.Context, job string) {
	hooks := a.Settle(ctx, job)
	defer wait.Wake(a.reconsider)
	a.mu.Lock()
	defer a.mu.Unlock()
	a.settling = slices.DeleteFunc(a.settling, func(name string) bool { return name == job })
	if hooks != "" {
		outcome := unfinished("the backup's process ended without a result while no agent was running; %s", hooks)
		a.Printf("job %s failed: %s", job, outcome.Message)
		a.keepFailure(job, outcome)
	}
}

// stale reports whether nobody waits for the outcome of a run.
func (r *run) stale() bool {
	return !r.ended.IsZero() && (len(r.Asks) == 0 || time.Since(r.ended) > endedLife)
}

func (a *agent) do(ctx context.Context, order api.AgentJob, r *run, began time.Time) {
	a.Printf("job %s starts", order.Name)
	outcome := a.Backup(ctx, order, func(p api.RunProgress, saved record.ID) {
		a.mu.Lock()
		defer a.mu.Unlock()
		if r.Snapshot != saved {
			wait.Wake(a.tell)
		}
		r.Progress, r.Snapshot = p, saved
	})
	if outcome.State == api.RunFailed {
		a.Printf("job %s failed: %s", order.Name, outcome.Message)
	} else {
		a.Printf("job %s saved snapshot %s", order.Name, outcome.Snapshot.Short())
	}
	defer wait.Wake(a.tell)
	defer wait.Wake(a.reconsider)
	a.mu.Lock()
	defer a.mu.Unlock()
	r.State, r.Snapshot, r.Message, r.ended = outcome.State, outcome.Snapshot, a.fitToTell(outcome.Message), time.Now()
	if outcome.Untold {
		a.keepFailure(order.Name, outcome)
	}
	job := a.state.Jobs[order.Name]
	if job == nil {
		return
	}
	job.refused = nil // The run's outcome has replaced the refusal at the site. The site now sends that version again.
	switch {
	case outcome.Again:
		pause := min(max(2*a.retries[order.Name].pause, firstRetry), longestRetry)
		if job.parsed != nil && job.parsed.Every > 0 {
			pause = min(pause, job.parsed.Every)
		}
		a.retries[order.Name] = retry{time.Now().Add(jittered(pause)), pause}
	case outcome.State == api.RunFailed && len(r.Asks) > 0: // An operator's try that fails does not use up the night's.
	default:
		delete(a.retries, order.Name)
		job.Last = began
		a.state.save()
	}
}

// describe returns a poll that says how the agent is.
func (a *agent) describe() *api.PollRequest {
	a.mu.Lock()
	defer a.mu.Unlock()
	req := &api.PollRequest{
		Instance: a.link.instance, Version: a.Version, TakesUnions: true, Hold: a.link.hold, Asks: a.state.recentAsks(), Jobs: a.state.held(),
		Shunned: a.link.shunned(),
	}
	// A poll has room for only so many, and one that is running matters most.
	running := slices.DeleteFunc(slices.Clone(a.runs), func(r *run) bool { return !r.ended.IsZero() })
	ended := slices.DeleteFunc(slices.Clone(a.runs), func(r *run) bool { return r.ended.IsZero() })
	for _, r := range slices.Backward(append(ended, running...)) {
		told := r.AgentRun
		if told.Age = time.Since(r.started); r.ended.IsZero() {
			told.Queued, req.Hold = slices.Clone(a.state.Asked[r.Job]), progressEvery
		} else {
			told.Took = r.ended.Sub(r.started)
		}
		if !r.stale() && len(req.Runs) < api.MaxAgentRuns {
			req.Runs = append(req.Runs, told)
		}
	}
	return req
}

// take acts on a site's answer.
func (a *agent) take(resp *api.PollResponse) {
	defer wait.Wake(a.reconsider)
	a.link.shun(resp.Notices)
	a.link.hold = min(max(resp.Hold, api.ShortestPoll), api.LongestPoll)
	for name, refusal := range a.takeJobs(resp) {
		a.Printf("job %s is refused: %v", name, refusal)
		message := api.FailureMessage("the agent refuses the job's new version, and keeps any earlier one: " + refusal.Error())
		a.mu.Lock()
		a.keepFailure(name, Outcome{Failure: &api.FailureRequest{Cause: api.CauseConfig, Message: message}})
		a.mu.Unlock()
	}
}

func (a *agent) takeJobs(resp *api.PollResponse) (refused map[string]error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	refused = map[string]error{}
	for _, sent := range resp.Changed {
		if err := a.state.set(sent, clock.Now().Round(0)); err != nil {
			refused[sent.Name] = err
		} else {
			a.Printf("job %s is set", sent.Name)
		}
	}
	for _, job := range resp.Dropped {
		a.Printf("job %s is removed", job.Name)
		a.state.drop(job)
		delete(a.state.Asked, job.Name)
		delete(a.retries, job.Name)
	}
	for name, place := range resp.Places {
		if job := a.state.Jobs[name]; job != nil {
			job.takePlace(place, clock.Now()) // It is not worth a write of its own.
		}
	}
	for _, ask := range resp.Asks {
		if job := a.state.Jobs[ask.Job]; a.state.takeAsk(ask.Key) && job != nil && job.parsed != nil && len(a.state.Asked[ask.Job]) < api.MaxAsks {
			a.state.Asked[ask.Job], job.AskedAt = append(a.state.Asked[ask.Job], ask.Key), time.Now()
		}
	}
	if len(resp.Changed)+len(resp.Dropped)+len(resp.Asks) > 0 {
		a.state.save()
	}
	return refused
}

// retrySoon brings forward the runs that the sites have spoilt, now that one answers again.
func (a *agent) retrySoon() {
	wait.Wake(a.failed)
	a.mu.Lock()
	defer a.mu.Unlock()
	for name, r := range a.retries {
		a.retries[name] = retry{pause: r.pause}
	}
}
