package tools

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"github.com/meshvault/meshvault/test/lab/mesh"
	"github.com/meshvault/meshvault/test/lab/proc"
	"github.com/meshvault/meshvault/test/lab/workload"
)

// restic has one compressed repository for each site, so that its hosts
// deduplicate against each other. They write to it directly, with no server between.
type restic struct{}

func (restic) command(repository string, args ...string) *exec.Cmd {
	cmd := exec.Command("restic", append([]string{"--repo", repository}, args...)...)
	cmd.Env = []string{"RESTIC_PASSWORD=lab"}
	return cmd
}

func (restic) repository(host workload.Host) string { return mesh.SiteName(host.Site) }

func (r restic) create(repository string) []*exec.Cmd {
	return []*exec.Cmd{r.command(repository, "init", "--repository-version", "2")}
}

// backup uses the smallest packs, which leave soonest and spread best over parallel streams.
//
// Each host sees the repository through links, with a folder of locks to itself.
// Otherwise restic 0.14 retries for up to a minute to read a lock that a finished
// backup has removed. Nothing prunes here, so the locks protect nothing.
func (r restic) backup(repository, home string, host workload.Host) (*exec.Cmd, error) {
	view := filepath.Join(home, r.repository(host))
	if err := os.MkdirAll(filepath.Join(view, "locks"), 0o700); err != nil {
		return nil, err
	}
	for _, name := range []string{"config", "keys", "data", "index", "snapshots"} {
		if err := os.Symlink(filepath.Join(repository, name), filepath.Join(view, name)); err != nil && !errors.Is(err, fs.ErrExist) {
			return nil, err
		}
	}
	return r.command(view, "backup", "--json", "--quiet", "--pack-size", "4", "--host", host.Name, host.Dir), nil
}

func (restic) id(r proc.Result) (string, error) {
	var summary struct {
		ID string `json:"snapshot_id"`
	}
	if err := json.Unmarshal(r.LastLine(), &summary); err != nil || summary.ID == "" {
		return "", fmt.Errorf("restic printed no snapshot id: %q", r.LastLine())
	}
	return summary.ID, nil
}

func (r restic) restore(repository, id, target string) *exec.Cmd {
	return r.command(repository, "restore", "--no-lock", "--no-cache", id, "--target", target)
}

// settled relies on restic's giving a file its name only when it is complete.
func (restic) settled(files []file, _ bool) []file {
	return slices.DeleteFunc(files, func(f file) bool {
		return strings.Contains(f.name, "-tmp-")
	})
}
