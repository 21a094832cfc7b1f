//go:build linux

package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/meshvault/meshvault/test/harness"
	"github.com/meshvault/meshvault/test/lab/mesh"
)

// needs is the line on which a script lists the programs that it uses, and "root" if it mounts anything.
var needs = regexp.MustCompile(`(?m)^# Needs: (.*)$`)

// TestAsAnAdministratorWould runs each script of testdata/host in an empty folder, against
// one site. A script that needs root gets a mount namespace of its own.
func TestAsAnAdministratorWould(t *testing.T) {
	t.Parallel()
	w := startWith(t, mesh.Config{Sites: 1, Nodes: 3, Trash: "1h"})
	scripts, err := filepath.Abs("testdata/host")
	w.check(err)
	files, err := filepath.Glob(scripts + "/*.sh")
	w.check(err)
	program, bin := w.Sites[0].Command(nil), t.TempDir()
	w.check(os.Symlink(program.Path, filepath.Join(bin, "meshvault")))
	for _, file := range files {
		name := strings.TrimSuffix(filepath.Base(file), ".sh")
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			args := append(prerequisites(t, file), "bash", "-euxc", `. "$0"; . "$1"`, scripts+"/helpers.bash", file)
			cmd := exec.CommandContext(t.Context(), args[0], args[1:]...)
			cmd.Dir = t.TempDir()
			cmd.Env = append(program.Environ(), "PATH="+bin+":"+os.Getenv("PATH")+":/usr/sbin", "XDG_CACHE_HOME="+t.TempDir(), "XDG_STATE_HOME="+t.TempDir(), "HOST="+name, "PWD="+cmd.Dir, "examples="+scripts+"/../../../../examples")
			if out, err := cmd.CombinedOutput(); err != nil {
				t.Errorf("%v, after:\n%s", err, out[max(0, len(out)-3000):])
			}
		})
	}
}

// prerequisites skips a script that can't run here, and returns what to run it under.
func prerequisites(t *testing.T, file string) (prefix []string) {
	text, err := os.ReadFile(file)
	harness.Check(t, err)
	found := needs.FindSubmatch(text)
	if found == nil {
		return nil
	}
	for tool := range strings.FieldsSeq(string(found[1])) {
		switch tool {
		case "root":
			prefix = []string{"unshare", "--mount"}
			if exec.Command("unshare", "--mount", "losetup", "--find").Run() != nil {
				t.Skip("it needs root, with mount namespaces and loop devices")
			}
		default:
			need(t, tool, installed(tool) || installed("/usr/sbin/"+tool))
		}
	}
	return prefix
}
