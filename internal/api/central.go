package api

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/meshvault/meshvault/internal/config"
	"github.com/meshvault/meshvault/internal/glob"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/text"
	"github.com/meshvault/meshvault/internal/timetable"
	"github.com/meshvault/meshvault/internal/trust"
)

// The calls that set and show central jobs.
var (
	SetJob = rpc.Method[SetJobRequest, rpc.Empty]{
		Path: "/v1/job/set", Allow: rpc.MeshAdmins, MaxBytes: smallMessage,
		Effect: rpc.ChangesMesh, ServedBy: rpc.Members, Audit: rpc.RequestEntry,
	}
	PauseJob = rpc.Method[JobName, rpc.Empty]{
		Path: "/v1/job/pause", Allow: rpc.MeshAdmins, MaxBytes: smallMessage,
		Effect: rpc.ChangesMesh, ServedBy: rpc.Members, Audit: rpc.RequestEntry,
	}
	ResumeJob = rpc.Method[JobName, rpc.Empty]{
		Path: "/v1/job/resume", Allow: rpc.MeshAdmins, MaxBytes: smallMessage,
		Effect: rpc.ChangesMesh, ServedBy: rpc.Members, Audit: rpc.RequestEntry,
	}
	RemoveJob = rpc.Method[JobName, rpc.Empty]{
		Path: "/v1/job/remove", Allow: rpc.MeshAdmins, MaxBytes: smallMessage,
		Effect: rpc.ChangesMesh, ServedBy: rpc.Members, Audit: rpc.RequestEntry,
	}
	// CentralJobs lists them. A host gets only its own.
	CentralJobs = rpc.Method[CentralJobsRequest, []CentralJob]{
		Path: "/v1/job/list", Allow: listers, MaxBytes: smallMessage, Reserve: 16 << 20,
		Effect: rpc.Reads, ServedBy: rpc.RetiredSites, Audit: rpc.NoEntry, Scoped: true,
	}
	// MatchHosts returns the enrolled hosts that match any of some patterns, in order.
	MatchHosts = rpc.Method[[]string, []string]{
		Path: "/v1/job/hosts", Allow: rpc.Operators, MaxBytes: smallMessage, Reserve: 4 << 20,
		Effect: rpc.Reads, ServedBy: rpc.RetiredSites, Audit: rpc.NoEntry,
	}
)

// The limits of central jobs. Every host is matched against every pattern.
const (
	MaxJobPatterns = 1000
	MaxJobBytes    = 16 << 10
	maxHostPattern = 253
)

// CentralJob is a backup that hosts' agents make on an operator's word, into the dataset of its name.
type CentralJob struct {
	Name string `json:"name"`
	// Hosts are patterns, as in a shell.
	Hosts []string `json:"hosts"`
	Recipe
	timetable.Schedule
	// Paused means that it runs only when asked.
	Paused bool `json:"paused" cbor:",omitzero"`
}

// Recipe is all that the centre can say of how a host makes a snapshot. It has no place for a command, an argument or a file to write.
type Recipe struct {
	// Paths are absolute, and may have wildcards.
	Paths    []string `json:"paths" cbor:",omitzero"`
	Exclude  []string `json:"exclude,omitempty" cbor:",omitzero"`
	MapPaths []string `json:"map_paths,omitempty" cbor:",omitzero"`
	Libvirt  string   `json:"libvirt,omitempty" cbor:",omitzero"`
	// These name hooks. The output of FromHook is saved as StdinFilename.
	Before        string `json:"before,omitempty" cbor:",omitzero"`
	After         string `json:"after,omitempty" cbor:",omitzero"`
	FromHook      string `json:"from_hook,omitempty" cbor:",omitzero"`
	StdinFilename string `json:"stdin_filename,omitempty" cbor:",omitzero"`
}

// HideNames implements redact.Namer.
func (r *Recipe) HideNames() {
	hidden := func(names []string) []string { return slices.Repeat([]string{"(hidden)"}, len(names)) }
	r.Paths, r.Exclude, r.MapPaths, r.StdinFilename = hidden(r.Paths), hidden(r.Exclude), hidden(r.MapPaths), ""
}

// Check refuses a job that an operator may not set.
func (j *CentralJob) Check() error {
	size := 0
	for _, word := range j.words() {
		size += len(word)
	}
	if size > MaxJobBytes {
		return fmt.Errorf("the job's paths and patterns take %d bytes, and the limit is %d", size, MaxJobBytes)
	}
	return j.CheckRunnable()
}

// CheckRunnable refuses a job that no agent would run. An agent takes a longer one than Check does, since it may be several versions in one.
func (j *CentralJob) CheckRunnable() error {
	if len(j.Hosts) == 0 {
		return errors.New("a job needs a pattern of hosts, such as 'web-*'")
	}
	return cmp.Or(trust.CheckName(j.Name), CheckHostPatterns(j.Hosts...), j.Recipe.check(), j.Schedule.Check())
}

// CheckHostPatterns refuses what can match no host's name.
func CheckHostPatterns(patterns ...string) error {
	if len(patterns) > MaxJobPatterns {
		return fmt.Errorf("there are %d patterns of hosts, and the limit is %d", len(patterns), MaxJobPatterns)
	}
	for _, p := range patterns {
		if len(p) > maxHostPattern || glob.Check(p) != nil || strings.ContainsAny(p, "/ ") || !glob.HasMeta(p) && trust.CheckName(p) != nil {
			return fmt.Errorf("%.300q is not a host's name, or a pattern such as 'web-*'", p)
		}
	}
	return nil
}

var (
	hookName = regexp.MustCompile(`^[A-Za-z0-9_][A-Za-z0-9_.-]{0,99}$`)
	// absolute is so on some host, whatever the system of the one who asks.
	absolute = regexp.MustCompile(`^(/|[A-Za-z]:[/\\]|\\\\)`)
	mapping  = regexp.MustCompile(`=(/|[A-Za-z]:[/\\])`)
)

func (r *Recipe) words() []string {
	return slices.Concat(r.Paths, r.Exclude, r.MapPaths, []string{cmp.Or(r.Libvirt, "-"), cmp.Or(r.StdinFilename, "-")})
}

func (r *Recipe) check() error {
	for _, hook := range []string{r.Before, r.After, r.FromHook} {
		if hook != "" && !hookName.MatchString(hook) {
			return fmt.Errorf("%.100q is not a hook: give only the name of a program in the agent's folder of hooks, with no path and no arguments", hook)
		}
	}
	for _, word := range r.words() {
		if word == "" || !utf8.ValidString(word) || strings.ContainsAny(word, "\x00\n\r") {
			return fmt.Errorf("%.300q is empty, or not one line of UTF-8 text; is a variable not set?", word)
		}
	}
	switch {
	case r.FromHook == "" && len(r.Paths) == 0 && r.Libvirt == "":
		return errors.New("the job has nothing to save: give it --path, --from-hook or --libvirt")
	case r.FromHook != "" && len(r.Paths)+len(r.Exclude)+len(r.MapPaths)+len(r.Libvirt) > 0:
		return errors.New("a hook's output and files can't be in one job: give each a job of its own")
	case (r.FromHook == "") != (r.StdinFilename == ""):
		return errors.New("--from-hook and --stdin-filename go together")
	case strings.HasSuffix(r.StdinFilename, "/") || slices.Contains(strings.Split(r.StdinFilename, "/"), "..") || r.StdinFilename == ".":
		return fmt.Errorf("%.300q can't be the name of a file in a snapshot", r.StdinFilename)
	case strings.HasPrefix(r.Libvirt, "-") || strings.Contains(r.Libvirt, "/"):
		return fmt.Errorf("%.300q is not the name of a libvirt domain", r.Libvirt)
	}
	return r.checkPaths()
}

func (r *Recipe) checkPaths() error {
	for _, path := range r.Paths {
		if !absolute.MatchString(path) {
			return fmt.Errorf("%.300q is not an absolute path", path)
		}
		if err := glob.Check(strings.ReplaceAll(path, `\`, "/")); err != nil {
			return fmt.Errorf("path %.300q: %w", path, err)
		}
	}
	for _, m := range r.MapPaths {
		if !absolute.MatchString(m) || !mapping.MatchString(m) || len(r.Paths) == 0 {
			return fmt.Errorf("--map-path %.300q: write FROM=TO with two absolute paths, and give a --path at or under FROM", m)
		}
	}
	return nil
}

// SetJobRequest sets a job, or replaces the one of that name. One that is paused stays so.
type SetJobRequest struct {
	Change
	CentralJob
}

// JobName names a central job.
type JobName struct {
	Change
	Name string
}

// CentralJobsRequest asks for the jobs of a host, or else for all. One that was changed at sites that
// were apart is listed in each version, and for a host as its agent runs it.
type CentralJobsRequest struct{ Host string }

// JobNotice tells of a change that has left hosts with less to back up.
type JobNotice struct {
	Job string `json:"job"`
	// Change is "removed", "paused" or "narrowed", and How says more of the last, without naming a file.
	Change string    `json:"change"`
	How    string    `json:"how,omitempty"`
	Time   time.Time `json:"time"`
	Hosts  int       `json:"hosts"`
}

// Words returns the notice as a sentence.
func (n JobNotice) Words() string {
	how := ""
	if n.How != "" {
		how = ": " + n.How
	}
	return fmt.Sprintf("Job %s was %s for %s%s.", n.Job, n.Change, text.Count(n.Hosts, "host"), how)
}

// When says in words when a job runs.
func (j CentralJob) When() string {
	switch {
	case j.Daily != "":
		return strings.TrimSpace("daily " + j.Daily + " " + j.Zone)
	case j.Every > 0:
		return "every " + strings.NewReplacer("h0m0s", "h", "m0s", "m").Replace(config.Duration(j.Every).String())
	}
	return "when asked"
}

// What says in words what a job saves, and how.
func (r Recipe) What() string {
	var parts []string
	for _, part := range [][2]string{
		{"", strings.Join(r.Paths, " ")}, {"the output of ", r.FromHook}, {"as ", r.StdinFilename}, {"the domain ", r.Libvirt},
		{"without ", strings.Join(r.Exclude, " ")}, {"mapping ", strings.Join(r.MapPaths, " ")}, {"before: ", r.Before}, {"after: ", r.After},
	} {
		if part[1] != "" {
			parts = append(parts, part[0]+part[1])
		}
	}
	return strings.Join(parts, ", ")
}
