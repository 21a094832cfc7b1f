package checker

import (
	"slices"
	"time"
)

// Due is that no host misses a run of a central job unnoticed. Only some drills have agents, so Promises leaves it out.
const Due Promise = "due"

// Events that concern agents.
const (
	// AgentRun is a run of a Host's central job, from the agent's own log.
	AgentRun Kind = "agent-run"
	// JobReport is a report whose Listed are the findings of a Host's central job. For is the age after which that job is late.
	JobReport Kind = "job-report"
	// JobInForce waits, once all is healed, until a Host saves what its job says and the report has no complaint of it.
	JobInForce Kind = "job-in-force"
	// JobCommand sets up a Host, or changes its job. No rule demands that it succeeds.
	JobCommand Kind = "job-command"
)

// checkAgents lets a report be silent about a host only if that has lately made a run.
func (j *judge) checkAgents() {
	for _, e := range j.byKind[JobReport] {
		if !e.OK() || len(j.faults(anywhere, upTo(e), Skewed)) > 0 {
			continue
		}
		// Snapshots' times have whole seconds. A commit of a run that failed may still be made by a node that was held up.
		lately := &Event{Start: e.Start - e.For - time.Second, End: e.End}
		ran := slices.ContainsFunc(j.byKind[AgentRun], func(run *Event) bool {
			return run.Host == e.Host && (run.overlaps(lately) || !run.OK() && run.End < e.End && j.heldUp(run, lately))
		})
		j.expect(Due, ran || len(e.Listed) > 0, e, "%s reports nothing of %s, which has not run its job for %v", e.Site, e.Host, e.For)
	}
	for _, e := range j.byKind[JobInForce] {
		if e.End != Forever {
			j.expect(Due, e.OK(), e, "after healing, %s: %s", e.Host, e.Error)
		}
	}
}

// heldUp reports whether one fault has lasted from one event to another.
func (j *judge) heldUp(from, to *Event) bool {
	return slices.ContainsFunc(j.byKind[Fault], func(fault *Event) bool { return fault.overlaps(from) && fault.overlaps(to) })
}
