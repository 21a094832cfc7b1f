package agent

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/clock"
	"github.com/meshvault/meshvault/internal/config"
	"github.com/meshvault/meshvault/internal/filelock"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/timetable"
	"github.com/meshvault/meshvault/internal/trust"
)

const (
	stateFile, lockFile = "state.json", "agent.lock"
	// setBack is how far a clock must have gone back for the times that it gave to be thrown away.
	setBack = time.Hour
	// keptAskLife is how old an ask may be that a restarted agent still starts.
	keptAskLife = time.Hour
	// maxDropped bounds state.Dropped.
	maxDropped = 64
)

// state is what outlasts the agent's process.
type state struct {
	Jobs map[string]*keptJob
	// Dropped has the revisions at which jobs were taken away, so that a site that is behind does not give them back.
	Dropped []droppedJob
	// Asks were taken lately, and may still be waiting at some node.
	Asks []takenAsk
	// Asked has those that wait for a run to start, by job.
	Asked map[string][]record.Key `json:",omitempty"`
	// Untold are the failures that no site has taken, the oldest first.
	Untold []untold

	file   *stateWriter
	path   string
	printf func(format string, args ...any)
}

type droppedJob struct {
	api.AgentJob
	Got time.Time `json:",omitzero"`
}

type takenAsk struct {
	Key  record.Key
	Time time.Time
}

type keptJob struct {
	api.AgentJob
	// Got is when the last version came.
	Got time.Time `json:",omitzero"`
	// AskedAt is when the last ask for it came.
	AskedAt time.Time `json:",omitzero"`
	// Since is when the host got the schedule, and Last when the last run that counts began.
	Since, Last time.Time
	Place       timetable.Place
	// Owed is the start in the job's former window, if the present one would make the host late. The next run ends it.
	Owed time.Time `json:",omitzero"`
	// Zoned is a recent instant, in the zone that the host then had.
	Zoned time.Time `json:",omitzero"`

	// parsed is nil if every version has been refused. refused is then, or also, the last that was. A new process looks at it again, and so does the end of each run.
	parsed  *api.CentralJob
	refused *api.AgentJob
}

// Parse reads a job as a site has sent it. It refuses any option that this program does not know, and any hook that is not a plain name.
func Parse(sent api.AgentJob) (*api.CentralJob, error) {
	strict, err := cbor.DecOptions{ExtraReturnErrors: cbor.ExtraDecErrorUnknownField}.DecMode()
	if err != nil {
		return nil, err
	}
	job := new(api.CentralJob)
	if err := strict.Unmarshal(sent.Encoded, job); err != nil {
		return nil, fmt.Errorf("it has an option that this version of meshvault does not take: %w", err)
	} else if job.Name != sent.Name {
		return nil, fmt.Errorf("it is called both %.80q and %.80q", job.Name, sent.Name)
	}
	return job, job.CheckRunnable()
}

// Claim makes an agent's folder, and until release keeps other agents from it and from the host's profile.
func Claim(dir, profile string) (release func(), _ error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, fmt.Errorf("the agent needs a folder for its state; set XDG_STATE_HOME: %w", err)
	}
	state, err := lock(filepath.Join(dir, lockFile))
	if errors.Is(err, filelock.ErrLocked) {
		return nil, fmt.Errorf("another agent is running with the state in %s", dir)
	} else if err != nil {
		return nil, err
	}
	// One that is started by hand beside the service has another folder. The profile's own may be read-only.
	if target, err := filepath.EvalSymlinks(profile); err == nil {
		profile = target
	}
	beside, err := lock(profile + "." + lockFile)
	release = func() { _, _ = state.Close(), beside.Close() }
	if errors.Is(err, filelock.ErrLocked) {
		release()
		return nil, fmt.Errorf("another agent is running with the profile %s", profile)
	}
	return release, nil
}

func lock(path string) (*os.File, error) {
	file, err := os.OpenFile(path, os.O_CREATE|os.O_RDWR, 0o600)
	if err != nil {
		return nil, err
	}
	if err := filelock.Try(file); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

func loadState(dir string, printf func(string, ...any)) *state {
	s := &state{path: filepath.Join(dir, stateFile), printf: printf}
	s.file = &stateWriter{write: s.write}
	text, err := os.ReadFile(s.path)
	if err == nil {
		err = json.Unmarshal(text, s)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		printf("warning: %s can't be read, so the jobs must come from a site: %v", s.path, err)
	}
	if s.Asked == nil {
		s.Asked = map[string][]record.Key{}
	}
	jobs := s.Jobs
	s.Jobs = map[string]*keptJob{}
	for _, job := range jobs {
		if job == nil {
			continue
		} else if job.parsed, err = Parse(job.AgentJob); err == nil {
			s.Jobs[job.Name] = job
		}
		if len(s.Asked[job.Name]) > 0 && time.Since(job.AskedAt).Abs() > keptAskLife {
			printf("job %s was asked for at %s, which is too long ago to start it now", job.Name, job.AskedAt.Format(time.DateTime))
			delete(s.Asked, job.Name)
		}
	}
	return s
}

// save only warns of a failure: a host whose disk is full or hangs needs its backups all the more.
func (s *state) save() {
	text, err := json.Marshal(s)
	if err != nil {
		s.printf(notSaved, err)
	} else if !s.file.put(text) {
		s.printf(notSaved, "its folder does not answer")
	}
}

const notSaved = "warning: the agent's state was not saved, so a restart may repeat a run: %v"

func (s *state) write(text []byte) {
	if err := config.WriteFile(s.path, text); err != nil {
		s.printf(notSaved, err)
	}
}

// set takes a job's new version. If it refuses that, the job goes on as it was.
func (s *state) set(sent api.AgentJob, now time.Time) error {
	if err := trust.CheckName(sent.Name); err != nil {
		return err
	}
	job := s.Jobs[sent.Name]
	if job == nil {
		job = &keptJob{AgentJob: api.AgentJob{Name: sent.Name}, Since: now}
		s.Jobs[sent.Name] = job
		s.Dropped = slices.DeleteFunc(s.Dropped, func(old droppedJob) bool { return old.Name == sent.Name })
	}
	job.Got = clock.Now()
	parsed, err := Parse(sent)
	if err != nil {
		job.refused = &sent
		return err
	}
	job.reschedule(parsed.Schedule, now, clock.HostZone())
	job.AgentJob, job.parsed, job.refused = sent, parsed, nil
	return nil
}

// drop takes a job away.
func (s *state) drop(job api.AgentJob) {
	if s.Jobs[job.Name] != nil {
		delete(s.Jobs, job.Name)
		dropped := droppedJob{api.AgentJob{Name: job.Name, Revision: job.Revision, Knew: job.Knew}, clock.Now()}
		s.Dropped = append(s.Dropped[max(0, len(s.Dropped)+1-maxDropped):], dropped)
	}
}

// held names the last state that a site has sent of each job.
func (s *state) held() (all []api.AgentJob) {
	add := func(j api.AgentJob, got time.Time) {
		if j.Encoded = nil; !got.IsZero() {
			j.Age = max(0, clock.Now().Sub(got))
		}
		all = append(all, j)
	}
	for _, j := range s.Dropped {
		add(j.AgentJob, j.Got)
	}
	for _, j := range s.Jobs {
		add(*cmp.Or(j.refused, &j.AgentJob), j.Got)
	}
	return all
}

// takeAsk reports whether an ask is new.
func (s *state) takeAsk(key record.Key) bool {
	if slices.Contains(s.recentAsks(), key) {
		return false
	}
	s.Asks = append(s.Asks[max(0, len(s.Asks)+1-api.MaxAsks):], takenAsk{key, time.Now()})
	return true
}

func (s *state) recentAsks() (keys []record.Key) {
	s.Asks = slices.DeleteFunc(s.Asks, func(a takenAsk) bool { return time.Since(a.Time).Abs() > 2*api.AskLife })
	for _, a := range s.Asks {
		keys = append(keys, a.Key)
	}
	return keys
}
