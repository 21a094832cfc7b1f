package report

import (
	"fmt"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/admin/jobs"
	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/settings"
	"github.com/meshvault/meshvault/internal/timetable"
)

func (s *site) edit(action jobs.Action, job api.CentralJob, age time.Duration) {
	s.check(jobs.Apply(s.Catalog, s.tx, &jobs.Edit{Action: action, Job: jobs.Stored{CentralJob: job}, Time: morning.Add(-age), Try: settings.Try{Key: record.NewKey()}}))
}

func jobOf(name, hosts string, schedule timetable.Schedule) api.CentralJob {
	return api.CentralJob{Name: name, Hosts: []string{hosts}, Recipe: api.Recipe{Paths: []string{"/etc", "/srv"}}, Schedule: schedule}
}

func (s *site) ran(host, job string, age time.Duration) record.ID {
	return s.commit(host, age, record.Snapshot{Dataset: job, MadeBy: record.CentralJob(job)})
}

func TestJobsSayWhatIsDue(t *testing.T) {
	s := newSite(t, "a")
	for _, host := range []string{"asked", "hourly", "weekly", "night-1", "night-2", "night-3", "night-4", "night-5", "stray", "timer"} {
		s.enroll(host, host)
	}
	s.edit(jobs.Set, jobOf("a", "asked", timetable.Schedule{}), 0)
	s.edit(jobs.Set, jobOf("h", "hourly", timetable.Schedule{Every: time.Hour}), 0)
	s.edit(jobs.Set, jobOf("w", "weekly", timetable.Schedule{Every: 7 * day}), 0)
	s.edit(jobs.Set, jobOf("n", "night-*", timetable.Schedule{Daily: "22:00-04:00"}), 0)
	s.ran("asked", "a", 90*day)
	s.ran("hourly", "h", 3*time.Hour)
	s.ran("weekly", "w", 6*day)
	s.ran("night-1", "n", 29*time.Hour)
	s.ran("night-2", "n", 31*time.Hour)
	s.commit("night-3", 0, record.Snapshot{})
	s.commit("night-4", 0, record.Snapshot{Dataset: "n", Parents: []record.ID{s.ran("night-4", "n", 30*day)}}) // The host's own backup is another job.
	s.commit("timer", 0, record.Snapshot{})
	hosts := s.shows("hourly[late] night-2[late] night-4[late] night-3[never_seen] night-5[never_seen] stray[never_seen no_job] asked[] night-1[] night-3[] timer[] weekly[]")
	if got := fmt.Sprint(hosts.Uncovered, hosts.Jobs); got != "[stray timer] []" {
		t.Error(got)
	}
	s.check(s.expect(api.Expectation{Hosts: "night-[2-5]", Datasets: "*", Never: true}))
	s.check(s.expect(api.Expectation{Hosts: "weekly", Datasets: "*", Within: day}))
	s.shows("hourly[late] weekly[late] stray[never_seen no_job] asked[] night-1[] night-2[] night-3[] night-4[] timer[]")
}

func TestAJobThatWasWrittenOffIsDueWhenItIsSetAgain(t *testing.T) {
	s := newSite(t, "a")
	job := jobOf("files", "web-*", timetable.Schedule{Daily: "01:00-04:00"})
	s.edit(jobs.Set, job, 30*day)
	for _, host := range []string{"web-1", "web-2"} {
		s.enroll(host, host)
		s.ran(host, "files", 20*day)
	}
	s.edit(jobs.Remove, job, 20*day)
	s.check(s.expect(api.Expectation{Hosts: "web-*", Datasets: "files", Never: true}))
	s.shows("web-1[] web-2[]")
	s.edit(jobs.Set, job, 10*day)
	s.shows("web-1[late] web-2[late]")
	s.check(s.expect(api.Expectation{Hosts: "web-2", Datasets: "*", Never: true}))
	s.shows("web-1[late] web-2[]")
}

func TestJobsThatSaveLessAreShown(t *testing.T) {
	s := newSite(t, "a")
	wide := jobOf("files", "web-*", timetable.Schedule{Daily: "01:00-04:00"})
	s.edit(jobs.Set, wide, 30*day)
	for _, host := range []string{"web-1", "web-2"} {
		s.enroll(host, host)
		s.ran(host, "files", 0)
	}
	but := func(change func(*api.CentralJob)) api.CentralJob {
		job := wide
		change(&job)
		return job
	}
	fewer := but(func(j *api.CentralJob) { j.Paths = []string{"/etc"} })
	for _, step := range []struct {
		action      jobs.Action
		job         api.CentralJob
		age         time.Duration
		rows, words string
	}{
		{jobs.Set, fewer, 8 * day, "web-1[] web-2[]", ""},
		{jobs.Set, wide, 0, "web-1[] web-2[]", ""},
		{jobs.Set, fewer, 0, "web-1[] web-2[]", "Job files was narrowed for 2 hosts: fewer paths."},
		{jobs.Set, fewer, 0, "web-1[] web-2[]", "Job files was narrowed for 2 hosts: fewer paths."},
		{jobs.Set, but(func(j *api.CentralJob) { j.Paths = []string{"/"} }), 0, "web-1[] web-2[]", ""},
		{jobs.Remove, wide, 0, "web-1[job_removed] web-2[job_removed]", "Job files was removed for 2 hosts."},
		{jobs.Set, but(func(j *api.CentralJob) { j.Paths, j.Hosts = []string{"/"}, []string{"web-1"} }), 0, "web-2[job_removed] web-1[]", "Job files was narrowed for 1 host: fewer hosts."},
		{jobs.Set, but(func(j *api.CentralJob) { j.Paths, j.Exclude, j.Daily = []string{"/"}, []string{"*"}, "" }), 0, "web-1[] web-2[]",
			"Job files was narrowed for 2 hosts: less often, more excluded."},
		{jobs.Set, but(func(j *api.CentralJob) { j.Paths = []string{"/"} }), 0, "web-1[] web-2[]", ""},
		{jobs.Pause, wide, 0, "web-1[job_paused] web-2[job_paused]", "Job files was paused for 2 hosts."},
		{jobs.Resume, wide, 0, "web-1[] web-2[]", ""},
	} {
		s.edit(step.action, step.job, step.age)
		words := ""
		for _, notice := range s.shows(step.rows).Jobs {
			words += notice.Words()
		}
		if words != step.words {
			t.Errorf("after %+v the report says %q", step, words)
		}
	}
}

func TestAnOlderExpectationHidesNoJob(t *testing.T) {
	s := newSite(t, "a")
	s.check(s.expect(api.Expectation{Hosts: "mail", Datasets: "*", Never: true}))
	s.enroll("mail", "mail")
	s.edit(jobs.Set, jobOf("files", "mail", timetable.Schedule{Every: day}), 0)
	s.ran("mail", "files", 5*day)
	s.shows("mail[late]")
	s.check(s.expect(api.Expectation{Hosts: "mail", Datasets: "*", Within: 8 * day}))
	s.shows("mail[]")
	s.check(settings.Set(s.Log, s.tx, "access/1/claims", "mail/1", []byte{0xa0})) // It is enrolled again.
	s.shows("mail[late]")
}

func TestABucketStandsInForNoJob(t *testing.T) {
	s := newSite(t, "a")
	s.enroll("db", "db")
	s.edit(jobs.Set, jobOf("postgres", "db", timetable.Schedule{Every: day}), 0)
	s.sites.Buckets = []api.Bucket{{Host: "db", Name: "postgres", Changed: morning}}
	s.shows("db[never_seen] db[]")
}
