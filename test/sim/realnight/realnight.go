// Package realnight plays the lab's real night on virtual time. See docs/dev/real-night.md.
//
// The sites run in a second program, which package overlay builds. The first one makes the hosts' files
// for it, since that takes the machine's own files and programs, and all of its cores.
package realnight

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/meshvault/meshvault/test/lab/demand"
	"github.com/meshvault/meshvault/test/lab/links"
	"github.com/meshvault/meshvault/test/lab/night"
	"github.com/meshvault/meshvault/test/lab/workload"
	"github.com/meshvault/meshvault/test/sim/process"
)

// Config describes a run.
type Config struct {
	night.Options
	Nodes int
	Env   []string
	// Stretch is the one that the program was built with.
	Stretch int
	// Logs, if it is set, is the folder that gets the nodes' logs, and with Profile a CPU profile.
	Logs    string
	Profile bool
}

// NewConfig returns what all runs have in common. The caller chooses a size, and calls MakeReal.
func NewConfig(progress io.Writer) Config {
	return Config{Options: night.Options{
		Tool: "meshvault", Links: links.Standard(4), Idle: 2 * time.Second, Progress: progress,
		// Senders that see a queue compress harder, which would take minutes for the history.
		Conditions: night.Conditions{EarlierRate: 100},
	}}
}

// LogDir is where the second program keeps what Logs gets.
const LogDir = "/logs"

// Request is what the second program writes: a measured night's report, or else a call for the next night's files.
type Request struct {
	Report *night.Report
	Weigh  bool
}

// Tonight is the fleet as the second program sees it. It reads one after its Config, and one for each call.
type Tonight struct {
	Hosts    []workload.Host
	Parallel int
	Needed   demand.Demand
}

// Stretch returns the factor by which the nodes' housekeeping is slowed in a night of that length.
// Every night then costs about as much computing.
func Stretch(length time.Duration) int { return max(1, int(length/(18*time.Minute))) }

// Run runs the nights in a program from overlay.BuildNight, and calls report for each measured one whose restores were right.
func Run(ctx context.Context, program string, cfg Config, report func(*night.Report) error) error {
	if cfg.Logs != "" { // It must be new, and that should not turn out after the night.
		if err := os.Mkdir(cfg.Logs, 0o700); err != nil {
			return err
		}
	}
	root, err := process.NewRoot()
	if err != nil {
		return err
	}
	defer os.RemoveAll(root)
	fleet, err := cfg.NewFleet(ctx, root)
	if err != nil {
		return err
	}
	cmd := process.Command(ctx, program, root)
	cmd.Stderr, cmd.Cancel = cfg.Progress, func() error { return cmd.Process.Kill() }
	in, inErr := cmd.StdinPipe()
	out, outErr := cmd.StdoutPipe()
	if err := errors.Join(inErr, outErr, os.Mkdir(filepath.Join(root, LogDir), 0o700)); err != nil {
		return err
	}
	if err := cmd.Start(); err != nil {
		return err
	}
	s := server{root: root, fleet: fleet, in: json.NewEncoder(in), out: json.NewDecoder(out)}
	if err = s.serve(ctx, cfg, report); err != nil {
		_ = cmd.Process.Kill() // It may have ended.
	}
	if err = errors.Join(err, cmd.Wait()); cfg.Logs != "" {
		err = errors.Join(err, os.CopyFS(cfg.Logs, os.DirFS(filepath.Join(root, LogDir))))
	}
	return err
}

// server answers the second program.
type server struct {
	root  string
	fleet night.Fleet
	in    *json.Encoder
	out   *json.Decoder
}

func (s server) serve(ctx context.Context, cfg Config, report func(*night.Report) error) error {
	err := errors.Join(s.in.Encode(cfg), s.tell(demand.Demand{}))
	for date := time.Date(1999, time.January, 1, 0, 0, 0, 0, time.UTC); err == nil; date = date.AddDate(0, 0, 1) {
		var request Request
		switch err = s.out.Decode(&request); {
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return fmt.Errorf("read from the simulation: %w", err)
		case request.Report != nil:
			err = report(request.Report)
		default:
			err = s.next(ctx, request.Weigh, date)
		}
	}
	return err
}

func (s server) next(ctx context.Context, weigh bool, date time.Time) error {
	needed, err := s.fleet.Next(ctx, weigh)
	if err != nil {
		return err
	}
	if err := backdate(s.root, date); err != nil {
		return err
	}
	return s.tell(needed)
}

func (s server) tell(needed demand.Demand) error {
	hosts, parallel := s.fleet.Hosts()
	hosts = slices.Clone(hosts)
	for i := range hosts {
		hosts[i].Dir = strings.TrimPrefix(hosts[i].Dir, s.root)
	}
	return s.in.Encode(Tonight{hosts, parallel, needed})
}

// backdate gives a date to all that has changed since, so that the real clock gets into no snapshot.
func backdate(dir string, date time.Time) error {
	root, err := os.OpenRoot(dir)
	if err != nil {
		return err
	}
	defer root.Close()
	return fs.WalkDir(root.FS(), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.Type()&^fs.ModeDir != 0 {
			return err
		}
		info, err := entry.Info()
		if err != nil || !info.ModTime().After(date) {
			return err
		}
		return root.Chtimes(path, date, date)
	})
}
