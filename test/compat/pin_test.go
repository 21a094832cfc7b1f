//go:build linux

package compat

import (
	"flag"
	"fmt"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/meshvault/meshvault/test/harness"
	"github.com/meshvault/meshvault/test/sim/overlay"
)

const releasedFile = "testdata/released.txt"

var pin = flag.Bool("pin", false, "write what this build sends and stores to "+releasedFile)

func TestReleasedProgramsUnderstandThisOne(t *testing.T) {
	now := schemaOf(typesOf(t, nil))
	if *pin {
		text := fmt.Appendf(nil, "format: %d\n", now.latest)
		for _, place := range slices.Sorted(maps.Keys(now.parts)) {
			text = fmt.Appendf(text, "%s: %s\n", place, now.parts[place])
		}
		harness.Check(t, os.WriteFile(releasedFile, text, 0o644))
	}
	if found := breaches(t, now); len(found) > 0 {
		t.Errorf("%s\nSee docs/dev/compatibility.md. If no release has what is pinned, run: go test ./test/compat -run Released -pin", strings.Join(found, "\n"))
	}
}

// breaches returns what the released programs could not work with.
func breaches(t *testing.T, now schema) (found []string) {
	text, err := os.ReadFile(releasedFile)
	harness.Check(t, err)
	released := map[string]string{}
	for line := range strings.Lines(string(text)) {
		place, shape, _ := strings.Cut(strings.TrimSpace(line), ": ")
		released[place] = shape
	}
	format, err := strconv.Atoi(released["format"])
	harness.Check(t, err)
	delete(released, "format")

	for place, was := range released {
		if p, exists := now.parts[place]; !exists {
			found = append(found, place+" is gone")
		} else if p.String() != was {
			found = append(found, fmt.Sprintf("%s has changed from %q to %q", place, was, p))
		}
	}
	for place, p := range now.parts {
		grows := released[p.within] != ""
		switch {
		case released[place] != "":
		case grows && p.rule != anyReader && !p.optional:
			found = append(found, place+" needs omitzero")
		case (grows && p.rule == everyNode || p.within == "" && strings.HasPrefix(place, "command ")) && (p.format <= format || p.format > now.latest):
			found = append(found, fmt.Sprintf("%s needs a format above %d, and at most version.Latest", place, format))
		}
	}
	slices.Sort(found)
	return found
}

func TestTheNextReleaseKeepsTheRule(t *testing.T) {
	for _, breach := range breaches(t, schemaOf(typesOf(t, nextRelease(t)))) {
		t.Error(breach)
	}
}

func TestEachBreachOfTheRuleIsFound(t *testing.T) {
	grow := func(file, name, field string) overlay.Edit {
		return overlay.Edit{File: "internal/" + file, Old: "type " + name + " struct {", New: "type " + name + " struct {\n" + field}
	}
	change := func(file, from, to string) overlay.Edit {
		return overlay.Edit{File: "internal/" + file, Old: from, New: to}
	}
	cases := map[string]overlay.Edit{
		"call /v1/status request.More needs omitzero":         grow("api/status.go", "StatusRequest", "More int"),
		"call /ping reply.3 is gone":                          change("rpc/method.go", `cbor:"3,keyasint"`, `cbor:"33,keyasint"`),
		"call /consensus/leave request is gone":               change("site/consensus/ending.go", `"/consensus/leave"`, `"/consensus/part"`),
		"command gate.begin request.More needs a format":      grow("snapshots/gate/rules.go", "Opening", "More int `cbor:\",omitzero\"`"),
		"command upgrade.tell request needs a format":         change("mesh/upgrade/upgrade.go", `"upgrade.announce"`, `"upgrade.tell"`),
		"stored consensus.membership.More needs a format":     grow("site/consensus/membership.go", "membership", "More int `cbor:\",omitzero\" format:\"99\"`"),
		"stored record.Record.5.90 needs a format":            grow("format/record/body.go", "Body", "More int `cbor:\"90,keyasint,omitzero\"`"),
		`stored record.Record.5.13 has changed from "array o`: grow("format/record/body.go", "Event", "More int"),
		"constant consensus.opJoin has changed":               change("site/consensus/membership.go", "opFound op = iota + 1", "opFound op = iota + 2"),
		"constant rpc.protocolVersion has changed":            change("rpc/version.go", `protocolVersion = "4"`, `protocolVersion = "5"`),
	}
	found := strings.Join(breaches(t, schemaOf(typesOf(t, slices.Collect(maps.Values(cases))))), "\n")
	for breach := range cases {
		if !strings.Contains(found, breach) {
			t.Errorf("the check did not say: %s", breach)
		}
	}
}
