package console

import (
	"net/http"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/clock"
)

// The runs of the whole fleet are shown for fleetRuns, and one host's for hostRuns.
const fleetRuns, hostRuns = 26 * time.Hour, 30 * 24 * time.Hour

type jobsPage struct {
	Jobs  []api.CentralJob
	Hosts *api.HostReport
}

// Uncovered returns the first of the hosts that no job covers.
func (p jobsPage) Uncovered() []string {
	return p.Hosts.Uncovered[:min(len(p.Hosts.Uncovered), pageRows)]
}

func (c *console) jobs(v *visit) error {
	all, err := c.Fleet.Jobs(v.Context(), &api.CentralJobsRequest{})
	if err != nil {
		return err
	}
	return c.render(v, http.StatusOK, "jobs", "Jobs", jobsPage{*all, c.Report.Hosts(v.Context(), maxAge)})
}

type runsPage struct {
	pager
	Host string
	// State is empty for all.
	State   api.RunState
	Now     time.Time
	Matches int
	Rows    []api.Run
	Unheard []string
}

func (c *console) runs(v *visit) error {
	p := runsPage{pager: pagerOf(v), Host: v.FormValue("host"), State: api.RunState(v.FormValue("state"))}
	req := api.RunsRequest{Hosts: p.Host, Running: p.State == api.RunRunning, Failed: p.State == api.RunFailed, Since: fleetRuns}
	if p.Host != "" {
		req.Since = hostRuns
	}
	var all []api.Run
	for more := true; more; more = req.After != "" {
		resp, err := c.Fleet.Runs(v.Context(), &req)
		if err != nil {
			return err
		}
		all, p.Unheard, req.After = append(all, resp.Runs...), resp.Unheard, resp.Next
	}
	slices.SortStableFunc(all, func(a, b api.Run) int { return b.Compare(a) })
	for i, run := range all {
		if p.shows(i) {
			p.Rows = append(p.Rows, run)
		}
	}
	p.Matches, p.Now = len(all), clock.Now()
	return c.render(v, http.StatusOK, "runs", "Runs", p)
}
