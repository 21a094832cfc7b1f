package cli

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/pflag"

	"github.com/meshvault/meshvault/internal/config"
	"github.com/meshvault/meshvault/internal/host/filter"
	"github.com/meshvault/meshvault/internal/host/localpath"
	"github.com/meshvault/meshvault/internal/trust"
)

// table is a part of a config file. Most of its keys are the flags' names.
type table = map[string]any

// jobKeys are those that can't be shared among jobs.
var jobKeys = []string{"name", "paths", "command", "before", "after"}

// fileKeys are the flags that name a file.
var fileKeys = []string{"profile", "exclude-file", "iexclude-file", "files-from", "files-from-verbatim", "files-from-raw", "qcow2", "qemu", "qemu-nbd", "guest-agent", "scratch"}

// loadJobs reads a config file, and returns the jobs to run. A file without [[job]] is one job.
// A list in the file adds to the command line. Any other value gives way to it, and a shared one to a job's.
func (a *app) loadJobs(given *backupFlags, global *pflag.FlagSet, args []string) ([]*backupJob, error) {
	text, err := config.ReadText(given.config)
	if err != nil {
		return nil, err
	}
	var shared table
	if err := config.DecodeTOML(given.config, text, &shared); err != nil {
		return nil, err
	}
	order := readKeyOrder(text)
	tables, err := splitJobs(shared, args)
	for _, key := range slices.Sorted(maps.Keys(shared)) {
		if global.Lookup(key) != nil {
			err = cmp.Or(err, setFromConfig(global, given.config, key, shared[key]))
			delete(shared, key)
		}
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", given.config, err)
	}
	var jobs []*backupJob
	for i, own := range tables {
		job, err := a.readJob(section{own, order.job(i)}, section{shared, order.shared}, args)
		if err == nil && slices.ContainsFunc(jobs, func(other *backupJob) bool { return other.name == job.name }) {
			err = fmt.Errorf("another job is also called %s", job.name)
		}
		if err != nil && own["name"] != nil {
			err = fmt.Errorf("job %d: %w", i+1, err)
		}
		if err != nil {
			return nil, fmt.Errorf("%s: %w", given.config, err)
		}
		jobs = append(jobs, job)
	}
	return chooseJobs(jobs, given)
}

// splitJobs takes the jobs out of a file, and leaves what they share.
func splitJobs(file table, args []string) (jobs []table, err error) {
	top := table{}
	for _, key := range jobKeys {
		if value, ok := file[key]; ok {
			top[key] = value
			delete(file, key)
		}
	}
	value, hasJobs := file["job"]
	delete(file, "job")
	list, _ := value.([]any)
	switch {
	case !hasJobs:
		return []table{top}, nil
	case len(list) == 0:
		return nil, errors.New("begin each job with a line that says [[job]]")
	case len(top) > 0:
		return nil, fmt.Errorf("%s can't be shared among jobs: move it below a [[job]]", slices.Min(slices.Collect(maps.Keys(top))))
	case len(args) > 0:
		return nil, errors.New("its jobs say what to save, so name no paths; choose among them with --job")
	}
	for i, item := range list {
		job, _ := item.(table)
		if job["name"] == nil && job["dataset"] != nil {
			job["name"] = job["dataset"]
		}
		if job["name"] == nil {
			return nil, fmt.Errorf("job %d needs a name", i+1)
		}
		jobs = append(jobs, job)
	}
	return jobs, nil
}

func (a *app) readJob(own, shared section, args []string) (*backupJob, error) {
	job, set := &backupJob{args: args}, pflag.NewFlagSet("", pflag.ContinueOnError)
	job.register(set)
	for _, flag := range a.line.flags {
		if set.Lookup(flag.name) != nil {
			_ = set.Set(flag.name, flag.value) // It has been parsed once.
		}
	}
	for _, s := range []section{own, shared} {
		for _, key := range s.lastFirst() { // since each list goes before those that have been set
			if !slices.Contains(jobKeys, key) {
				if err := setFromConfig(set, job.config, key, s.keys[key]); err != nil {
					return nil, err
				}
			} else if err := job.setOwn(key, s.keys[key]); err != nil {
				return nil, fmt.Errorf("key %q: %w", key, err)
			}
		}
	}
	if job.name != "" && !set.Changed("dataset") {
		job.dataset = job.name
	}
	if slices.ContainsFunc(job.paths, isRelative) {
		job.pathsBeside = job.config
	}
	switch lists := len(job.globbed) + len(job.verbatim) + len(job.raw); {
	case own.keys["paths"] != nil && own.keys["command"] != nil:
		return nil, errors.New("give paths or a command, not both")
	case job.fromCommand && len(args) > 0 && a.line.mixed:
		return nil, errCommandNeedsDashes
	case job.name != "" && len(job.args)+len(job.paths)+lists == 0 && !job.fromStdin && !job.hasDisks():
		return nil, errors.New("it has nothing to save: give it paths or a command")
	}
	return job, nil
}

func isRelative(path string) bool {
	path, err := filter.ExpandPath(path)
	return err == nil && !filepath.IsAbs(strings.TrimLeft(path, "{"))
}

// setOwn takes one of jobKeys. Paths on the command line add to its paths, and anything else there takes the place of paths and command.
func (j *backupJob) setOwn(key string, value any) error {
	values, err := configValues(value)
	switch _, isList := value.([]any); {
	case err != nil:
		return err
	case len(values) == 0 || values[0] == "":
		return errors.New("it is empty")
	case key == "name":
		j.name = strings.Join(values, " ")
		return trust.CheckName(j.name)
	case key == "before":
		j.before = newHook(values, isList, true)
	case key == "after":
		j.after = newHook(values, isList, false)
	case len(j.args) > 0 && (key == "command" || j.fromCommand):
	case key == "command":
		j.args, j.fromCommand = values, true
	default:
		j.paths = values
	}
	return nil
}

func chooseJobs(jobs []*backupJob, given *backupFlags) ([]*backupJob, error) {
	for _, name := range given.jobs {
		if name == "" || !slices.ContainsFunc(jobs, func(job *backupJob) bool { return job.name == name }) {
			return nil, fmt.Errorf("%s has no job called %.100q", given.config, name)
		}
	}
	return slices.DeleteFunc(jobs, func(job *backupJob) bool { return len(given.jobs) > 0 && !slices.Contains(given.jobs, job.name) }), nil
}

func configValues(value any) (values []string, err error) {
	list, isList := value.([]any)
	if !isList {
		list = []any{value}
	}
	for _, v := range list {
		switch v.(type) {
		case string, bool, int64:
			values = append(values, fmt.Sprint(v))
		default:
			return nil, errors.New("write text in quotes, a whole number, true or false, or a list of those")
		}
	}
	return values, nil
}

// setFromConfig gives a flag the value that a key has in a file.
func setFromConfig(set *pflag.FlagSet, file, key string, value any) error {
	values, err := configValues(value)
	for i := 0; i < len(values) && err == nil; i++ {
		// So that it doesn't depend on the folder that a timer starts in.
		if slices.Contains(fileKeys, key) && values[i] != "-" && values[i] != "" {
			values[i], err = filter.ExpandPath(values[i])
			values[i] = localpath.Beside(file, values[i])
		}
	}
	if err == nil {
		err = setFlag(set.Lookup(key), values)
	}
	if err != nil {
		return fmt.Errorf("key %.100q: %w", key, err)
	}
	return nil
}

func setFlag(flag *pflag.Flag, values []string) error {
	if flag == nil || flag.Name == "config" || flag.Name == "job" {
		return errors.New("it is unknown: the keys are paths, command, before, after, and the options in backup --help " +
			"without their dashes, of which profile, site and json go above the first [[job]]")
	}
	if patterns, ok := flag.Value.(patternFlag); ok {
		// The command line comes last, where a "!" pattern can cancel one from the file.
		patterns.prepend(values)
		return nil
	}
	if list, ok := flag.Value.(pflag.SliceValue); ok {
		return list.Replace(append(values, list.GetSlice()...))
	}
	if len(values) != 1 {
		return errors.New("it takes one value, not a list")
	}
	if flag.Changed {
		return nil
	}
	flag.Changed = true
	return flag.Value.Set(values[0])
}
