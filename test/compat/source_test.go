//go:build linux

package compat

import (
	"bytes"
	"encoding/json"
	"go/ast"
	"go/importer"
	"go/parser"
	"go/token"
	"go/types"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/pelletier/go-toml/v2"

	"github.com/meshvault/meshvault/test/harness"
	"github.com/meshvault/meshvault/test/sim/overlay"
)

const product = "github.com/meshvault/meshvault/internal/"

// nextRelease returns the edits that make one.
func nextRelease(t *testing.T) []overlay.Edit {
	text, err := os.ReadFile("testdata/next.toml")
	harness.Check(t, err)
	var file struct{ Edit []overlay.Edit }
	harness.Check(t, toml.Unmarshal(text, &file))
	return file.Edit
}

// sources imports the product's packages as they were checked, and the others as they were compiled.
type sources struct {
	checked  map[string]*types.Package
	compiled types.Importer
}

func (s sources) Import(path string) (*types.Package, error) {
	if p, ok := s.checked[path]; ok {
		return p, nil
	}
	return s.compiled.Import(path)
}

// typesOf returns the types of all the program's expressions, after some edits.
func typesOf(t *testing.T, edits []overlay.Edit) *types.Info {
	edited, err := overlay.Edited(t.Context(), edits)
	harness.Check(t, err)
	list := exec.CommandContext(t.Context(), "go", "list", "-deps", "-export", "-json=ImportPath,Dir,GoFiles,Export", product+"cli")
	list.Stderr = t.Output()
	listing, err := list.Output()
	harness.Check(t, err)

	positions, exports := token.NewFileSet(), map[string]string{}
	imports := sources{map[string]*types.Package{}, importer.ForCompiler(positions, "gc", func(path string) (io.ReadCloser, error) { return os.Open(exports[path]) })}
	info := &types.Info{Types: map[ast.Expr]types.TypeAndValue{}, Uses: map[*ast.Ident]types.Object{}, Defs: map[*ast.Ident]types.Object{}, Instances: map[*ast.Ident]types.Instance{}}
	for packages := json.NewDecoder(bytes.NewReader(listing)); packages.More(); { // Each comes after those that it imports.
		var p struct {
			ImportPath, Dir, Export string
			GoFiles                 []string
		}
		harness.Check(t, packages.Decode(&p))
		if exports[p.ImportPath] = p.Export; !strings.HasPrefix(p.ImportPath, product) {
			continue
		}
		var files []*ast.File
		for _, name := range p.GoFiles {
			var text any
			if changed, ok := edited[filepath.Join(p.Dir, name)]; ok {
				text = changed
			}
			file, err := parser.ParseFile(positions, filepath.Join(p.Dir, name), text, parser.SkipObjectResolution)
			harness.Check(t, err)
			files = append(files, file)
		}
		imports.checked[p.ImportPath], err = (&types.Config{Importer: imports}).Check(p.ImportPath, positions, files, info)
		harness.Check(t, err)
	}
	return info
}
