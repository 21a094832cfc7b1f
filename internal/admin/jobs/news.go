package jobs

import (
	"maps"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/api"
)

// Agent is what a site knows of one that polls.
type Agent struct {
	Host string
	Held []api.AgentJob
	// TakesUnions is as in api.PollRequest.
	TakesUnions bool
	// Ago, unless nil, returns how long before the poll a site's clock showed a time. It reports false if that is not known.
	Ago func(site string, shown time.Time) (time.Duration, bool)
}

// News returns what an agent must take, and what it must drop.
func (b *Book) News(a Agent) (changed, dropped []api.AgentJob) {
	has := make(map[string]api.AgentJob, len(a.Held))
	for _, j := range a.Held {
		has[j.Name] = j
	}
	for _, name := range b.names {
		v, old := b.merged(a.Host, name, a.TakesUnions), has[name]
		if v == nil {
			continue
		}
		delete(has, name)
		if sent := v.agent; sent.Revision > old.Revision || sent.Sum != old.Sum {
			if sent, replaces := b.jobs[name].replacing(old, sent, a); replaces {
				changed = append(changed, sent)
			}
		}
	}
	for _, name := range slices.Sorted(maps.Keys(has)) {
		if old := has[name]; old.Sum != 0 && b.jobs[name] != nil {
			if sent, replaces := b.jobs[name].replacing(old, api.AgentJob{Name: name}, a); replaces {
				dropped = append(dropped, sent)
			}
		}
	}
	return changed, dropped
}

// replacing completes the job's state for an agent, and reports whether it takes the place of what that has.
//
// A fast clock gives too high a revision. So a lower one wins if it has a change of which the agent's version did not know, and that
// was made after the agent got it. It is sent above the agent's revision, so that the fast site can't bring its own back.
func (j *job) replacing(old, sent api.AgentJob, a Agent) (_ api.AgentJob, replaces bool) {
	sent.Revision, sent.Knew = j.Revision, map[string]uint64{}
	for site, last := range j.bySite {
		sent.Knew[site] = last.Revision
	}
	if j.Revision >= old.Revision {
		return sent, true
	}
	for site, last := range j.bySite {
		if a.Ago != nil && len(old.Knew) > 0 && old.Age > 0 && last.Revision > old.Knew[site] {
			ago, known := a.Ago(site, last.Time)
			replaces = replaces || known && ago < old.Age
		}
	}
	sent.Revision = old.Revision + 1
	for site, revision := range old.Knew {
		sent.Knew[site] = max(sent.Knew[site], revision)
	}
	return sent, replaces
}
