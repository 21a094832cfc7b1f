package version

import (
	"reflect"
	"strconv"
)

// Format numbers all that nodes store and tell each other. A release that adds something which the one before would
// misread gives it the next number, and uses it only once that format is on. docs/dev/compatibility.md has the rule.
type Format uint32

const (
	// Base is the format of a new state, and of one that release 0.4 or an earlier one has stored.
	Base Format = 4
	// Latest is the highest format that this program reads.
	Latest Format = 7
)

// Previous returns the oldest format with whose programs a program of format f works together.
func (f Format) Previous() Format { return max(f-1, Base) }

// Release names the first release that has format f.
func (f Format) Release() string { return "0." + strconv.Itoa(int(f)) }

// Needs returns the highest format among the fields that are set in a value. A field names its format in a tag, as in `format:"5"`.
func Needs(value any) Format { return needs(reflect.ValueOf(value)) }

func needs(v reflect.Value) Format {
	highest := Base
	switch v.Kind() {
	case reflect.Pointer, reflect.Interface:
		return needs(v.Elem())
	case reflect.Slice, reflect.Array:
		for i := 0; i < v.Len() && v.Type().Elem().Kind() != reflect.Uint8; i++ {
			highest = max(highest, needs(v.Index(i)))
		}
	case reflect.Map:
		for key, value := range v.Seq2() {
			highest = max(highest, needs(key), needs(value))
		}
	case reflect.Struct:
		for field, value := range v.Fields() {
			if (field.IsExported() || field.Anonymous) && !value.IsZero() {
				tagged, _ := strconv.ParseUint(field.Tag.Get("format"), 10, 32) // Without the tag it is of Base.
				highest = max(highest, Format(tagged), needs(value))
			}
		}
	}
	return highest
}
