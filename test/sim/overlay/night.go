package overlay

import (
	"bytes"
	"context"
	_ "embed"
	"errors"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"
)

//go:embed night.toml
var nightChanges []byte

var stretchedUnits = []string{"Millisecond", "Second", "Minute"}

// BuildNight writes the program that plays the real night, with the nodes' housekeeping slowed by stretch.
// Unless product is empty, it is another checkout, whose internal folder takes the place of the module's.
func BuildNight(ctx context.Context, program, product string, stretch int) error {
	library, module, err := roots(ctx)
	if err != nil {
		return err
	}
	var night struct {
		Stretch map[string][]string
		Edit    []Edit
	}
	changed, err := simulatedLibrary(library)
	if err := errors.Join(err, toml.Unmarshal(nightChanges, &night)); err != nil {
		return err
	}
	if product == "" {
		product = module
	}
	if err := changed.replace(filepath.Join(module, "internal"), filepath.Join(product, "internal")); err != nil {
		return err
	}
	if err := changed.apply(module, night.Edit); err != nil {
		return fmt.Errorf("test/sim/overlay/night.toml needs updating: %w", err)
	}
	for _, path := range slices.Collect(maps.Keys(changed)) {
		for place, names := range night.Stretch {
			if strings.HasPrefix(path+"/", filepath.Join(module, place)+"/") && strings.HasSuffix(path, ".go") && changed[path] != nil {
				if changed[path], err = stretchConstants(changed[path], names, stretch); err != nil {
					return fmt.Errorf("%s: %w", path, err)
				}
			}
		}
	}
	return changed.buildSimulation(ctx, module, program, "./test/sim/realnight/play")
}

// replace has a folder hold just what another one does, but for tests.
func (f files) replace(dir, with string) error {
	each := func(root string, visit func(name string) error) error {
		return fs.WalkDir(os.DirFS(root), ".", func(name string, entry fs.DirEntry, err error) error {
			switch {
			case err != nil:
				return fmt.Errorf("%s: %w", root, err)
			case entry.Name() == "testdata":
				return fs.SkipDir
			case entry.IsDir() || strings.HasSuffix(name, "_test.go"):
				return nil
			}
			return visit(name)
		})
	}
	return errors.Join(
		each(dir, func(name string) error {
			f[filepath.Join(dir, name)] = nil
			return nil
		}),
		each(with, func(name string) (err error) {
			f[filepath.Join(dir, name)], err = os.ReadFile(filepath.Join(with, name))
			return err
		}),
	)
}

// stretchConstants multiplies the times of stretchedUnits in the named constants of some Go source, or without names in all of it. No line moves.
func stretchConstants(text []byte, names []string, factor int) ([]byte, error) {
	set := token.NewFileSet()
	file, err := parser.ParseFile(set, "", text, parser.SkipObjectResolution)
	if err != nil {
		return nil, err
	}
	var out bytes.Buffer
	done := 0
	for _, value := range constants(file, names) {
		for n := range ast.Preorder(value) {
			if unit, ok := n.(*ast.SelectorExpr); ok && isIdent(unit.X, "time") && slices.Contains(stretchedUnits, unit.Sel.Name) {
				fmt.Fprintf(&out, "%s(%d * time.%s)", text[done:set.Position(n.Pos()).Offset], factor, unit.Sel.Name)
				done = set.Position(n.End()).Offset
			}
		}
	}
	return append(out.Bytes(), text[done:]...), nil
}

// constants returns the values of the named constants in order, or without names the whole file.
func constants(file *ast.File, names []string) (values []ast.Node) {
	if len(names) == 0 {
		return []ast.Node{file}
	}
	for n := range ast.Preorder(file) {
		declaration, ok := n.(*ast.GenDecl)
		if !ok || declaration.Tok != token.CONST {
			continue
		}
		for _, spec := range declaration.Specs {
			spec := spec.(*ast.ValueSpec)
			for i, value := range spec.Values {
				if slices.Contains(names, spec.Names[i].Name) {
					values = append(values, value)
				}
			}
		}
	}
	return values
}
