//go:build linux

package compat

import (
	"cmp"
	"fmt"
	"go/ast"
	"go/constant"
	"go/types"
	"reflect"
	"slices"
	"strconv"
	"strings"
)

// schema has all that a program sends or stores as CBOR, by its place in the bytes.
// Only stored values and constants go by their names in Go, for lack of others.
type schema struct {
	parts  map[string]part
	latest int
}

// part is a message, a command, a stored value, a field of one of those, or a constant.
type part struct {
	// within is the place of the struct, if it is a field.
	within   string
	shape    string
	optional bool
	format   int
	rule     rule
}

// rule says what an addition needs.
type rule int

const (
	anyReader    rule = iota // skips what it doesn't know
	strictReader             // refuses that
	everyNode                // must understand it alike
)

func (p part) String() string {
	text := p.shape
	if p.optional && p.rule != anyReader {
		text += ", optional"
	}
	if p.format != 0 {
		text += fmt.Sprint(", format ", p.format)
	}
	return text
}

// lastingVersions are those that older programs would refuse a change of.
var lastingVersions = []string{"rpc.protocolVersion", "record.Version", "record.snapshotVersion", "consensus.envelopeVersion", "node.dataFormat"}

func schemaOf(info *types.Info) schema {
	s := schema{parts: map[string]part{}}
	for expr, is := range info.Types {
		switch e := expr.(type) {
		case *ast.CompositeLit:
			s.addDeclared(info, is.Type, e.Elts)
		case *ast.CallExpr:
			s.addDeclared(info, is.Type, e.Args)
			if f, ok := e.Fun.(*ast.SelectorExpr); ok && slices.Contains(codecs, nameOf(info.Uses[f.Sel])) {
				s.addStored(info.TypeOf(e.Args[len(e.Args)-1]))
			}
		}
	}
	for ident, instance := range info.Instances {
		if slices.Contains(decoders, nameOf(info.Uses[ident])) {
			s.addStored(instance.TypeArgs.At(0))
		}
	}
	for _, object := range info.Defs {
		if c, ok := object.(*types.Const); ok && nameOf(c) == "version.Latest" {
			s.latest, _ = strconv.Atoi(c.Val().String())
		} else if ok && (slices.Contains(lastingVersions, nameOf(c)) || slices.Contains([]string{product + "rpc.Code", product + "rpc.frameKind"}, c.Type().String())) {
			s.addConstant(c)
		}
	}
	return s
}

// codecs take the stored value last, and decoders take its type.
var (
	codecs   = []string{"kv.Store", "kv.Encode", "kv.Unmarshal", "cbor.Marshal", "cbor.Unmarshal", "cbor.UnmarshalFirst"}
	decoders = []string{"kv.Load", "kv.Decode", "kv.DecodeNew", "kv.DecodeFirst", "settings.Decoded", "settings.InForce"}
)

func nameOf(o types.Object) string {
	if o == nil || o.Pkg() == nil {
		return ""
	}
	return o.Pkg().Name() + "." + o.Name()
}

// addDeclared adds the call or the command that an expression makes out of these operands, if it makes one.
func (s schema) addDeclared(info *types.Info, t types.Type, operands []ast.Expr) {
	var name string
	var format int
	for _, operand := range operands {
		if pair, ok := operand.(*ast.KeyValueExpr); ok {
			operand = pair.Value
		}
		switch is := info.Types[operand]; {
		case is.Value == nil:
		case is.Value.Kind() == constant.String:
			name = cmp.Or(name, constant.StringVal(is.Value))
		case is.Type.String() == product+"version.Format":
			format, _ = strconv.Atoi(is.Value.String())
		}
	}
	named, ok := types.Unalias(t).(*types.Named)
	if !ok || name == "" {
		return
	}
	switch nameOf(named.Obj()) {
	case "rpc.Method":
		s.add("call "+name+" request", part{rule: strictReader}, named.TypeArgs().At(0), nil)
		s.add("call "+name+" reply", part{}, named.TypeArgs().At(1), nil)
	case "rpc.Feed":
		s.add("feed "+name, part{}, named.TypeArgs().At(0), nil)
	case "consensus.Command":
		s.add("command "+name+" request", part{rule: everyNode, format: format}, named.TypeArgs().At(0), nil)
	}
}

func (s schema) addStored(t types.Type) {
	switch t := types.Unalias(t).(type) {
	case interface{ Elem() types.Type }:
		s.addStored(t.Elem())
	case *types.Named:
		if strings.HasPrefix(t.String(), product) {
			s.add("stored "+nameOf(t.Obj()), part{rule: everyNode}, t, nil)
		}
	}
}

func (s schema) addConstant(c *types.Const) {
	s.parts["constant "+nameOf(c)] = part{shape: c.Val().ExactString()}
}

// addValuesOf adds the constants of a type.
func (s schema) addValuesOf(t types.Type) {
	named, ok := types.Unalias(t).(*types.Named)
	if !ok || !strings.HasPrefix(named.String(), product) || nameOf(named.Obj()) == "version.Format" {
		return
	}
	scope := named.Obj().Pkg().Scope()
	for _, name := range scope.Names() {
		if c, ok := scope.Lookup(name).(*types.Const); ok && types.Identical(c.Type(), t) {
			s.addConstant(c)
		}
	}
}

func (s schema) add(place string, p part, t types.Type, outer []*types.Struct) {
	p.shape = s.shape(place, p.rule, t, outer)
	s.parts[place] = p
}

// shape names a type as it is encoded, and adds the fields of the struct in it.
func (s schema) shape(place string, r rule, t types.Type, outer []*types.Struct) string {
	switch u := t.Underlying().(type) {
	case *types.Pointer:
		return s.shape(place, r, u.Elem(), outer)
	case *types.Slice:
		return "[]" + s.shape(place, r, u.Elem(), outer)
	case *types.Array:
		return fmt.Sprintf("[%d]%s", u.Len(), s.shape(place, r, u.Elem(), outer))
	case *types.Map:
		return "map[" + s.shape(place+" key", r, u.Key(), outer) + "]" + s.shape(place, r, u.Elem(), outer)
	case *types.Basic:
		s.addValuesOf(t)
		return types.Typ[u.Kind()].Name()
	case *types.Struct:
		if own, _, _ := types.LookupFieldOrMethod(t, true, nil, "MarshalBinary"); own != nil {
			return types.TypeString(types.Unalias(t), (*types.Package).Name)
		}
		if slices.Contains(outer, u) {
			return "as above"
		}
		return s.addFields(place, r, u, append(outer, u))
	}
	return "any"
}

func (s schema) addFields(place string, r rule, fields *types.Struct, outer []*types.Struct) (shape string) {
	all, isArray := encodedFields(fields)
	for i, f := range all {
		if isArray {
			f.key = strconv.Itoa(i)
		}
		s.add(place+"."+f.key, part{within: place, optional: f.optional, format: f.format, rule: r}, f.Type(), outer)
	}
	if isArray {
		return fmt.Sprint("array of ", len(all))
	}
	return "struct"
}

type field struct {
	*types.Var
	key      string
	optional bool
	format   int
}

func encodedFields(fields *types.Struct) (all []field, isArray bool) {
	for i := range fields.NumFields() {
		f, tag := fields.Field(i), reflect.StructTag(fields.Tag(i))
		key, options, _ := strings.Cut(cmp.Or(tag.Get("cbor"), tag.Get("json")), ",")
		t := f.Type()
		if pointer, ok := t.(*types.Pointer); ok && f.Embedded() {
			t = pointer.Elem()
		}
		inner, isStruct := t.Underlying().(*types.Struct)
		_, neverEmpty := t.Underlying().(*types.Array)
		switch {
		case f.Name() == "_":
			isArray = options == "toarray"
		case isStruct && f.Embedded() && key == "":
			embedded, _ := encodedFields(inner)
			all = append(all, embedded...)
		case f.Exported() && key != "-":
			format, _ := strconv.Atoi(tag.Get("format"))
			optional := strings.Contains(options, "omitzero") || strings.Contains(options, "omitempty") && !isStruct && !neverEmpty
			all = append(all, field{f, cmp.Or(key, f.Name()), optional, format})
		}
	}
	return all, isArray
}
