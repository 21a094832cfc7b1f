package chattr

import (
	"math"
	"strings"
	"testing"
)

func TestTheSettableFlagsAreThoseWithALetter(t *testing.T) {
	if got := Letters(settable(math.MaxUint32)); got != strings.ReplaceAll(letters, "-", "") || Letters(Locks|NoDump) != "iad" {
		t.Errorf("the settable flags are %s", got)
	}
}
