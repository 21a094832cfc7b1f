// Package overlay builds the simulation. Through `go build -overlay` it changes
// the standard library, marks the nodes' code with points, and may plant a bug.
// It writes to no source file.
package overlay

import (
	"bytes"
	"context"
	_ "embed"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/pelletier/go-toml/v2"
)

var (
	//go:embed runtime.toml
	runtimeEdits []byte
	//go:embed hooks.toml
	hookEdits []byte
	//go:embed runtime.go.txt
	runtimeFile []byte
	//go:embed maps.go.txt
	mapsFile []byte
)

// Edit replaces the only occurrence of a text in a file, or with All every one.
type Edit struct {
	File, Old, New string
	All            bool
	// Optional edits are left out where the text, or the file, is missing.
	Optional bool
}

// files holds the changed contents by absolute path. A file whose contents are nil is left out of the build.
type files map[string][]byte

func (f files) read(path string) ([]byte, error) {
	if text, ok := f[path]; ok {
		return text, nil
	}
	return os.ReadFile(path)
}

func (f files) apply(root string, edits []Edit) error {
	for _, e := range edits {
		path := filepath.Join(root, e.File)
		text, err := f.read(path)
		if e.Optional && !bytes.Contains(text, []byte(e.Old)) {
			continue
		}
		if err != nil {
			return err
		}
		if n := bytes.Count(text, []byte(e.Old)); n == 0 || n > 1 && !e.All {
			return fmt.Errorf("%s holds %q %d times, not once", e.File, e.Old, n)
		}
		f[path] = bytes.ReplaceAll(text, []byte(e.Old), []byte(e.New))
	}
	return nil
}

// Check reports whether edits still fit the module's files.
func Check(ctx context.Context, edits []Edit) error {
	_, err := Edited(ctx, edits)
	return err
}

// Edited returns the contents that edits give the module's files, by absolute path.
func Edited(ctx context.Context, edits []Edit) (map[string][]byte, error) {
	_, module, err := roots(ctx)
	if err != nil {
		return nil, err
	}
	changed := files{}
	return changed, changed.apply(module, edits)
}

var packageClause = regexp.MustCompile(`(?m)^package \w+`)

// importPoints gives package point to the files that now use it. No line moves.
func (f files) importPoints() {
	for path, text := range f {
		if bytes.Contains(text, []byte("simpoint.")) {
			end := packageClause.FindIndex(text)[1]
			f[path] = slices.Concat(text[:end], []byte(`; import simpoint "github.com/meshvault/meshvault/test/sim/point"`), text[end:])
		}
	}
}

// roots returns the folders of the standard library and of the module that the working folder is in.
func roots(ctx context.Context) (library, module string, err error) {
	out, err := exec.CommandContext(ctx, "go", "env", "GOROOT", "GOMOD").Output()
	goroot, gomod, _ := strings.Cut(strings.TrimSpace(string(out)), "\n")
	if err != nil || filepath.Base(gomod) != "go.mod" {
		return "", "", errors.Join(errors.New("the simulation is built from source: run it inside the repository, with Go installed"), err)
	}
	return filepath.Join(goroot, "src"), filepath.Dir(gomod), nil
}

// Build writes the simulation's program, with edits made to the module's files.
func Build(ctx context.Context, program string, edits []Edit) error {
	library, module, err := roots(ctx)
	if err != nil {
		return err
	}
	var hooks struct{ Edit []Edit }
	changed, err := simulatedLibrary(library)
	if err := errors.Join(err, toml.Unmarshal(hookEdits, &hooks)); err != nil {
		return err
	}
	if err := changed.apply(module, hooks.Edit); err != nil {
		return fmt.Errorf("test/sim/overlay/hooks.toml needs updating: %w", err)
	}
	if err := changed.apply(module, edits); err != nil {
		return err
	}
	if err := changed.mark(module); err != nil {
		return err
	}
	changed.importPoints()
	return changed.buildSimulation(ctx, module, program, "./cmd/meshvault-sim")
}

// simulatedLibrary returns the changes to the standard library.
func simulatedLibrary(library string) (files, error) {
	var standard struct{ Edit []Edit }
	if err := toml.Unmarshal(runtimeEdits, &standard); err != nil {
		return nil, err
	}
	changed := files{
		filepath.Join(library, "runtime/simulation.go"):               runtimeFile,
		filepath.Join(library, "internal/runtime/maps/simulation.go"): mapsFile,
	}
	if err := changed.apply(library, standard.Edit); err != nil {
		return nil, fmt.Errorf("test/sim/overlay/runtime.toml does not fit this version of Go: %w", err)
	}
	return changed, nil
}

func (f files) buildSimulation(ctx context.Context, module, program, main string) error {
	// Only a test binary may seed crypto/rand.
	return f.build(ctx, module, program, "-tags", "simulation", "-ldflags", "-w -X testing.testBinary=1", main)
}

// BuildMeshvault writes the real program, with edits made to the module's files.
func BuildMeshvault(ctx context.Context, program string, edits []Edit) error {
	_, module, err := roots(ctx)
	if err != nil {
		return err
	}
	changed, err := Edited(ctx, edits)
	if err != nil {
		return err
	}
	return files(changed).build(ctx, module, program, "./cmd/meshvault")
}

func (f files) build(ctx context.Context, module, program string, args ...string) error {
	dir, err := os.MkdirTemp("", "meshvault-overlay-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	list, err := f.write(dir)
	if err != nil {
		return err
	}
	if program, err = filepath.Abs(program); err != nil {
		return err
	}
	build := exec.CommandContext(ctx, "go", append([]string{"build", "-overlay", list, "-buildvcs=false", "-o", program}, args...)...)
	build.Dir, build.Env = module, append(os.Environ(), "CGO_ENABLED=0")
	if out, err := build.CombinedOutput(); err != nil {
		return fmt.Errorf("build %s: %w\n%s", args[len(args)-1], err, out)
	}
	return nil
}

// write saves the files in dir, and returns the list that -overlay takes.
func (f files) write(dir string) (string, error) {
	replace := map[string]string{}
	for path, text := range f {
		if text == nil {
			replace[path] = ""
			continue
		}
		replace[path] = filepath.Join(dir, strconv.Itoa(len(replace))+"-"+filepath.Base(path))
		if err := os.WriteFile(replace[path], text, 0o600); err != nil {
			return "", err
		}
	}
	text, err := json.Marshal(struct{ Replace map[string]string }{replace})
	list := filepath.Join(dir, "overlay.json")
	return list, errors.Join(err, os.WriteFile(list, text, 0o600))
}
