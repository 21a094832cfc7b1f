// Package jobs keeps the central jobs, as settings that reach every site.
//
//   - Of two changes that sites made while they were apart, both stay in force until a later one replaces them. A host then saves what either names.
//   - Each change raises the job's revision. A site tells an agent nothing about a job of which the agent has a later revision,
//     unless the job was changed after the agent got that.
//     So a site that is behind, empty or rolled back can neither take a job away nor bring an old one back. Package fleet finds the revisions that were lost.
package jobs

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/glob"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/settings"
)

const (
	jobTopic = "jobs/1/job" // name -> Stored
	// changeTopic is apart, so that the same change made on both sides of a cut is no dispute.
	changeTopic = "jobs/1/changed" // name/site -> change
)

// Changes follows the jobs. Each change of one writes to changeTopic, after all else.
var Changes = settings.Changes(func(string) (struct{}, bool) { return struct{}{}, true }, changeTopic)

// change is the last that a site has made to a job.
type change struct {
	// Revision exceeds all that the site knew, and is at least Time in milliseconds, so that it also exceeds those that were lost with a site.
	Revision uint64
	Time     time.Time
	// Wider is what the job was before it was last narrowed or removed, at the time Narrowed.
	Wider    *Stored   `cbor:",omitzero"`
	Narrowed time.Time `cbor:",omitzero"`
}

// Book is the jobs of one state of the catalog. It never changes. The zero value has none.
type Book struct {
	jobs map[string]*job
	// names are those of the jobs that have not been removed, in order.
	names []string
}

// job has no versions once it is removed.
type job struct {
	versions []version
	change
	// wider is the change's Wider, opened.
	wider *api.CentralJob
	// bySite has each site's last change, whose Time is by that site's clock.
	bySite map[string]change
}

type version struct {
	api.CentralJob
	hosts Patterns
	agent api.AgentJob
}

// Patterns match hosts.
type Patterns []glob.Pattern

// Compile takes patterns that have been checked.
func Compile(patterns ...string) (all Patterns) {
	for _, text := range patterns {
		p, _ := glob.Compile(text)
		all = append(all, p)
	}
	return all
}

// Match reports whether any of the patterns matches.
func (all Patterns) Match(host string) bool {
	return slices.ContainsFunc(all, func(p glob.Pattern) bool { return p.Match(host) })
}

// Load reads the jobs.
func Load(c *catalog.Catalog, r kv.Reader) *Book {
	b := &Book{jobs: map[string]*job{}}
	of := func(name string) *job {
		b.jobs[name] = cmp.Or(b.jobs[name], &job{bySite: map[string]change{}})
		return b.jobs[name]
	}
	for s := range settings.All(r, changeTopic) {
		name, site, _ := strings.Cut(s.Key, "/")
		var last change
		if kv.Unmarshal(s.Value, &last) != nil {
			continue
		}
		if of(name).bySite[site] = last; last.Revision <= of(name).Revision {
			continue
		}
		of(name).change, of(name).wider = last, nil
		if last.Wider != nil {
			of(name).wider = new(last.Wider.open(c))
		}
	}
	for _, stored := range settings.InForce[Stored](r, jobTopic) {
		v := stored.open(c)
		j := of(v.Name)
		j.versions = append(j.versions, version{v, Compile(v.Hosts...), forAgent(v, j.Revision)})
		b.names = append(b.names, v.Name)
	}
	b.names = slices.Compact(b.names)
	return b
}

// forAgent leaves out the patterns, which name other hosts.
func forAgent(j api.CentralJob, revision uint64) api.AgentJob {
	j.Hosts = []string{"*"}
	encoded := kv.Encode(j)
	return api.AgentJob{Name: j.Name, Revision: revision, Sum: max(1, xxhash.Sum64(encoded)), Encoded: encoded}
}

// Names returns those of the jobs, in order. The caller must not change them.
func (b *Book) Names() []string { return b.names }

// InUse reports whether a job has ever been set.
func (b *Book) InUse() bool { return len(b.jobs) > 0 }

// Covers reports whether any job is for a host.
func (b *Book) Covers(host string) bool {
	return slices.ContainsFunc(b.names, func(name string) bool { return b.version(host, name) != nil })
}

// Revision returns that of a job, which may have been removed, or zero if there never was one.
func (b *Book) Revision(name string) uint64 {
	if j := b.jobs[name]; j != nil {
		return j.Revision
	}
	return 0
}

// All returns each version of each job, by name.
func (b *Book) All() (all []api.CentralJob) {
	for _, name := range b.names {
		for _, v := range b.jobs[name].versions {
			all = append(all, v.CentralJob)
		}
	}
	return all
}

// Job returns a job as a host is to run it, or nil. The caller must not change it.
func (b *Book) Job(host, name string) *api.CentralJob {
	if v := b.version(host, name); v != nil {
		return &v.CentralJob
	}
	return nil
}

// Of returns the jobs of a host, by name.
func (b *Book) Of(host string) (all []api.CentralJob) {
	for _, name := range b.names {
		if j := b.Job(host, name); j != nil {
			all = append(all, *j)
		}
	}
	return all
}

func (b *Book) version(host, name string) *version { return b.merged(host, name, true) }

// merged returns a host's versions of a job in one. Without unions, one that would be too long for an operator to set gives way to one version.
func (b *Book) merged(host, name string, unions bool) (found *version) {
	j := b.jobs[name]
	for i := 0; j != nil && i < len(j.versions); i++ {
		switch v := &j.versions[i]; {
		case !v.hosts.Match(host):
		case found == nil:
			found = v
		default:
			both := merge(found.CentralJob, v.CentralJob)
			if !unions && both.Check() != nil {
				both, _ = byRank(found.CentralJob, v.CentralJob)
			}
			found = &version{CentralJob: both, agent: forAgent(both, j.Revision)}
		}
	}
	return found
}

// merge returns a job that saves what either of two versions does, as often as either does. If they get their data in different
// ways no job can, and one that runs is taken.
func merge(a, b api.CentralJob) api.CentralJob {
	a, b = byRank(a, b)
	both := a
	both.Hosts = union(a.Hosts, b.Hosts)
	if a.FromHook+b.FromHook != "" || a.Libvirt != b.Libvirt || a.Before != b.Before || !slices.Equal(a.MapPaths, b.MapPaths) {
		return both
	}
	both.Paths, both.Exclude = union(a.Paths, b.Paths), nil
	for _, pattern := range a.Exclude {
		if slices.Contains(b.Exclude, pattern) && !takesBack(pattern) {
			both.Exclude = append(both.Exclude, pattern)
		}
	}
	if len(both.Exclude) > 0 {
		both.Exclude = append(both.Exclude, slices.DeleteFunc(union(a.Exclude, b.Exclude), func(p string) bool { return !takesBack(p) })...)
	}
	return both
}

// byRank puts first the version that runs, or runs oftener.
func byRank(a, b api.CentralJob) (first, second api.CentralJob) {
	if a.Paused && !b.Paused || a.Paused == b.Paused && oftener(&b, &a) {
		return b, a
	}
	return a, b
}

func takesBack(pattern string) bool { return strings.HasPrefix(pattern, "!") }

func oftener(a, b *api.CentralJob) bool {
	return a.Period() > 0 && (b.Period() == 0 || a.Period() < b.Period())
}

func union(a, b []string) []string { return slices.Concat(a, without(b, a)) }

func without(a, b []string) []string {
	return slices.DeleteFunc(slices.Clone(a), func(s string) bool { return slices.Contains(b, s) })
}

// ChangeClock returns the Lamport clock of a job's last change, or zero.
func ChangeClock(r kv.Reader, name string) uint64 {
	return settings.LastClock(r, changeTopic, name+"/")
}
