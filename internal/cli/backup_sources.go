package cli

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/pflag"

	"github.com/meshvault/meshvault/internal/host/backup"
	"github.com/meshvault/meshvault/internal/host/cache"
	"github.com/meshvault/meshvault/internal/host/filter"
	"github.com/meshvault/meshvault/internal/host/localpath"
)

const defaultStreamName = "stdin"

var errEmptyPath = errors.New("one of the paths is empty; is a variable not set?")

// sourceFlags say what to back up, beside the arguments.
type sourceFlags struct {
	globbed, verbatim, raw []string
	mappings, madeUp       []string
	fromStdin, fromCommand bool
	streamName             string
}

func (f *sourceFlags) register(set *pflag.FlagSet) {
	set.StringArrayVar(&f.globbed, "files-from", nil, "also save the paths in this `file`, which may have wildcards and # comments")
	set.StringArrayVar(&f.verbatim, "files-from-verbatim", nil, "also save the paths in this `file`, each line exactly as it is")
	set.StringArrayVar(&f.raw, "files-from-raw", nil, "also save the paths in this `file`, each ending in a NUL byte")
	set.StringArrayVar(&f.mappings, "map-path", nil, "given `FROM=TO`, store sources under FROM as if they were under TO, as for an LVM or ZFS snapshot")
	set.StringArrayVar(&f.madeUp, "made-up", nil, "this source `folder` was made only to hold its contents, so that a restore gives its mode and owner to none that exists")
	set.BoolVar(&f.fromCommand, "stdin-from-command", false, "run the arguments as a command and save its output, or nothing if it fails")
	set.BoolVar(&f.fromStdin, "stdin", false, "save standard input, which can't tell if its writer fails")
	set.StringVar(&f.streamName, "stdin-filename", defaultStreamName, "the `name` of that output or input in the snapshot")
}

func (f *sourceFlags) sources(a *app, args []string) ([]backup.Source, error) {
	if f.fromStdin || f.fromCommand {
		return f.stream(a, args)
	}
	if f.streamName != defaultStreamName {
		return nil, errors.New("--stdin-filename names the output of a command: add --stdin-from-command, or --stdin")
	}
	paths := args
	for _, kind := range []struct {
		files []string
		read  func(io.Reader) ([]string, error)
	}{{f.globbed, filter.GlobbedPaths}, {f.verbatim, filter.VerbatimPaths}, {f.raw, filter.RawPaths}} {
		err := a.readLists(kind.files, func(r io.Reader) error {
			more, err := kind.read(r)
			paths = append(paths, more...)
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	sources := make([]backup.Source, len(paths))
	for i, given := range paths {
		if given == "" {
			return nil, errEmptyPath
		}
		absolute, err := localpath.Abs(given)
		if err != nil {
			return nil, err
		}
		if len(paths) == 1 && absolute == "/dev/stdin" || filepath.Dir(absolute) == "/dev/fd" && !namesFolder(given) && i < len(args) {
			return nil, fmt.Errorf("%s would be saved as a link, without the data behind it; use --stdin-from-command or --stdin", given)
		}
		sources[i] = backup.Source{Path: absolute, Follow: namesFolder(given), ReadDevice: true}
	}
	skipFoundDevices(sources[len(args):])
	return sources, errors.Join(f.markMadeUp(sources), f.mapPaths(sources))
}

func (f *sourceFlags) markMadeUp(sources []backup.Source) error {
	for _, given := range f.madeUp {
		path, err := localpath.Abs(given)
		if err != nil {
			return err
		}
		i := slices.IndexFunc(sources, func(s backup.Source) bool { return s.Path == path })
		if i < 0 {
			return fmt.Errorf("--made-up %q: that is not one of the sources", given)
		}
		sources[i].MadeUp = true
	}
	return nil
}

// skipFoundDevices keeps a list that comes from find from reading every disk: what it
// names together with its folder is saved as it would be in that folder.
func skipFoundDevices(listed []backup.Source) {
	named := make(map[string]bool, len(listed))
	for _, s := range listed {
		named[s.Path] = true
	}
	for i, s := range listed {
		listed[i].ReadDevice = !named[filepath.Dir(s.Path)]
	}
}

// namesFolder reports whether a path means the folder behind it if it is a symlink, as "link/" and "." do.
func namesFolder(given string) bool {
	_, last := filepath.Split(given)
	return last == "" || last == "." || last == ".."
}

// mapPaths applies to each source the first --map-path that covers it.
func (f *sourceFlags) mapPaths(sources []backup.Source) error {
	for _, mapping := range f.mappings {
		from, to, found := strings.Cut(mapping, "=")
		for found && !filepath.IsAbs(to) { // That one is part of a name.
			var more string
			more, to, found = strings.Cut(to, "=")
			from += "=" + more
		}
		if from == "" || !filepath.IsAbs(to) {
			return fmt.Errorf("--map-path %q: write FROM=TO, where TO is an absolute path", mapping)
		}
		from, err := localpath.Abs(from)
		if err != nil {
			return err
		}
		used := false
		for i, s := range sources {
			if below, err := filepath.Rel(from, s.Path); err == nil && filepath.IsLocal(below) && s.As == "" {
				sources[i].As, sources[i].MappedFrom, used = filepath.Join(to, below), from, true
			}
		}
		if !used {
			return fmt.Errorf("--map-path %q: no source is at or under %s", mapping, from)
		}
	}
	return nil
}

func (f *sourceFlags) stream(a *app, args []string) ([]backup.Source, error) {
	source := backup.Source{As: path.Join("/", filepath.ToSlash(f.streamName))}
	switch {
	case len(f.globbed)+len(f.verbatim)+len(f.raw)+len(f.mappings) > 0, !f.fromCommand && len(args) > 0:
		return nil, errors.New("a stream and files can't be in one backup: give each a dataset of its own")
	case !f.fromCommand:
		stdin, err := a.takeStdin()
		if err != nil {
			return nil, err
		}
		source.Stream = func(ctx context.Context) (io.ReadCloser, error) { return backup.Interruptible(ctx, stdin), nil }
	case len(args) == 0:
		return nil, errors.New("--stdin-from-command needs a command: put it last, after --")
	default:
		source.Stream = func(ctx context.Context) (io.ReadCloser, error) { return backup.Command(ctx, args, a.stderr) }
	}
	return []backup.Source{source}, nil
}

// readLists passes each named file to read. "-" is standard input.
func (a *app) readLists(names []string, read func(io.Reader) error) error {
	for _, name := range names {
		list, err := a.openList(name)
		if err != nil {
			return err
		}
		if err := errors.Join(read(list), list.Close()); err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
	}
	return nil
}

func (a *app) openList(name string) (io.ReadCloser, error) {
	if name == "-" || name == "/dev/stdin" {
		return a.takeStdin()
	}
	if dir := filepath.Dir(name); dir != "/dev/fd" && dir != "/proc/self/fd" {
		return os.Open(name)
	}
	// The shell's <(command) is a pipe, which a second job would find empty.
	if _, read := a.piped[name]; !read {
		list, err := os.ReadFile(name)
		if err != nil {
			return nil, err
		}
		if a.piped == nil {
			a.piped = map[string][]byte{}
		}
		a.piped[name] = list
	}
	return io.NopCloser(bytes.NewReader(a.piped[name])), nil
}

// takeStdin gives standard input to one reader. A second would find it empty.
func (a *app) takeStdin() (io.ReadCloser, error) {
	if a.stdinTaken {
		return nil, errors.New("two options read standard input; put one of the lists in a file")
	}
	a.stdinTaken = true
	return io.NopCloser(a.stdin), nil
}

// excludeFlags say what to leave out, as restic's do.
type excludeFlags struct {
	patterns              patternFlags
	markers               []string
	caches, oneFileSystem bool
	largerThan            binarySize
	// pathsBeside is the config file, if the job's paths start in its folder.
	pathsBeside string
}

func (f *excludeFlags) register(set *pflag.FlagSet) {
	f.patterns.register(set, "exclude", "leave out what matches")
	set.StringArrayVar(&f.markers, "exclude-if-present", nil, "leave out the contents of folders that hold the file `name[:header]`")
	set.BoolVar(&f.caches, "exclude-caches", false, "leave out the contents of folders marked by a CACHEDIR.TAG")
	set.Var(&f.largerThan, "exclude-larger-than", "leave out files above this size, as in 500M")
	set.BoolVarP(&f.oneFileSystem, "one-file-system", "x", false, "don't cross into file systems that are mounted below a source")
}

func (f *excludeFlags) exclusions(a *app, sources []backup.Source) (backup.Exclusions, error) {
	e := backup.Exclusions{LargerThan: f.largerThan.bytes, OtherFileSystems: f.oneFileSystem}
	e.Patterns.LeavesOut = true
	if f.patterns.given() {
		e.Patterns.Aliases = append(otherNames(sources), backup.BypassAliases(sources)...)
	}
	for _, v := range f.patterns.values {
		file := ""
		if v.inConfig {
			file = f.pathsBeside
		}
		e.Patterns.Elsewhere = file != ""
		e.Patterns.Relative = func(pattern string) (string, error) { return anchor(file, pattern, sources) }
		if err := v.addTo(a, &e.Patterns); err != nil {
			return e, err
		}
	}
	for _, marker := range f.markers {
		name, header, _ := strings.Cut(marker, ":")
		if name != filepath.Base(name) || !filepath.IsLocal(name) || name == "." {
			return e, fmt.Errorf("--exclude-if-present %q: give a file's name, without a folder", marker)
		}
		e.Markers = append(e.Markers, backup.Marker{Name: name, Header: header})
	}
	if f.caches {
		e.Markers = append(e.Markers, backup.Marker{Name: cache.TagFile, Header: cache.TagSignature})
	}
	return e, nil
}

// otherNames lets a pattern name a source by where it really lies, as well as by its path in the snapshot.
// It doesn't where the snapshot has that place too: the pattern is then about what is stored there.
func otherNames(sources []backup.Source) (aliases []filter.Alias) {
	const mostSources = 1000 // A longer list is one of files, which have nothing below them to exclude.
	for _, s := range sources[:min(len(sources), mostSources)] {
		if s.As != "" && s.Path != "" {
			aliases = append(aliases, filter.Alias{From: s.Path, To: s.As})
		}
		if resolved, err := filepath.EvalSymlinks(s.Path); err == nil && s.Path != "" && resolved != s.Path {
			aliases = append(aliases, filter.Alias{From: resolved, To: cmp.Or(s.As, s.Path)})
		}
	}
	if len(aliases) == 0 {
		return nil
	}
	// stored is true for the sources that keep their paths, and false for the folders above them.
	stored := map[string]bool{}
	for _, s := range sources {
		if s.As == "" {
			for dir := range upFrom(s.Path) {
				stored[dir] = stored[dir] || dir == s.Path
			}
		}
	}
	return slices.DeleteFunc(aliases, func(alias filter.Alias) bool {
		_, leads := stored[alias.From]
		return leads || slices.ContainsFunc(slices.Collect(upFrom(alias.From)), func(dir string) bool { return stored[dir] })
	})
}

// upFrom yields a path, and the folders above it.
func upFrom(path string) iter.Seq[string] {
	return func(yield func(string) bool) {
		for yield(path) && filepath.Dir(path) != path {
			path = filepath.Dir(path)
		}
	}
}

// anchor makes a pattern such as ./cache absolute, as long as it then has to do with some source.
// It starts in the folder of file, if one is given, and failing that in the working folder.
func anchor(file, pattern string, sources []backup.Source) (string, error) {
	absolute, err := filter.AbsoluteBeside(file, pattern)
	if err != nil {
		return "", err
	}
	var candidate filter.Patterns
	if err := candidate.Add(absolute, false); err != nil {
		return "", err
	}
	if !slices.ContainsFunc(sources, func(s backup.Source) bool { return candidate.MayMatchBelow(s.Path) }) {
		if file != "" {
			return anchor("", pattern, sources)
		}
		return "", fmt.Errorf("it means %s, which is in no source; write the whole path, or leave out ./ to match at any depth", absolute)
	}
	return absolute, nil
}
