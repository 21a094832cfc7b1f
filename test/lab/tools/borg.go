package tools

import (
	"encoding/json"
	"fmt"
	"os/exec"
	"path"
	"slices"
	"strconv"

	"github.com/meshvault/meshvault/test/lab/proc"
	"github.com/meshvault/meshvault/test/lab/workload"
)

// borg (version 1) has one repository for each host, because a backup locks its repository.
type borg struct{}

func (borg) command(args ...string) *exec.Cmd {
	cmd := exec.Command("borg", args...)
	cmd.Env = []string{"BORG_PASSPHRASE=lab", "BORG_RELOCATED_REPO_ACCESS_IS_OK=yes"} // A host that fails over writes to the copy there.
	return cmd
}

func (borg) repository(host workload.Host) string { return host.Name }

// create asks for small segments, so that they can leave while the backup runs.
func (b borg) create(repository string) []*exec.Cmd {
	return []*exec.Cmd{
		b.command("init", "--encryption", "repokey-blake2", repository),
		b.command("config", repository, "max_segment_size", strconv.Itoa(4<<20)),
	}
}

// backup uses chunks of 64 KiB, as Meshvault does, where the default is 2 MiB.
func (b borg) backup(repository, _ string, host workload.Host) (*exec.Cmd, error) {
	return b.command("create", "--json", "--compression", "zstd,3", "--chunker-params", "buzhash,14,20,16,4095",
		repository+"::"+host.Name+"-{utcnow:%Y%m%dT%H%M%S.%f}", host.Dir), nil
}

func (borg) id(r proc.Result) (string, error) {
	var summary struct{ Archive struct{ Name string } }
	if err := json.Unmarshal(r.Stdout, &summary); err != nil || summary.Archive.Name == "" {
		return "", fmt.Errorf("borg printed no archive name: %q", r.Stdout)
	}
	return summary.Archive.Name, nil
}

func (b borg) restore(repository, id, target string) *exec.Cmd {
	cmd := b.command("extract", repository+"::"+id)
	cmd.Dir = target
	return cmd
}

// settled picks, while a backup runs, the segments before the one that it is writing.
func (borg) settled(files []file, finished bool) []file {
	if finished {
		return files
	}
	segment := func(f file) int {
		if n, err := strconv.Atoi(path.Base(f.name)); err == nil {
			return n
		}
		return -1
	}
	open := -1
	for _, f := range files {
		open = max(open, segment(f))
	}
	return slices.DeleteFunc(files, func(f file) bool { return segment(f) < 0 || segment(f) == open })
}
