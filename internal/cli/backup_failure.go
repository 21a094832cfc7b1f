package cli

import (
	"context"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/cli/jobs"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/host/backup"
	"github.com/meshvault/meshvault/internal/host/failover"
	"github.com/meshvault/meshvault/internal/rpc"
)

// reportPatience covers a handshake and two calls across the world. Only sites that are silent use it up.
const reportPatience = 2 * time.Second

func causeOf(ctx context.Context, flags *backupFlags, err error) api.Cause {
	cause, isCaused := jobs.CauseOf(err)
	switch {
	case ctx.Err() != nil:
		return api.CauseInterrupted
	case isCaused:
		return cause
	case failover.IsOutside(err), errors.Is(err, backup.ErrRunAgain):
		return api.CauseRefused
	case errors.Is(err, client.ErrUnreachable):
		return api.CauseOther
	case errors.As(err, new(*rpc.Error)):
		return api.CauseRefused
	case flags.fromStdin || flags.fromCommand:
		return api.CauseCommand
	case flags.hasDisks():
		return api.CauseImage
	case errors.Is(err, backup.ErrNothingRead) || errors.As(err, new(*fs.PathError)):
		return api.CauseSource
	}
	return api.CauseOther
}

func (j *backupJob) lists() []string { return slices.Concat(j.globbed, j.verbatim, j.raw) }

// listsAreFiles reports whether each list of paths exists, and can be read twice.
func (j *backupJob) listsAreFiles() bool {
	return !slices.ContainsFunc(j.lists(), func(list string) bool {
		info, err := os.Stat(list)
		return list == "-" || list == "/dev/stdin" || err != nil || !info.Mode().IsRegular()
	})
}

// recipe hashes the options that name the job's sources, without looking at any file.
// A stream has none, since its path is always known and its command may hold a password. Nor has a central job, which its name identifies.
func (j *backupJob) recipe() uint64 {
	if j.fromStdin || j.fromCommand || j.central {
		return 0
	}
	names := fmt.Appendf(nil, "%q", [][]string{j.Paths, j.storing.Mappings, j.machine.Disks, {j.Name, j.as, j.machine.Domain}})
	for _, file := range slices.Concat([]string{j.config, j.machine.Monitor, j.qcow2}, j.lists(), []string{""}, j.Args) {
		if whole, err := filepath.Abs(file); file != "" && err == nil {
			file = whole
		}
		names = strconv.AppendQuote(names, file)
	}
	sum := chunk.Sum(names)
	return binary.BigEndian.Uint64(sum[:])
}

// configNote returns the record.NoteConfig of the backup, or "" if it has no config file.
func (f *backupFlags) configNote() string {
	whole, err := filepath.Abs(f.config)
	if f.config == "" || err != nil {
		return ""
	}
	return noteOf(whole)
}

// patternsNote returns the record.NotePatterns of the backup, or "" if it has no patterns, or they can't be told.
func (j *backupJob) patternsNote() string {
	if j.central {
		return noteOf(fmt.Sprintf("%q", [][]string{j.Paths, j.storing.Mappings, {j.Name, j.streamName, j.machine.Domain}}))
	}
	if len(j.Paths)+len(j.globbed) == 0 || j.recipeOfSuccess() == 0 {
		return ""
	}
	written := slices.Clone(j.Paths)
	for _, list := range j.lists() {
		lines, err := os.ReadFile(list)
		if err != nil {
			return ""
		}
		here, _ := os.Getwd() // The backup fails if it needs that.
		written = append(written, here, string(lines))
	}
	return noteOf(fmt.Sprint(j.recipe(), os.ExpandEnv("$HOME\x00"+strings.Join(written, "\x00"))))
}

func noteOf(text string) string {
	sum := chunk.Sum([]byte(text))
	return hex.EncodeToString(sum[:8])
}

// recipeOfSuccess is zero if a list comes from a pipe, which may carry the paths of any job.
func (j *backupJob) recipeOfSuccess() uint64 {
	if !j.listsAreFiles() {
		return 0
	}
	return j.recipe()
}

// identity returns the Job that a snapshot would have, or zero if that can't be told. It reads no stream.
func (j *backupJob) identity() (unknown record.Job) {
	if j.central {
		return record.CentralJob(j.dataset)
	}
	args, err := j.Expand()
	if err != nil || j.hasMachine() || !j.listsAreFiles() {
		return unknown
	}
	sources, err := j.sources(new(app), args)
	if err == nil && j.hasDisks() {
		sources = append(sources, backup.Source{})
		sources[len(sources)-1].As, err = j.storedPath()
	}
	if err != nil {
		return unknown
	}
	return backup.JobOf(sources)
}

// promptIdentity gives up on a file system that hangs, which may be why the job has failed.
func (j *backupJob) promptIdentity() (job record.Job) {
	found := make(chan record.Job, 1)
	go func() { found <- j.identity() }()
	select {
	case job = <-found:
	case <-time.After(reportPatience):
	}
	return job
}

// reportFailure tells a site that a job has failed, or all of the host's if it has no dataset.
// Whether that works changes neither the command's output nor its exit code.
func (a *app) reportFailure(ctx context.Context, job *backupJob, failure error) {
	flags := &job.backupFlags
	_, gaveUpEarly := errors.AsType[failover.FinalError](failure)
	inVain := errors.Is(failure, client.ErrUnreachable) && !gaveUpEarly && !failover.IsOutside(failure)
	if flags.dryRun || !flags.date.time.IsZero() || inVain {
		return
	}
	host, err := a.backupHost(flags)
	if err != nil {
		return
	}
	sites, _ := a.loaded.Choose(a.siteName) // There are none if the name is wrong.
	req := &api.FailureRequest{
		Host: host, Dataset: job.dataset, Job: job.promptIdentity(), Cause: causeOf(ctx, flags, failure), Message: api.FailureMessage(failure.Error()),
		Key: record.NewKey(),
	}
	if req.Saved = job.saved; !job.began.IsZero() {
		req.Took = time.Since(job.began)
	}
	if req.Job == (record.Job{}) {
		req.Recipe = job.recipe()
	}
	if job.dataset == "" {
		req.Config = job.configNote()
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), reportPatience)
	defer cancel()
	if failover.ReportFailure(ctx, a.loaded, sites, req) != nil {
		job.untold = req // An agent tells of it later. Otherwise the dataset shows as late.
	}
}
