package seals_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/meshvault/meshvault/internal/buckets/seals"
	"github.com/meshvault/meshvault/internal/format/record"
)

func TestTheSidesOfAClashAreTheLastStatesBeforeItsMerges(t *testing.T) {
	// Each digit of a point says how many writes of one site it has.
	for name, c := range map[string]struct{ points, sides string }{
		"none":                           {"", ""},
		"a lost site":                    {"11", "11"},
		"one step":                       {"21 12", "12 21"},
		"twins":                          {"21 12 12 21", "12 21"},
		"one site catches up in steps":   {"12 21 22 31 32 41", "12 41"},
		"both catch up in steps":         {"13 21 23 31 31 12 32 13", "13 31"},
		"writes go on during the merge":  {"12 21 13 22 14", "14 21"},
		"an earlier clash was not ended": {"12 21 43 34", "34 43"},
		"three sites":                    {"211 121 221 112", "112 121 211"},
	} {
		var points []*seals.Seal
		for text := range strings.FieldsSeq(c.points) {
			p := &seals.Seal{Origin: text}
			for log, count := range text {
				p.State.Writes.Recent = append(p.State.Writes.Recent, record.Dot{Log: record.Log(log), Seq: uint64(count)})
			}
			p.State.Writes.Heads = p.State.Writes.Recent
			points = append(points, p)
		}
		var sides []string
		for _, p := range seals.Sides(points) {
			sides = append(sides, p.Origin)
		}
		if slices.Sort(sides); strings.Join(sides, " ") != c.sides {
			t.Errorf("%s: the sides are %v", name, sides)
		}
	}
}
