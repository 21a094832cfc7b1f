// Package jobs reads the config file of `meshvault backup`, and runs each of its jobs between the commands around it.
package jobs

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

// Prepender is a flag whose values from a config file go before those of the command line.
type Prepender interface{ Prepend(values []string) }

// Builder makes the caller's form of one job. It registers fresh flags of `backup`, sets those
// that the command line has, and passes them to fill, which adds what the file says.
type Builder[J any] func(fill func(*pflag.FlagSet) (Job, error)) (J, error)

// Load reads a config file, and returns the jobs with the chosen names, or all. A file without [[job]] is one job.
// A list in the file adds to the command line, whose arguments are args. Any other value gives way to it, and a shared one to a job's.
func Load[J any](file string, chosen, args []string, global *pflag.FlagSet, build Builder[J]) ([]J, error) {
	text, err := config.ReadText(file)
	if err != nil {
		return nil, err
	}
	var shared table
	if err := config.DecodeTOML(file, text, &shared); err != nil {
		return nil, err
	}
	order := readKeyOrder(text)
	tables, err := splitJobs(shared, args)
	for _, key := range slices.Sorted(maps.Keys(shared)) {
		if global.Lookup(key) != nil {
			err = cmp.Or(err, setFromConfig(global, file, key, shared[key]))
			delete(shared, key)
		}
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", file, err)
	}
	var jobs []J
	var names []string
	for i, own := range tables {
		job := Job{File: file, Args: args}
		built, err := build(func(set *pflag.FlagSet) (Job, error) {
			err := job.read(set, section{own, order.job(i)}, section{shared, order.shared})
			return job, err
		})
		if err == nil && slices.Contains(names, job.Name) {
			err = fmt.Errorf("another job is also called %s", job.Name)
		}
		if err != nil && own["name"] != nil {
			err = fmt.Errorf("job %d: %w", i+1, err)
		}
		if err != nil {
			return nil, fmt.Errorf("%s: %w", file, err)
		}
		if names = append(names, job.Name); len(chosen) == 0 || slices.Contains(chosen, job.Name) {
			jobs = append(jobs, built)
		}
	}
	for _, name := range chosen {
		if name == "" || !slices.Contains(names, name) {
			return nil, fmt.Errorf("%s has no job called %.100q", file, name)
		}
	}
	return jobs, nil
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

// read takes the job's own keys, and gives the others to the flags of the same names.
func (j *Job) read(set *pflag.FlagSet, own, shared section) error {
	for _, s := range []section{own, shared} {
		for _, key := range s.lastFirst() { // since each list goes before those that have been set
			if !slices.Contains(jobKeys, key) {
				if err := setFromConfig(set, j.File, key, s.keys[key]); err != nil {
					return err
				}
			} else if err := j.setOwn(set, key, s.keys[key]); err != nil {
				return fmt.Errorf("key %q: %w", key, err)
			}
		}
	}
	if own.keys["paths"] != nil && own.keys["command"] != nil {
		return errors.New("give paths or a command, not both")
	}
	if j.Name != "" && !set.Changed("dataset") {
		return set.Set("dataset", j.Name)
	}
	return nil
}

// HasRelativePaths reports whether some of the job's paths start at the config file's folder.
func (j *Job) HasRelativePaths() bool { return slices.ContainsFunc(j.Paths, isRelative) }

func isRelative(path string) bool {
	path, err := filter.ExpandPath(path)
	return err == nil && !filepath.IsAbs(strings.TrimLeft(path, "{"))
}

// setOwn takes one of jobKeys. Paths on the command line add to its paths, and anything else there takes the place of paths and command.
func (j *Job) setOwn(set *pflag.FlagSet, key string, value any) error {
	fromCommand := set.Lookup("stdin-from-command").Value
	values, err := configValues(value)
	switch _, isList := value.([]any); {
	case err != nil:
		return err
	case len(values) == 0 || values[0] == "":
		return errors.New("it is empty")
	case key == "name":
		j.Name = strings.Join(values, " ")
		return trust.CheckName(j.Name)
	case key == "before":
		j.Before = newHook(values, isList, true)
	case key == "after":
		j.After = newHook(values, isList, false)
	case len(j.Args) > 0 && (key == "command" || fromCommand.String() == "true"):
	case key == "command":
		j.Args = values
		j.CommandDir, _ = filepath.Split(j.File)
		return fromCommand.Set("true")
	default:
		j.Paths = values
	}
	return nil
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
	if patterns, ok := flag.Value.(Prepender); ok {
		// The command line comes last, where a "!" pattern can cancel one from the file.
		patterns.Prepend(values)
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
