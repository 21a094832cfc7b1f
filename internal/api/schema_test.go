package api_test

import (
	"bytes"
	"cmp"
	"flag"
	"go/importer"
	"go/token"
	"go/types"
	"io"
	"maps"
	"os"
	"os/exec"
	"reflect"
	"slices"
	"strings"
	"testing"
)

// releasedFile lists the fields that released programs send and expect, one a line.
const releasedFile = "testdata/released-fields.txt"

var pin = flag.Bool("pin", false, "write this build's fields to "+releasedFile)

// TestMessagesOnlyGrow holds the messages to the rules of docs/formats/messages.md.
func TestMessagesOnlyGrow(t *testing.T) {
	now := currentSchema(t)
	lines := slices.Sorted(maps.Keys(now.fields))
	if *pin {
		if err := os.WriteFile(releasedFile, []byte(strings.Join(lines, "\n")+"\n"), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	text, err := os.ReadFile(releasedFile)
	if err != nil {
		t.Fatal(err)
	}
	released := strings.Split(strings.TrimSpace(string(text)), "\n")
	knownStructs := map[string]bool{}
	for _, line := range released {
		f, exists := now.fields[line]
		if !exists {
			t.Errorf("released programs rely on %q, which is gone or has another type", line)
		}
		knownStructs[f.holds] = true
	}
	for _, line := range lines {
		if f := now.fields[line]; knownStructs[f.owner] && now.inRequests[f.owner] && !f.optional && !slices.Contains(released, line) {
			t.Errorf("%q needs omitzero, or released nodes refuse every request that has it", line)
		}
	}
}

type schema struct {
	fields map[string]field
	// inRequests has the structs that have been visited, and says whether a request can hold them.
	inRequests map[string]bool
}

type field struct {
	// owner is the struct that has the field, and holds is the struct in its type, if any.
	owner, holds string
	optional     bool
}

func currentSchema(t *testing.T) schema {
	pkg, err := importer.ForCompiler(token.NewFileSet(), "gc", func(path string) (io.ReadCloser, error) {
		file, err := exec.CommandContext(t.Context(), "go", "list", "-export", "-f", "{{.Export}}", path).Output()
		if err != nil {
			return nil, err
		}
		return os.Open(string(bytes.TrimSpace(file)))
	}).Import("github.com/meshvault/meshvault/internal/api")
	if err != nil {
		t.Fatal(err)
	}
	s := schema{fields: map[string]field{}, inRequests: map[string]bool{}}
	for i, part := range []string{"request", "reply"} { // Requests go first, since a struct is visited once.
		for _, name := range pkg.Scope().Names() {
			if method, ok := pkg.Scope().Lookup(name).Type().(*types.Named); ok && method.Obj().Name() == "Method" {
				s.add(name+" "+part, field{}, method.TypeArgs().At(i), i == 0)
			}
		}
	}
	return s
}

func (s schema) add(name string, f field, t types.Type, inRequest bool) {
	shape := s.shape(t, inRequest)
	f.holds = shape[strings.LastIndex(shape, "]")+1:]
	s.fields[name+": "+shape] = f
}

// shape names a type as it is encoded, and adds the fields of the structs in it.
func (s schema) shape(t types.Type, inRequest bool) string {
	name := types.TypeString(types.Unalias(t), (*types.Package).Name)
	switch u := t.Underlying().(type) {
	case *types.Pointer:
		return s.shape(u.Elem(), inRequest)
	case *types.Slice:
		return "[]" + s.shape(u.Elem(), inRequest)
	case *types.Map:
		return "map[" + s.shape(u.Key(), inRequest) + "]" + s.shape(u.Elem(), inRequest)
	case *types.Struct:
		_, visited := s.inRequests[name]
		if encodesItself, _, _ := types.LookupFieldOrMethod(t, true, nil, "MarshalCBOR"); !visited && encodesItself == nil {
			s.inRequests[name] = inRequest
			s.addFields(name, u, inRequest)
		}
		return name
	}
	return t.Underlying().String()
}

func (s schema) addFields(owner string, fields *types.Struct, inRequest bool) {
	for i := range fields.NumFields() {
		f, tag := fields.Field(i), reflect.StructTag(fields.Tag(i))
		key, options, _ := strings.Cut(cmp.Or(tag.Get("cbor"), tag.Get("json")), ",")
		if inner, ok := f.Type().Underlying().(*types.Struct); ok && f.Embedded() && key == "" {
			s.addFields(owner, inner, inRequest)
		} else if f.Exported() && key != "-" {
			optional := strings.Contains(options, "omitzero")
			s.add(owner+" "+cmp.Or(key, f.Name()), field{owner: owner, optional: optional}, f.Type(), inRequest)
		}
	}
}
