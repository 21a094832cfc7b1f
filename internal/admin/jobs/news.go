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
		if sent := v.agent; sent.Revision > old.Revision {
			changed = append(changed, sent)
		} else if sent.Sum != old.Sum {
			if sent.Revision = b.jobs[name].replacing(old, a); sent.Revision > 0 {
				changed = append(changed, sent)
			}
		}
	}
	for _, name := range slices.Sorted(maps.Keys(has)) {
		if old := has[name]; old.Sum != 0 && b.jobs[name] != nil {
			if revision := b.jobs[name].replacing(old, a); revision > 0 {
				dropped = append(dropped, api.AgentJob{Name: name, Revision: revision})
			}
		}
	}
	return changed, dropped
}

// replacing returns the revision under which the job takes the place of what an agent has, or zero if it must not.
// A fast clock gives too high a revision. So a change that was made after the agent got its version wins whatever its
// revision, and is sent above the agent's. That keeps the fast site from bringing its own back, and concerns no other host.
func (j *job) replacing(old api.AgentJob, a Agent) uint64 {
	if j.Revision >= old.Revision {
		return j.Revision
	}
	for site, made := range j.changedAt {
		if a.Ago == nil || old.Age <= 0 {
			break
		} else if ago, known := a.Ago(site, made); known && ago < old.Age {
			return old.Revision + 1
		}
	}
	return 0
}
