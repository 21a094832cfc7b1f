package version

import (
	"testing"
	"time"
)

func TestNeedsFindsTheFieldsThatAreSet(t *testing.T) {
	type inner struct {
		Old  int
		Five int    `format:"5"`
		Six  []byte `format:"6"`
	}
	type outer struct {
		inner
		When    time.Time
		Pointer *inner
		List    [][1]inner
		Map     map[string]any
	}
	for name, c := range map[string]struct {
		value any
		want  Format
	}{
		"nil":      {nil, Base},
		"unset":    {&outer{inner: inner{Old: 1}, When: time.Now(), Pointer: &inner{}, List: make([][1]inner, 2)}, Base},
		"embedded": {outer{inner: inner{Five: 1}}, 5},
		"pointer":  {&outer{Pointer: &inner{Five: 1}}, 5},
		"highest":  {outer{List: [][1]inner{{{Six: []byte{1}}}, {{Five: 1}}}}, 6},
		"map":      {outer{Map: map[string]any{"": inner{Five: 1}}}, 5},
	} {
		if got := Needs(c.value); got != c.want {
			t.Errorf("%s: needs %d, not %d", name, got, c.want)
		}
	}
}
