package machine

import (
	"testing"
	"testing/fstest"

	"github.com/meshvault/meshvault/internal/format/record"
)

func TestBothValuesCount(t *testing.T) {
	of := func(id, uuid string) record.Machine {
		return in(fstest.MapFS{"etc/machine-id": {Data: []byte(id)}, "sys/class/dmi/id/product_uuid": {Data: []byte(uuid)}})
	}
	one := of("a1\n", "4c-4d\n")
	switch {
	case one != of("a1", "4C-4D"):
		t.Error("the spelling of the UUID counts")
	case one == of("a2", "4c-4d"), one == of("a1", "4c-4e"):
		t.Error("two machines are taken for one")
	case of("a1", "") != one>>32<<32:
		t.Error("without the UUID, the half from the machine ID differs")
	case of("\n", "") != 0, in(fstest.MapFS{}) != 0:
		t.Error("a system without either has an identity")
	}
}
