package drill

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/meshvault/meshvault/test/lab/checker"
	"github.com/meshvault/meshvault/test/lab/proc"
)

// Agents is the operation that has a host at each site run a central job, which operators keep changing. It is opt-in, like Buckets.
const Agents = "agents"

const (
	// The job's night lasts agentNight. By the manual it is then late after agentLate.
	agentNight, agentLate = 3 * time.Second, 13 * time.Second
	// agentFolders is how many folders the job chooses from.
	agentFolders = 4
)

// agent is a host that only its agent backs up. Its job has its name, which lacks the prefix of the hosts whose listings are judged.
type agent struct {
	*workload
	name, dir string
	site      int
	process   *proc.Process
	log       *agentLog
}

type agents []*agent

// startAgents returns once every site knows every host and its job.
func (w *workload) startAgents(ctx context.Context, sites int) (all agents, _ error) {
	for i := 0; i < sites && w.does(Agents); i++ {
		a := &agent{workload: w, name: fmt.Sprint("agent-", i), site: i}
		a.dir, all = filepath.Join(w.dir, a.name), append(all, a)
		for n := range agentFolders {
			if err := errors.Join(os.MkdirAll(a.folder(n), 0o700), os.WriteFile(filepath.Join(a.folder(n), "letter"), []byte("dear"), 0o600)); err != nil {
				return all, err
			}
		}
		if err := backdate(a.dir); err != nil {
			return all, err
		}
		home := w.sites[i]
		if e := a.command(ctx, home, nil, "host", "add", a.name, "--out", filepath.Join(a.dir, "profile")); !e.OK() {
			return all, errors.New(e.Error)
		}
		a.setJob(ctx, home, 0)
		for _, site := range w.sites[:sites] {
			if !w.eventually(ctx, func() bool { job, _ := a.job(ctx, site); return job != nil }) {
				return all, fmt.Errorf("%s does not learn of the job of %s", site, a.name)
			}
		}
		if err := a.start(); err != nil {
			return all, err
		}
	}
	return all, nil
}

func (a *agent) folder(n int) string { return filepath.Join(a.dir, "files", fmt.Sprint(n)) }

func (a *agent) command(ctx context.Context, site string, reply any, args ...string) checker.Event {
	r := request{Event: checker.Event{Kind: checker.JobCommand, Site: site, Host: a.name, Target: strings.Join(args, " ")}, args: args}
	if reply != nil {
		r.parse = func(_ *checker.Event, out proc.Result) error { return decode(out, reply) }
	}
	return a.do(ctx, r)
}

func (a *agent) setJob(ctx context.Context, site string, folder int) {
	a.command(ctx, site, nil, "job", "set", a.name, "--host", a.name, "--path", a.folder(folder), "--every", agentNight.String())
}

type listedJob struct {
	Paths  []string
	Paused bool
}

// job returns the job as a site says that the host runs it, if there is one.
func (a *agent) job(ctx context.Context, site string) (_ *listedJob, answered bool) {
	var jobs []listedJob
	if e := a.command(ctx, site, &jobs, "job", "list", "--host", a.name); len(jobs) == 0 {
		return nil, e.OK()
	}
	return &jobs[0], true
}

func (a *agent) start() (err error) {
	env := []string{"MESHVAULT_PROFILE=" + filepath.Join(a.dir, "profile"), "XDG_STATE_HOME=" + filepath.Join(a.dir, "state"), "XDG_CACHE_HOME=" + filepath.Join(a.dir, "cache")}
	cmd := a.client.command(env, "agent")
	a.log = &agentLog{agent: a}
	cmd.Stdout, cmd.Stderr = a.log, a.log
	a.process, err = a.places[a.site].Start(cmd)
	return err
}

// stop returns once the agent and its run have ended.
func (a *agent) stop(signal syscall.Signal) {
	if a.process != nil {
		a.process.Signal(signal)
		<-a.process.Done()
		a.process = nil
		a.log.endRun("its agent was killed")
	}
}

func (all agents) stop() { each(all, func(a *agent) { a.stop(syscall.SIGKILL) }) }

// agentLog records the runs of which an agent's process tells.
type agentLog struct {
	*agent
	rest []byte
	run  *checker.Event
}

func (l *agentLog) Write(text []byte) (int, error) {
	for l.rest = append(l.rest, text...); bytes.Contains(l.rest, []byte("\n")); {
		var line []byte
		line, l.rest, _ = bytes.Cut(l.rest, []byte("\n"))
		switch _, said, _ := strings.Cut(string(line), "job "+l.name+" "); {
		case said == "starts":
			l.run = &checker.Event{Kind: checker.AgentRun, Host: l.name}
			l.history.Begin(l.run)
		case strings.HasPrefix(said, "saved"):
			l.endRun("")
		case strings.HasPrefix(said, "failed"):
			l.endRun(said)
		}
	}
	return len(text), nil
}

func (l *agentLog) endRun(failure string) {
	if l.run != nil {
		l.run.Exit, l.run.Error = min(len(failure), 1), failure
		l.history.End(l.run)
		l.run = nil
	}
}

// actors are, for each host, an owner who stops its agent for some nights, an operator who changes its job, and one who reads reports.
func (all agents) actors() (actors []actor) {
	for _, a := range all {
		owner, editor, reader := a.stream(agentStreams+3*a.site), a.stream(agentStreams+3*a.site+1), a.stream(agentStreams+3*a.site+2)
		actors = append(actors,
			actor{owner, agentNight, 5 * agentNight, func(ctx context.Context) error {
				a.stop(pick(owner, []syscall.Signal{syscall.SIGTERM, syscall.SIGKILL}))
				sleep(ctx, pick(owner, []time.Duration{0, agentNight, 3 * agentLate / 2}))
				return a.start()
			}},
			actor{editor, 500 * time.Millisecond, 2 * agentNight, func(ctx context.Context) error { a.edit(ctx, editor); return nil }},
			actor{reader, 200 * time.Millisecond, time.Second, func(ctx context.Context) error { a.findings(ctx, pick(reader, a.sites)); return nil }},
		)
	}
	return actors
}

func (a *agent) edit(ctx context.Context, rng *rand.Rand) {
	site, folder, verb := pick(rng, a.sites), rng.IntN(agentFolders), pick(rng, []string{"set", "set", "set", "set", "run", "pause", "resume", "resume"})
	a.writing.RLock()
	defer a.writing.RUnlock()
	switch verb {
	case "set":
		a.setJob(ctx, site, folder)
	case "run":
		a.command(ctx, site, nil, "job", "run", a.name, "--host", a.name)
	default:
		a.command(ctx, site, nil, "job", verb, a.name)
	}
}

// findings records those in a site's report that say that the host's job has not run.
func (a *agent) findings(ctx context.Context, site string) checker.Event {
	return a.do(ctx, request{
		Event: checker.Event{Kind: checker.JobReport, Site: site, Host: a.name, For: agentLate}, args: []string{"report"},
		parse: func(e *checker.Event, out proc.Result) error {
			findings, err := findingsOf(out, a.name)
			for _, finding := range slices.Concat(findings[a.name], findings[""]) {
				if slices.Contains([]string{"late", "never_seen", "failed", "job_paused", "job_removed"}, finding) {
					e.Listed = append(e.Listed, finding)
				}
			}
			return err
		},
	})
}

type agentSnapshot struct {
	ID    string
	Paths []string
	Head  bool
}

func (a *agent) snapshots(ctx context.Context, site string) (listed []agentSnapshot) {
	a.command(ctx, site, &listed, "snapshots", "--host", a.name)
	return listed
}

// verify has each host save what its job says, stops the agents, and forgets what they have saved.
func (all agents) verify(ctx context.Context) {
	each(all, func(a *agent) {
		e := checker.Event{Kind: checker.JobInForce, Host: a.name}
		a.history.Begin(&e)
		if !a.eventually(ctx, func() bool { e.Error = a.complaint(ctx); return e.Error == "" }) {
			e.Exit = 1
		}
		if ctx.Err() == nil {
			a.history.End(&e)
		}
		a.stop(syscall.SIGTERM)
		for _, site := range a.sites {
			for _, s := range a.snapshots(ctx, site) {
				a.command(ctx, site, nil, "forget", s.ID)
			}
		}
	})
}

// complaint says how the host and the sites differ about its job, if they do.
func (a *agent) complaint(ctx context.Context) string {
	for _, site := range a.sites {
		job, answered := a.job(ctx, site)
		switch {
		case !answered:
			return site + " lists no jobs"
		case job == nil || job.Paused: // All sites may have lost it.
			continue
		}
		slices.Sort(job.Paths)
		if !slices.ContainsFunc(a.snapshots(ctx, site), func(s agentSnapshot) bool {
			return s.Head && slices.Equal(slices.Sorted(slices.Values(s.Paths)), job.Paths)
		}) {
			return fmt.Sprintf("%s has no newest snapshot of %q, which the job names", site, job.Paths)
		}
		if e := a.findings(ctx, site); !e.OK() || len(e.Listed) > 0 {
			return fmt.Sprintf("%s reports %q %s", site, e.Listed, e.Error)
		}
	}
	return ""
}
