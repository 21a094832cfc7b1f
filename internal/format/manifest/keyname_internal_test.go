package manifest

import "testing"

func TestOnlyCanonicalKeyNamesParse(t *testing.T) {
	var try func(name string)
	try = func(name string) {
		if key, version, ok := ParseKeyName(name); ok != (KeyName(key, version) == name) {
			t.Fatalf("%q parses: %v", name, ok)
		}
		for _, c := range []byte("\x00#$%./0TU_\xff") {
			if len(name) < 5 {
				try(name + string([]byte{c}))
			}
		}
	}
	try("")
}
