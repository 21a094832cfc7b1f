package statecopy_test

import (
	"fmt"
	"testing"

	"github.com/meshvault/meshvault/test/virtual"
)

func TestASettledChangeIsOnADiskInEachRack(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		racks := []string{"a", "a", "b", "b", "c", "c"}
		s := start(t, len(racks), racks...)
		s.settle(0, "row", "")
		s.Eventually("every node's copy", func() bool { return s.holders("row", "") == len(racks) })
		for round := range racks {
			value, holding := fmt.Sprint(round), map[string]bool{}
			s.settle(0, "row", value)
			for node, rack := range racks {
				if s.holds(node, "row", value) {
					holding[rack] = true
				}
			}
			if len(holding) < 3 {
				t.Errorf("change %d is only in the racks %v", round, holding)
			}
		}
	})
}
