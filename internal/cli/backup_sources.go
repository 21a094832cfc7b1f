package cli

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path"
	"path/filepath"
	"strings"

	"github.com/spf13/pflag"

	"github.com/meshvault/meshvault/internal/cli/jobs"
	"github.com/meshvault/meshvault/internal/host/backup"
	"github.com/meshvault/meshvault/internal/host/cache"
	"github.com/meshvault/meshvault/internal/host/filter"
	"github.com/meshvault/meshvault/internal/host/sourcelist"
)

const defaultStreamName = "stdin"

// sourceFlags say what to back up, beside the arguments.
type sourceFlags struct {
	globbed, verbatim, raw []string
	storing                sourcelist.Options
	fromStdin, fromCommand bool
	streamName, commandDir string
	// fromHook says that the command is a central job's.
	fromHook bool
	// transcript, if set, keeps the standard error of the job's commands.
	transcript *jobs.Transcript
}

func (f *sourceFlags) register(set *pflag.FlagSet) {
	set.StringArrayVar(&f.globbed, "files-from", nil, "also save the paths in this `file`, which may have wildcards and # comments")
	set.StringArrayVar(&f.verbatim, "files-from-verbatim", nil, "also save the paths in this `file`, each line exactly as it is")
	set.StringArrayVar(&f.raw, "files-from-raw", nil, "also save the paths in this `file`, each ending in a NUL byte")
	set.StringArrayVar(&f.storing.Mappings, "map-path", nil, "given `FROM=TO`, store sources under FROM as if they were under TO, as for an LVM or ZFS snapshot")
	set.StringArrayVar(&f.storing.MadeUp, "made-up", nil, "this source `folder` was made only to hold its contents, so that a restore gives its mode and owner to none that exists")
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
	var listed []string
	for _, kind := range []struct {
		files []string
		read  func(io.Reader) ([]string, error)
	}{{f.globbed, filter.GlobbedPaths}, {f.verbatim, filter.VerbatimPaths}, {f.raw, filter.RawPaths}} {
		err := a.readLists(kind.files, func(r io.Reader) error {
			more, err := kind.read(r)
			listed = append(listed, more...)
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	return f.storing.Sources(args, listed)
}

func (f *sourceFlags) stream(a *app, args []string) ([]backup.Source, error) {
	source := backup.Source{As: path.Join("/", filepath.ToSlash(f.streamName))}
	switch {
	case len(f.globbed)+len(f.verbatim)+len(f.raw)+len(f.storing.Mappings) > 0, !f.fromCommand && len(args) > 0:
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
		source.Stream = func(ctx context.Context) (io.ReadCloser, error) {
			return backup.Command(ctx, f.commandDir, args, f.transcript.Or(a.stderr), f.fromHook)
		}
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
		e.Patterns.Aliases = append(sourcelist.OtherNames(sources), backup.BypassAliases(sources)...)
	}
	for _, v := range f.patterns.values {
		file := ""
		if v.inConfig {
			file = f.pathsBeside
		}
		e.Patterns.Elsewhere = file != ""
		e.Patterns.Relative = func(pattern string) (string, error) { return sourcelist.Anchor(file, pattern, sources) }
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
