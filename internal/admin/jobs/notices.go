package jobs

import (
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/meshvault/meshvault/internal/api"
)

// noticeLife is how long the report tells of a job that was removed or narrowed.
const noticeLife = 7 * 24 * time.Hour

// lessThan says in what ways a job saves less than an earlier version on a host that has both. It names no file.
func lessThan(j, earlier *api.CentralJob) (ways []string) {
	covered := func(path string) bool {
		return slices.ContainsFunc(j.Paths, func(own string) bool { return strings.HasPrefix(path+"/", strings.TrimSuffix(own, "/")+"/") })
	}
	for _, way := range []struct {
		words string
		holds bool
	}{
		{"fewer paths", slices.ContainsFunc(earlier.Paths, func(path string) bool { return !covered(path) })},
		{"more excluded", slices.ContainsFunc(without(j.Exclude, earlier.Exclude), func(p string) bool { return !takesBack(p) }) ||
			len(j.Exclude) > 0 && slices.ContainsFunc(without(earlier.Exclude, j.Exclude), takesBack)},
		{"another source", earlier.FromHook != "" && j.FromHook != earlier.FromHook || earlier.Libvirt != "" && j.Libvirt != earlier.Libvirt},
		{"less often", oftener(earlier, j)},
	} {
		if way.holds {
			ways = append(ways, way.words)
		}
	}
	return ways
}

func narrower(j, earlier *api.CentralJob) bool {
	return j == nil || len(lessThan(j, earlier)) > 0 || len(without(earlier.Hosts, j.Hosts)) > 0
}

// widerThan returns what the job's next version, or nil for its removal, is to be compared with, and since when it is narrower.
// A further change neither hides the first nor, unless it narrows the job again, prolongs the notice.
func (j *job) widerThan(next *api.CentralJob, now time.Time) (wider *api.CentralJob, since time.Time) {
	for i := range j.versions {
		if v := &j.versions[i].CentralJob; narrower(next, v) {
			wider, since = v, now
		}
	}
	if j.wider == nil || now.Sub(j.Narrowed) > noticeLife || !narrower(next, j.wider) {
		return wider, since
	}
	if wider == nil {
		return j.wider, j.Narrowed
	}
	first := *j.wider
	if hosts := union(first.Hosts, wider.Hosts); len(strings.Join(hosts, " ")) < api.MaxJobBytes {
		first.Hosts = hosts
	}
	return &first, now
}

// Notices returns the jobs that are paused, and those that were lately removed or narrowed, with how many of the hosts that has hit.
func (b *Book) Notices(hosts []string, now time.Time) []api.JobNotice {
	notices := []api.JobNotice{}
	for _, name := range slices.Sorted(maps.Keys(b.jobs)) {
		j := b.jobs[name]
		paused := api.JobNotice{Job: name, Change: "paused", Time: j.Time}
		if slices.ContainsFunc(j.versions, func(v version) bool { return v.Paused }) {
			for _, host := range hosts {
				if own := b.Job(host, name); own != nil && own.Paused {
					paused.Hosts++
				}
			}
		}
		notices = append(notices, paused)
		if j.wider != nil && now.Sub(j.Narrowed) <= noticeLife {
			notices = append(notices, b.narrowing(name, hosts))
		}
	}
	return slices.DeleteFunc(notices, func(n api.JobNotice) bool { return n.Hosts == 0 })
}

func (b *Book) narrowing(name string, hosts []string) api.JobNotice {
	j, ways := b.jobs[name], map[string]bool{}
	notice, earlier := api.JobNotice{Job: name, Change: "removed", Time: j.Narrowed}, Compile(j.wider.Hosts...)
	lost := map[*api.CentralJob][]string{nil: {"fewer hosts"}}
	for _, host := range hosts {
		if !earlier.Match(host) {
			continue
		}
		own := b.Job(host, name)
		if _, known := lost[own]; !known {
			lost[own] = lessThan(own, j.wider)
		}
		notice.Hosts += min(len(lost[own]), 1)
		for _, way := range lost[own] {
			ways[way] = true
		}
	}
	if len(j.versions) > 0 {
		notice.Change, notice.How = "narrowed", strings.Join(slices.Sorted(maps.Keys(ways)), ", ")
	}
	return notice
}
