package workload

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"strings"
	"sync"

	"github.com/meshvault/meshvault/test/lab/proc"
)

// A vendor ships a new release of some real programs every night: the Go
// toolchain's own, linked with a changing set of libraries. As in any rebuilt
// program, some code is new, and the rest moves, which alters every address in it.
type vendor struct {
	dir      string
	programs []string
	offset   int // into features, so that releases differ by seed
	// latest builds tonight's release when the first host asks for it.
	latest func(context.Context) error
}

func newVendor(dir string, bytes, offset int) *vendor {
	v := &vendor{dir: dir, offset: offset}
	for _, p := range []struct {
		name string
		mb   int
	}{{"gofmt", 4}, {"cover", 5}, {"asm", 6}, {"link", 7}, {"vet", 9}, {"pprof", 13}, {"go", 16}} {
		v.programs = append(v.programs, p.name)
		if bytes <= p.mb*mb {
			break
		}
		bytes -= p.mb * mb
	}
	return v
}

func (v *vendor) plan(n night) []task {
	var once sync.Once
	var err error
	v.latest = func(ctx context.Context) error {
		once.Do(func() { err = v.build(ctx, n) })
		return err
	}
	return nil
}

// features are what a release may use, each of which brings in a library.
func features() []string {
	return []string{
		"encoding/xml.Unmarshal", "image/jpeg.Encode", "archive/tar.FileInfoHeader", "compress/bzip2.NewReader",
		"encoding/gob.NewDecoder", "image/png.Decode", "database/sql.Open", "index/suffixarray.New",
		"encoding/asn1.Marshal", "image/gif.EncodeAll", "archive/zip.OpenReader", "text/scanner.TokenString", "debug/macho.Open",
	}
}

func (v *vendor) build(ctx context.Context, n night) error {
	var imports, uses string
	for i := range 4 { // each release drops one feature and gains one
		feature := features()[(v.offset+int(n)+i)%len(features())]
		imports += fmt.Sprintf("import f%d %q\n", i, strings.TrimSuffix(feature, path.Ext(feature)))
		uses += fmt.Sprintf("f%d%s, ", i, path.Ext(feature))
	}
	source := fmt.Sprintf("package main\n%svar Release []any\nfunc init() { Release = append(Release, %s%q) }\n", imports, uses, n.date())

	root, err := proc.Here().Succeed(ctx, exec.Command("go", "env", "GOROOT"))
	if err != nil {
		return err
	}
	sourceFile, overlayFile := filepath.Join(v.dir, "release.go"), filepath.Join(v.dir, "overlay.json")
	cmd := exec.Command("go", "build", "-overlay", overlayFile, "-pgo=off", "-buildvcs=false", "-ldflags=-s -w -buildid=", "-o", v.dir+"/")
	cmd.Dir, cmd.Env = v.dir, append(os.Environ(), "CGO_ENABLED=0", "GOFLAGS=", "GOTMPDIR="+v.dir)
	replace := map[string]string{}
	for _, program := range v.programs {
		replace[filepath.Join(string(root.LastLine()), "src", "cmd", program, "zz_release.go")] = sourceFile
		cmd.Args = append(cmd.Args, "cmd/"+program)
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replace})
	if err := errors.Join(err, os.RemoveAll(v.dir), os.MkdirAll(v.dir, folderMode),
		os.WriteFile(sourceFile, []byte(source), fileMode), os.WriteFile(overlayFile, overlay, fileMode)); err != nil {
		return err
	}
	_, err = proc.Here().Succeed(ctx, cmd)
	return err
}

// software is one host's installation of a vendor's programs.
type software struct {
	vendor   *vendor
	programs []string
	path     func(program string, n night) string // may hold the version, in the folder or the name
}

func (s *software) plan(n night) []task {
	return []task{func(ctx context.Context, e *editor) error {
		if err := s.vendor.latest(ctx); err != nil {
			return err
		}
		for _, program := range s.programs {
			if err := s.upgrade(e, program, n); err != nil {
				return err
			}
		}
		return nil
	}}
}

func (s *software) upgrade(e *editor, program string, n night) (err error) {
	var old string
	if n > 0 {
		if old, err = e.retire(s.path(program, n-1)); err != nil {
			return err
		}
		_ = os.Remove(filepath.Dir(s.path(program, n-1))) // succeeds once the folder is empty
	}
	file := s.path(program, n)
	e.changed(file, old)
	return errors.Join(copyFile(filepath.Join(s.vendor.dir, program), file), os.Chmod(file, programMode))
}
