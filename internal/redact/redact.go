// Package redact takes the names of files out of what a viewer is told. Every reply to a call, and every page of the console, passes through it.
package redact

import (
	"log/slog"
	"reflect"
)

// Text may name a host's file, as an error does. Names hides it from viewers, and logs don't show it.
// It reaches a node's disks or another site's catalog only as Sealed, by way of catalog.Names.
type Text string

// Sealed is a Text that only the mesh's nodes can read.
type Sealed []byte

// Hidden stands for a Text.
const Hidden = "(the error may name a file, so a viewer does not see it)"

// LogValue implements slog.LogValuer.
func (Text) LogValue() slog.Value { return slog.StringValue(Hidden) }

// Namer is a value that may hold the name of a host's file.
type Namer interface {
	// HideNames replaces the fields that may. It leaves alone what those refer to.
	HideNames()
}

// Asker is a request whose answer may tell whether a file has some name. A viewer may not make it then.
type Asker interface{ AsksAboutNames() bool }

// Names returns a copy of a value, without any Text, and in which each Namer has hidden its names.
// The value must have no cycle among its exported fields.
func Names[T any](value T) T {
	hide(reflect.ValueOf(&value).Elem())
	return value
}

// hide changes v, which it owns, and first copies whatever v refers to.
func hide(v reflect.Value) {
	switch kind := v.Kind(); {
	case kind == reflect.Struct:
		for field, value := range v.Fields() {
			if field.IsExported() || field.Anonymous {
				hide(value)
			}
		}
		if v.CanSet() {
			if namer, ok := v.Addr().Interface().(Namer); ok {
				namer.HideNames()
			}
		}
	case !v.CanSet() || v.IsZero():
	case v.Type() == reflect.TypeFor[Text]():
		v.SetString(Hidden)
	case kind == reflect.Pointer:
		v.Set(hidden(v.Elem()).Addr())
	case kind == reflect.Interface:
		v.Set(hidden(v.Elem()))
	case kind == reflect.Map:
		own := reflect.MakeMapWithSize(v.Type(), v.Len())
		for key, value := range v.Seq2() {
			own.SetMapIndex(key, hidden(value))
		}
		v.Set(own)
	case (kind == reflect.Slice || kind == reflect.Array) && v.Type().Elem().Kind() != reflect.Uint8:
		if kind == reflect.Slice {
			v.Set(reflect.AppendSlice(reflect.MakeSlice(v.Type(), 0, v.Len()), v))
		}
		for i := range v.Len() {
			hide(v.Index(i))
		}
	}
}

func hidden(v reflect.Value) reflect.Value {
	own := reflect.New(v.Type()).Elem()
	own.Set(v)
	hide(own)
	return own
}
