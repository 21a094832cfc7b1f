// Package cursortest compares code that reads and writes a value by hand with the library.
package cursortest

import (
	"bytes"
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/meshvault/meshvault/internal/format/cursor"
)

// Codec is the library's encoding of a kind of value.
type Codec struct {
	Marshal   func(any) ([]byte, error)
	Unmarshal func([]byte, any) error
}

// Compare checks that read takes random values of T as the library does, and that write gives the library's bytes. Either may be nil.
// It also changes some bytes: read must then fail, or agree with the library. plain, unless nil, clears the fields that read leaves to the library.
func Compare[T any](t *testing.T, library Codec, read func(*T, *cursor.Cursor), write func(*T, cursor.Writer) cursor.Writer, plain func(*T)) {
	t.Helper()
	random := rand.New(rand.NewPCG(1, 2))
	takes := func(data []byte) bool {
		if read == nil {
			return true
		}
		var quick, slow T
		c := cursor.New(data)
		if read(&quick, &c); c.Err() != nil {
			return false
		}
		if err := library.Unmarshal(data, &slow); err != nil || !reflect.DeepEqual(quick, slow) {
			t.Fatalf("%x is read as\n%+v, and by the library as\n%+v, %v", data, quick, slow, err)
		}
		return true
	}
	for i := range 300 {
		var v T
		fill(reflect.ValueOf(&v).Elem(), random)
		isPlain := plain == nil || i%2 == 0
		if plain != nil && isPlain {
			plain(&v)
		}
		data, err := library.Marshal(&v)
		switch {
		case err != nil:
			t.Fatal(err)
		case !takes(data) && isPlain:
			t.Fatalf("%+v is left to the library", v)
		case write != nil && !bytes.Equal(write(&v, nil), data):
			t.Fatalf("%+v is written as\n%x, and by the library as\n%x", v, write(&v, nil), data)
		}
		for range 20 {
			changed := bytes.Clone(data)
			changed[random.IntN(len(changed))] ^= 1 << random.IntN(8)
			takes(changed)
			takes(data[:random.IntN(len(data))])
		}
	}
}

// fill gives random values to all that is exported, and leaves some of it zero.
func fill(v reflect.Value, random *rand.Rand) {
	if !v.CanSet() || v.Kind() != reflect.Struct && random.IntN(4) == 0 {
		return
	}
	number, length := random.Uint64()>>random.IntN(64), random.IntN(4)
	switch kind := v.Kind(); {
	case v.CanUint():
		v.SetUint(number)
	case v.CanInt():
		v.SetInt(int64(number) * int64(1-length%2*2))
	case kind == reflect.Bool:
		v.SetBool(true)
	case kind == reflect.String:
		v.SetString("a text that needs a byte for its length"[:number%40])
	case kind == reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
		fill(v.Elem(), random)
	case kind == reflect.Struct:
		for _, field := range v.Fields() {
			fill(field, random)
		}
	case kind == reflect.Map:
		v.Set(reflect.MakeMap(v.Type()))
		for range length {
			key, value := reflect.New(v.Type().Key()).Elem(), reflect.New(v.Type().Elem()).Elem()
			fill(key, random)
			fill(value, random)
			v.SetMapIndex(key, value)
		}
	default:
		if kind == reflect.Slice {
			v.Set(reflect.MakeSlice(v.Type(), length, length))
		}
		for i := range v.Len() {
			fill(v.Index(i), random)
		}
	}
}
