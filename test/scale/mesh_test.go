//go:build linux

package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/meshvault/meshvault/test/harness"
	"github.com/meshvault/meshvault/test/lab/links"
	"github.com/meshvault/meshvault/test/lab/proc"
)

// measure runs a command on a mesh, and returns the figures on its last line.
func measure(t *testing.T, line string, more ...string) map[string]float64 {
	t.Helper()
	var out bytes.Buffer
	err := command(t.Context(), &out, append(strings.Fields(line), more...)...)
	if errors.Is(err, links.ErrNoPrivilege) {
		t.Skip(err)
	} else if err != nil {
		t.Fatalf("%s: %v\n%s", line, err, &out)
	}
	t.Logf("%s\n%s", line, &out)
	text := bytes.TrimSpace(out.Bytes())
	var f figures
	harness.Check(t, json.Unmarshal(text[bytes.LastIndexByte(text, '\n')+1:], &f))
	return f.Values
}

// TestMesh plays every act on a copy of a tiny mesh, which is stopped once in the middle of the cut. The program itself
// fails if a node crashes, a backup fails, or a site lacks a snapshot or restores one wrongly. No time is held to a limit.
func TestMesh(t *testing.T) {
	filled, kit := filepath.Join(t.TempDir(), "filled"), filepath.Join(t.TempDir(), "copy")
	self, err := os.Executable()
	harness.Check(t, err)
	const quickly = "measure --speed 40000 --cut 2 --days 1 --elections 8 --expire 1 "
	fill := measure(t, "fill --hosts 12 --keep 3 --change 64", "--kit", filled)
	cut := measure(t, quickly+"--acts night,cut", "--kit", kit, "--from", filled)
	rest := measure(t, quickly+"--acts return,elections,expire,join --capped=false", "--kit", kit, "--program", self)

	var original, played state
	harness.Check(t, errors.Join(readJSON(filepath.Join(filled, "state.json"), &original), readJSON(filepath.Join(kit, "state.json"), &played)))
	for claim, holds := range map[string]bool{
		"every host has filled every night":     fill["fill.snapshots"] == 12*3,
		"the copy alone has been played on":     original.Nights == 3 && played.Nights == 3+1+2+1+2,
		"commits and copies are timed":          min(cut["night.commit_p99_far_s"], cut["night.copy_p99_s"], rest["return.commit_p99_elsewhere_s"]) > 0,
		"the pages are timed":                   min(cut["night.usage_s"], rest["return.metrics_s"]) > 0,
		"the returned site is followed":         rest["return.most_stored_over_live_far"] > 0,
		"the elections have taken place":        rest["elections.leader_changes"] >= 8,
		"the new site has had two leaders":      rest["join.leader_changes"] >= 2,
		"the new site lists all that is kept":   rest["join.listed"] == 12*2,
		"restores are compared after every act": min(fill["fill.restored_chunks"], cut["night.restored_chunks"], cut["cut.restored_chunks"], rest["return.restored_chunks"], rest["elections.restored_chunks"], rest["expire.restored_chunks"], rest["join.restored_chunks"]) > 0,
	} {
		if !holds {
			t.Errorf("it is not true that %s", claim)
		}
	}
}

// TestMeshApart has the command node run each node, as on machines of their own, and the hosts go on from their saved folders.
func TestMeshApart(t *testing.T) {
	kit, work := t.TempDir(), t.TempDir()
	addresses, err := proc.Places(nil, 1)[0].FreeAddresses(writingSites*leastNodes + 1)
	harness.Check(t, err)
	harness.Check(t, command(t.Context(), io.Discard, "fill", "--kit", kit, "--nodes", "3,4,3,3", "--hosts", "12", "--keep", "3", "--change", "64", "--addresses", strings.Join(addresses, ",")))
	ctx, stop := context.WithCancel(t.Context())
	var nodes errgroup.Group
	t.Cleanup(func() {
		stop()
		harness.Check(t, nodes.Wait())
	})
	table := []string{"table", filepath.Join(kit, "timeline.jsonl")}
	for i := range addresses {
		samples := filepath.Join(work, fmt.Sprint("samples-", i))
		table = append(table, samples)
		nodes.Go(func() error {
			return command(ctx, io.Discard, "node", "--kit", kit, "--work", work, "--machine", strconv.Itoa(i), "--samples", samples)
		})
	}
	fill := measure(t, "measure --acts fill --within 1ns --kit", kit)
	night := measure(t, "measure --acts night,drain,check --speed 3000 --kit", kit)
	if fill["fill.snapshots"] != 12 || night["check.restored_chunks"] <= night["night.restored_chunks"] {
		t.Errorf("the fill made %v snapshots, and %v chunks were restored after the night", fill["fill.snapshots"], night["check.restored_chunks"])
	}
	if night["drain.gc_after_s"] <= 0 || night["drain.restored_chunks"] <= 0 {
		t.Errorf("the drain has not collected and restored: %v", night)
	}
	var out strings.Builder
	harness.Check(t, command(t.Context(), &out, table...))
	for _, want := range []string{"night 1: ", "hosts had committed", "nodes had finished", "busiest singapore-"} {
		if !strings.Contains(out.String(), want) {
			t.Errorf("the table lacks %q:\n%s", want, &out)
		}
	}
}
