package overlay

import (
	"bytes"
	"cmp"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"hash/crc32"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"

	"github.com/meshvault/meshvault/test/sim/point"
)

// mark puts points into all the code that only nodes run.
func (f files) mark(module string) error {
	root := filepath.Join(module, "internal")
	for _, top := range []string{"site", "snapshots", "mesh", "admin", "front", "node"} {
		err := filepath.WalkDir(filepath.Join(root, top), func(path string, _ fs.DirEntry, err error) error {
			if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
				return err
			}
			text, err := f.read(path)
			if err == nil {
				f[path], err = markFile(path[len(root)+1:], text)
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// marker gathers the points of one file.
type marker struct {
	name     string
	set      *token.FileSet
	function string
	places   []place
}

type place struct {
	offset int
	point.Point
}

// markFile returns Go source with a point before each statement that has an
// effect, and at the start of each branch. No line moves.
func markFile(name string, text []byte) ([]byte, error) {
	m := &marker{name: name, set: token.NewFileSet()}
	file, err := parser.ParseFile(m.set, name, text, parser.SkipObjectResolution)
	if err != nil {
		return nil, err
	}
	ast.Inspect(file, m.visit)
	if len(m.places) == 0 {
		return text, nil
	}
	slices.SortStableFunc(m.places, func(a, b place) int { return cmp.Compare(a.offset, b.offset) })

	table := fmt.Sprintf("points%08x", crc32.ChecksumIEEE([]byte(name)))
	var out, entries bytes.Buffer
	done := 0
	for i, p := range m.places {
		fmt.Fprintf(&out, "%s%s[%d].Pass(); ", text[done:p.offset], table, i)
		fmt.Fprintf(&entries, "{File: %q, Line: %d, Function: %q, Effect: %q},\n", p.File, p.Line, p.Function, p.Effect)
		done = p.offset
	}
	fmt.Fprintf(&out, "%s\nvar %s = simpoint.Register([]simpoint.Point{\n%s})\n", text[done:], table, entries.Bytes())
	return out.Bytes(), nil
}

func (m *marker) visit(n ast.Node) bool {
	switch n := n.(type) {
	case *ast.FuncDecl:
		m.function = n.Name.Name
	case *ast.BlockStmt:
		m.effects(n.List)
	case *ast.IfStmt:
		m.branch(n.Body.List)
		if otherwise, ok := n.Else.(*ast.BlockStmt); ok {
			m.branch(otherwise.List)
		}
	case *ast.CaseClause:
		m.branch(n.Body)
		m.effects(n.Body)
	case *ast.CommClause:
		m.effects(n.Body)
	}
	return true
}

func (m *marker) add(s ast.Stmt, effect string) {
	at := m.set.Position(s.Pos())
	m.places = append(m.places, place{at.Offset, point.Point{File: m.name, Line: at.Line, Function: m.function, Effect: effect}})
}

// branch marks a branch, unless it only hands an error on.
func (m *marker) branch(body []ast.Stmt) {
	if len(body) == 0 {
		return
	}
	if r, ok := body[0].(*ast.ReturnStmt); ok && len(r.Results) > 0 {
		if last, ok := r.Results[len(r.Results)-1].(*ast.Ident); ok && last.Name == "err" {
			return
		}
	}
	m.add(body[0], "")
}

func (m *marker) effects(list []ast.Stmt) {
	for _, s := range list {
		if effect := effectOf(s); effect != "" {
			m.add(s, effect)
		}
	}
}

// effectOf names the first call in a statement itself that may reach another node or a disk.
func effectOf(s ast.Stmt) (effect string) {
	ast.Inspect(s, func(n ast.Node) bool {
		switch n := n.(type) {
		case *ast.BlockStmt, *ast.CaseClause, *ast.CommClause, *ast.DeferStmt:
			return false
		case *ast.CallExpr:
			effect = cmp.Or(effect, effectOfCall(n))
		}
		return true
	})
	return effect
}

func effectOfCall(call *ast.CallExpr) string {
	name := ""
	switch callee := call.Fun.(type) {
	case *ast.Ident:
		name = callee.Name
	case *ast.SelectorExpr:
		name = callee.Sel.Name
		if isIdent(callee.X, "context") {
			return ""
		}
	}
	onDisk := slices.Contains([]string{"Sync", "SyncData", "WriteAt", "Rename", "Commit"}, name)
	if onDisk || name == "Propose" || len(call.Args) > 0 && isIdent(call.Args[0], "ctx") {
		return name
	}
	return ""
}

func isIdent(e ast.Expr, name string) bool {
	id, ok := e.(*ast.Ident)
	return ok && id.Name == name
}
