package drill

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/meshvault/meshvault/test/lab/checker"
	"github.com/meshvault/meshvault/test/lab/proc"
)

// patience is how long a request may take before it counts as failed.
const patience = time.Minute

// client turns requests into runs of the command line, and records them. A
// request's failure is not an error here but an outcome, for the checker to judge.
type client struct {
	command func(env []string, args ...string) *exec.Cmd
	sites   []string
	places  []proc.Place // where the hosts of each site run
	prefix  string       // of the drill's hosts' names
	trees   string       // folder for the listing behind every digest
	scratch string       // folder for restores
	history *checker.Recorder
	abort   context.CancelCauseFunc // ends the drill when it can't go on

	// addAgain, if set, adds a site anew, after all that knew of it were rolled back.
	addAgain func(ctx context.Context, site string)
	// calm counts the rebuilds for which no new fault may begin.
	calm atomic.Int32
	// unaided is set during a fault from which a site must heal without an operator.
	unaided atomic.Bool
	// unmounted has the sites whose disks are away, and will return.
	unmounted sync.Map
	// stranded has the sites whose disks may refuse changes. Such a site still lists what it has yet to confirm, and may then lose that.
	stranded sync.Map
	// heldUntil is when a lasting disturbance ended, by the history's clock. It is Forever during one, and zero before.
	heldUntil atomic.Int64

	fullIDs   sync.Map // by the short form that the history holds
	described sync.Map // short ID → the checker.Snapshot last recorded
}

// request is one run of the command line.
type request struct {
	checker.Event
	args, env []string
	// source, if set, is what a backup names in place of its folder.
	source []string
	// lasts is how much longer than others the command may run.
	lasts time.Duration
	// breakOff, if set, is the time after which the drill kills the command on purpose.
	breakOff time.Duration
	// parse completes the event from the output of a command that succeeded.
	parse func(e *checker.Event, out proc.Result) error
	// inspect completes the event from the disk, whatever the outcome.
	inspect func(e *checker.Event)
}

var errBrokenOff = errors.New("broken off")

func (c *client) do(ctx context.Context, r request) checker.Event {
	e := r.Event
	args := append([]string{"--json"}, r.args...)
	if e.Site != "" {
		args = append(args, "--site", e.Site)
	}
	limit, cause := patience+r.lasts, errors.New("no reply within "+(patience+r.lasts).String())
	if r.breakOff > 0 {
		limit, cause = r.breakOff, errBrokenOff
	}
	limited, cancel := context.WithTimeoutCause(ctx, limit, cause)
	defer cancel()

	c.history.Begin(&e)
	out, err := c.places[max(0, slices.Index(c.sites, e.Site))].Run(limited, c.command(r.env, args...))
	e.Exit, e.Reported = out.Exit, e.Kind == checker.Check && len(out.Stdout) > 0
	if e.OK() && r.parse != nil {
		if err := r.parse(&e, out); err != nil {
			e.Exit, e.Error = 1, fmt.Sprintf("success, but a malformed reply: %v", err)
		}
	} else if !e.OK() {
		e.Error = errors.Join(err, out.Err()).Error()
		e.Abandoned = errors.Is(err, errBrokenOff) || ctx.Err() != nil
	}
	if r.inspect != nil {
		r.inspect(&e)
	}
	c.history.End(&e)
	return e
}

// shorten returns the form of an ID that the history holds, where whole IDs
// would be most of its size.
func (c *client) shorten(id string) string {
	short := id[:min(len(id), 16)]
	c.fullIDs.Store(short, id)
	return short
}

func (c *client) full(short string) string {
	id, _ := c.fullIDs.Load(short)
	return id.(string)
}

// backup completes a request with a host's data, and runs it.
func (c *client) backup(ctx context.Context, t *tree, r request) checker.Event {
	r.Kind, r.Host, r.Dataset = checker.Backup, t.host, t.dataset
	if err := backdate(t.dir); err != nil {
		c.abort(err)
	}
	r.Digest, _ = c.digest(t.dir)
	if r.source == nil {
		r.source = []string{t.dir}
	}
	r.args = slices.Concat([]string{"backup"}, r.source, []string{"--host", t.host, "--dataset", t.dataset}, r.args)
	if r.WaitAll {
		r.args = append(r.args, "--wait-for", "all")
	}
	r.parse = func(e *checker.Event, out proc.Result) error {
		var reply struct{ ID string }
		if err := json.Unmarshal(out.LastLine(), &reply); err != nil || reply.ID == "" {
			return errors.Join(err, errors.New("no ID"))
		}
		e.ID = c.shorten(reply.ID)
		e.FromBitmap = slices.Contains(r.args, "--changed-since") && !strings.Contains(string(out.Stderr), "reading the whole disk")
		return nil
	}
	return c.do(ctx, r)
}

// list returns what a site lists of one host, or of all the drill's hosts.
func (c *client) list(ctx context.Context, site, host string) (listed []checker.Snapshot) {
	r := request{Event: checker.Event{Kind: checker.List, Site: site, Host: host}, args: []string{"snapshots"}}
	if host != "" {
		r.args = append(r.args, "--host", host)
	}
	r.parse = func(e *checker.Event, out proc.Result) error {
		if _, stranded := c.stranded.Load(site); stranded {
			e.Exit, e.Error = 1, "the site's disks may not have recorded what it lists"
			return nil
		}
		var all []checker.Snapshot
		if err := json.Unmarshal(out.Stdout, &all); err != nil {
			return err
		}
		for _, s := range all {
			if !strings.HasPrefix(s.Host, c.prefix) {
				continue
			}
			var parents []string
			for _, id := range s.Parents {
				parents = append(parents, c.shorten(id))
			}
			s.ID, s.Parents = c.shorten(s.ID), parents
			if before, _ := c.described.Swap(s.ID, s); !reflect.DeepEqual(before, s) {
				e.Described = append(e.Described, s)
			}
			e.Listed = append(e.Listed, s.ID)
			listed = append(listed, s)
		}
		return nil
	}
	c.do(ctx, r)
	return listed
}

// lost returns the snapshots of which a site has the record, and no site the data. Only their IDs are set.
func (c *client) lost(ctx context.Context, site string) (lost []checker.Snapshot) {
	var reply []struct{ ID, Host string }
	c.do(ctx, request{
		Event: checker.Event{Kind: checker.Advice, Site: site, Target: "site lost"}, args: []string{"site", "lost"},
		parse: func(_ *checker.Event, out proc.Result) error { return decode(out, &reply) },
	})
	for _, s := range reply {
		lost = append(lost, checker.Snapshot{ID: c.shorten(s.ID), Host: s.Host})
	}
	return lost
}

// restore restores a snapshot of a tree, or with no ID the latest, and records what came back.
func (c *client) restore(ctx context.Context, site, id string, t *tree) {
	target, err := os.MkdirTemp(c.scratch, "")
	if err != nil {
		c.abort(err)
		return
	}
	defer os.RemoveAll(target)
	r := request{Event: checker.Event{Kind: checker.Latest, Site: site, Host: t.host, Dataset: t.dataset, ID: id}}
	r.args = []string{"restore", "latest:" + t.dir, "--target", target, "--host", t.host, "--dataset", t.dataset}
	if id != "" {
		r.Kind, r.args = checker.Restore, []string{"restore", c.full(id) + ":" + t.dir, "--target", target}
	}
	r.inspect = func(e *checker.Event) {
		if e.Exit != 0 { // What it left unfinished has the kernel's time.
			_ = backdate(target)
		}
		e.Digest, e.Files = c.digest(target)
	}
	c.do(ctx, r)
}

// digest sums up a folder, and files the listing that it sums up as evidence.
func (c *client) digest(dir string) (digest string, files int) {
	listing, files := describe(dir)
	digest = sum(listing)
	if err := os.WriteFile(c.trees+"/"+digest, listing, 0o600); err != nil {
		c.abort(err)
	}
	return digest, files
}

// mark runs forget, undelete, hold or unhold.
func (c *client) mark(ctx context.Context, kind checker.Kind, site, id string) checker.Event {
	args := []string{string(kind), c.full(id)}
	if kind == checker.Unhold {
		args = []string{"hold", "--remove", c.full(id)}
	}
	return c.do(ctx, request{Event: checker.Event{Kind: kind, Site: site, ID: id}, args: args})
}

func (c *client) gc(ctx context.Context, site string) checker.Event {
	return c.do(ctx, request{
		Event: checker.Event{Kind: checker.GC, Site: site},
		args:  []string{"gc"},
		parse: func(e *checker.Event, out proc.Result) error {
			return decode(out, &struct {
				Freed      *int64    `json:"freed_bytes"`
				WaitingFor *[]string `json:"waiting_for"`
			}{&e.Bytes, &e.WaitingFor})
		},
	})
}

func (c *client) check(ctx context.Context, site string, readData bool) {
	args := []string{"check"}
	if readData {
		args = append(args, "--read-data")
	}
	c.do(ctx, request{Event: checker.Event{Kind: checker.Check, Site: site}, args: args})
}

// status returns the event, and the reply as it came.
func (c *client) status(ctx context.Context, site string) (e checker.Event, reply string) {
	e = c.do(ctx, request{
		Event: checker.Event{Kind: checker.Status, Site: site},
		args:  []string{"status"},
		parse: func(e *checker.Event, out proc.Result) error {
			reply = string(out.Stdout)
			return decode(out, &struct{ Healthy *bool }{&e.Healthy})
		},
	})
	return e, reply + e.Error
}

// decode reads a reply that is the whole output, or its last line.
func decode(out proc.Result, reply any) error {
	if json.Valid(out.Stdout) {
		return json.Unmarshal(out.Stdout, reply)
	}
	return json.Unmarshal(out.LastLine(), reply)
}

// adviceAfter is how long an operator lets a site try to heal by itself.
const adviceAfter = 15 * time.Second

// advice finds a command in a problem that status reports.
var advice = regexp.MustCompile("run:? `?meshvault ([a-z][^`;,\"]*)")

// advised returns the arguments of the commands that the problems in a status ask for.
func advised(reply string) (commands [][]string) {
	var status struct{ Problems []string }
	_ = json.Unmarshal([]byte(reply), &status) // A failure gives no advice.
	for _, problem := range status.Problems {
		for _, match := range advice.FindAllStringSubmatch(problem, -1) {
			commands = append(commands, strings.Fields(match[1]))
		}
	}
	return commands
}

// heed does what a status says. It never gives a node up, since all of a drill's come back.
func (c *client) heed(ctx context.Context, site, reply string) {
	if strings.Contains(reply, "meshvault site lost") {
		c.forgetAgain(ctx, site)
	}
	if c.unaided.Load() {
		return
	}
	for _, args := range advised(reply) {
		if _, returning := c.unmounted.Load(site); returning && args[0] == "disk" && slices.Contains(args, "accept-loss") {
			continue // That advice is for disks that are gone for good.
		}
		if c.addAgain != nil && slices.Equal(args, []string{"site", "add", site, "--kit", "KIT"}) {
			c.addAgain(ctx, site)
		} else if args[0] != "node" && args[0] != "site" {
			c.do(ctx, request{Event: checker.Event{Kind: checker.Advice, Site: site, Target: strings.Join(args, " ")}, args: args})
		}
	}
}

// forgetAgain gives up those lost snapshots that had been forgotten, and whose undelete or hold said that they
// were whole nowhere. A site does not fetch what expired before it had it, so the only copy may have rotted.
func (c *client) forgetAgain(ctx context.Context, site string) {
	lost := c.lost(ctx, site)
	events := c.history.History().Events
	for _, s := range lost {
		forgotten := slices.ContainsFunc(events, func(e checker.Event) bool { return e.ID == s.ID && e.Kind == checker.Forget })
		if forgotten && slices.ContainsFunc(events, func(e checker.Event) bool {
			return e.ID == s.ID && (e.Kind == checker.Undelete || e.Kind == checker.Hold || e.Kind == checker.LockSnapshot) && strings.Contains(e.Error, "no site is known to have the whole")
		}) {
			c.mark(ctx, checker.Unhold, site, s.ID)
			c.mark(ctx, checker.Forget, site, s.ID)
		}
	}
}

// endFault ends a fault's event once the sites have healed from it. If they
// don't, that is a violation, and ends the drill unless a rebuild is only late.
func (c *client) endFault(ctx context.Context, fault *checker.Event, within time.Duration, sites ...string) error {
	for _, site := range sites {
		began := c.history.Now()
		healthy, last := c.awaitHealth(ctx, site, within)
		for !healthy && ctx.Err() == nil { // The time to heal counts from the end of a lasting disturbance.
			left := within - max(0, c.history.Now()-time.Duration(c.heldUntil.Load()))
			if left <= 0 {
				break
			}
			healthy, last = c.awaitHealth(ctx, site, left)
		}
		if !healthy && onlyFetching(last) {
			// A rebuild needs every other site, so it gets back the time that other faults took, once.
			c.calm.Add(1)
			for excused := onlyRebuilding(last); excused && !healthy && ctx.Err() == nil; {
				now := c.history.Now()
				left := began + within + min(within, disturbed(c.history.History().Events, fault, began, now)) - now
				if left <= 0 {
					break
				}
				healthy, last = c.awaitHealth(ctx, site, left)
			}
			if !healthy && ctx.Err() == nil && onlyFetching(last) { // That is a violation, but the rest of the record is still worth having.
				fault.Error = fmt.Sprintf("%s is not rebuilt after %v: %q", site, c.history.Now()-began, last)
				healthy, last = c.awaitHealth(ctx, site, 3*within)
			}
			c.calm.Add(-1)
		}
		if ctx.Err() != nil {
			return context.Cause(ctx) // The fault stays open, as it is.
		}
		if !healthy {
			fault.Error = fmt.Sprintf("%s is not healthy after %v: %q", site, c.history.Now()-began, last)
			c.abort(errBroken)
			c.history.End(fault)
			return errBroken
		}
	}
	c.history.End(fault)
	return nil
}

// awaitHealth reports whether a site calls itself healthy in time, and returns its last status.
func (c *client) awaitHealth(ctx context.Context, site string, within time.Duration) (healthy bool, last string) {
	heeded := time.Now()
	return confirmed(ctx, within, func(ctx context.Context) (checker.Event, string) {
		e, reply := c.status(ctx, site)
		if time.Since(heeded) > adviceAfter {
			c.heed(ctx, site, reply)
			heeded = time.Now()
		}
		return e, reply
	})
}

// confirmed polls until a reply that came in time is healthy, and so is the next:
// the first may be from before the site noticed the fault.
func confirmed(ctx context.Context, within time.Duration, status func(context.Context) (checker.Event, string)) (healthy bool, last string) {
	limited, cancel := context.WithTimeout(ctx, within)
	defer cancel()
	last = "no reply"
	for asking := limited; sleep(asking, 400*time.Millisecond); {
		e, reply := status(asking)
		if healthy && e.Healthy {
			return true, reply
		}
		healthy, asking = e.Healthy, limited
		if healthy {
			asking = ctx
		}
		if !e.Abandoned {
			last = reply
		}
	}
	return false, last
}
