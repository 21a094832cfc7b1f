package cli

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/spf13/pflag"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/config"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/host/backup"
	"github.com/meshvault/meshvault/internal/host/cache"
	"github.com/meshvault/meshvault/internal/host/choose"
	"github.com/meshvault/meshvault/internal/host/machine"
	"github.com/meshvault/meshvault/internal/host/sourcelist"
	"github.com/meshvault/meshvault/internal/version"
)

// backupFlags are the options of backup. A config file may set any of them.
type backupFlags struct {
	config, host, dataset string
	machineName           string
	date                  instant
	tags                  []string
	sourceFlags
	diskFlags
	excludeFlags

	// started is when the job's command before began, if it has one.
	started time.Time

	jobs []string
	// central says that the job comes from a site. progress, if set, then gets its counts.
	central  bool
	progress *atomic.Pointer[backup.Counts]

	trustTimes, ignoreInode, ignoreChangeTime bool
	force, dryRun, noCache, verbose, quiet    bool
	limitUpload                               binarySize
	waitFor                                   siteCount
	waitTimeout, retryFor                     config.Duration
}

func (f *backupFlags) register(set *pflag.FlagSet) {
	set.SortFlags = false
	set.StringVar(&f.config, "config", "", "read paths and options from this TOML `file`")
	set.StringSliceVar(&f.jobs, "job", nil, "run only the config file's jobs with these `names`")
	set.StringVarP(&f.host, "host", "H", "", "back up as the host with this `name` (default: the profile's host, or this machine's name)")
	set.StringVar(&f.dataset, "dataset", "default", "the `name` of the series that the snapshot belongs to")
	set.StringVar(&f.machineName, "machine-name", "", "count as one machine with all that give this `name`, and not as their clone")
	set.StringSliceVar(&f.tags, "tag", nil, "add these `tags`, separated by commas")
	set.Var(&f.date, "time", "for operators: import the snapshot as history of this local `time`"+`, as in "2021-12-31 23:00:00"`)
	f.sourceFlags.register(set)
	f.diskFlags.register(set)
	f.excludeFlags.register(set)
	set.BoolVarP(&f.force, "force", "f", false, "read every file, also those that look unchanged")
	set.BoolVar(&f.trustTimes, "trust-times", false, "skip files that look unchanged also on FUSE, overlayfs, tmpfs, FAT and other file systems whose times may hide an edit")
	set.BoolVar(&f.ignoreChangeTime, "ignore-ctime", false, "take a file for unchanged if its inode, size and modification time are")
	set.BoolVar(&f.ignoreInode, "ignore-inode", false, "take a file for unchanged if its size and modification time are, as a FUSE mount may need")
	set.BoolVar(&f.noCache, "no-cache", false, "neither use nor update the cache")
	set.BoolVarP(&f.dryRun, "dry-run", "n", false, "save nothing, and report what would be added")
	set.BoolVarP(&f.verbose, "verbose", "v", false, "name each file that is new, modified or excluded")
	set.BoolVarP(&f.quiet, "quiet", "q", false, "show only warnings and errors, and with --json the result")
	f.limitUpload.unit = 1 << 10
	set.Var(&f.limitUpload, "limit-upload", "send at most this `rate` a second: KiB, or with a unit as in 20M")
	set.Var(&f.retryFor, "retry-for", "keep going round the sites for this long while none can be reached or has room")
	set.Var(&f.waitFor, "wait-for", "return only once `all|N` sites list the snapshot")
	f.waitTimeout = config.Duration(time.Hour)
	set.Var(&f.waitTimeout, "wait-timeout", "stop waiting for other sites after this long, and exit 4; 0s waits without limit")
}

// options turns the flags into those of a backup, reading the lists that they name.
func (f *backupFlags) options(a *app, args []string) (o backup.Options, err error) {
	o = backup.Options{Dataset: f.dataset, Time: f.date.time, Started: f.started, Force: f.force, DryRun: f.dryRun, Limit: int(f.limitUpload.bytes)}
	o.TrustTimes, o.IgnoreInode, o.IgnoreChangeTime, o.Verbose = f.trustTimes, f.ignoreInode, f.ignoreChangeTime, f.verbose
	o.Central, o.Version = f.central, version.Current().Version
	for tag := range strings.SplitSeq(strings.Join(f.tags, ","), ",") {
		if tag = strings.TrimSpace(tag); tag != "" && !slices.Contains(o.Tags, tag) {
			o.Tags = append(o.Tags, tag)
		}
	}
	if o.Sources, err = f.sources(a, args); err != nil {
		return o, err
	}
	o.LookFor = func(others []api.JobSources) record.OtherJobs { // Neither kind of job takes the place of the other.
		return sourcelist.LookFor(o.Sources, slices.DeleteFunc(others, func(other api.JobSources) bool { return f.central || other.Job.Central() }))
	}
	if o.Machine = machine.This(); f.machineName != "" {
		o.Machine, o.MachineNamed = machine.Named(f.machineName), true
	}
	if err = f.checkDisks(o.Sources); err != nil {
		return o, err
	}
	if o.Exclude, err = f.exclusions(a, o.Sources); err != nil {
		return o, err
	}
	if o.Host, err = a.backupHost(f); err != nil {
		return o, err
	}
	if f.noCache {
		return o, nil
	}
	root, err := cache.DefaultRoot()
	if err == nil && f.central { // Another backup's cache would vouch for files that this one must look into.
		o.Cache, err = cache.Open(root, o.Host, o.Dataset+"/central")
	} else if err == nil {
		o.Cache, err = cache.Open(root, o.Host, o.Dataset)
	}
	if err != nil {
		a.messages.Printf("there is no cache, so every file will be read; set XDG_CACHE_HOME to a writable folder: %v", err)
	}
	return o, nil
}

// backupHost returns the host that a backup is of. It loads the profile.
func (a *app) backupHost(f *backupFlags) (string, error) {
	host, err := a.host(f.host)
	if host != "" || err != nil {
		return host, err
	}
	if host, err = os.Hostname(); err != nil {
		return "", fmt.Errorf("this machine has no name, so pass --host: %w", err)
	}
	return host, nil
}

// instant is the value of --time.
type instant struct{ time time.Time }

func (i *instant) Set(text string) (err error) {
	if i.time, err = choose.ParseTime(text, false); err == nil && i.time.Unix() <= 0 {
		err = errors.New("it is no later than 1970, so probably not the true date")
	}
	return err
}

func (*instant) String() string { return "" }
func (*instant) Type() string   { return "time" }

// siteCount is the value of --wait-for.
type siteCount struct {
	set bool
	// sites is 0 for all.
	sites int
}

func (c *siteCount) Set(text string) error {
	n, err := strconv.Atoi(text)
	if text != "all" && (err != nil || n < 1) {
		return errors.New(`write "all", or a number of sites from 1 up`)
	}
	c.set, c.sites = true, n
	return nil
}

func (*siteCount) String() string { return "" }
func (*siteCount) Type() string   { return "sites" }

// binarySize is a size as restic reads it: K, M, G and T alone are powers of
// 1,024, and a bare number counts units.
type binarySize struct {
	bytes int64
	// unit is zero for a byte.
	unit int64
}

func (s *binarySize) Set(text string) error {
	if n, err := strconv.ParseUint(text, 10, 50); err == nil {
		s.bytes = int64(n) * cmp.Or(s.unit, 1)
		return nil
	}
	if strings.ContainsAny(text[max(0, len(text)-1):], "kKmMgGtT") {
		text += "iB"
	}
	return (*config.Size)(&s.bytes).Set(text)
}

func (*binarySize) String() string { return "" }
func (*binarySize) Type() string   { return "size" }
