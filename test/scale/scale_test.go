//go:build linux

package main

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/pack"
	"github.com/meshvault/meshvault/internal/miniature"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/test/harness"
)

func TestMain(m *testing.M) {
	standIn()
	os.Exit(m.Run())
}

// play runs commands on a new kit, and returns their reports.
func play(t *testing.T, lines ...string) []*report {
	t.Helper()
	return playOn(t, t.TempDir(), lines...)
}

func playOn(t *testing.T, kit string, lines ...string) (reports []*report) {
	t.Helper()
	var out bytes.Buffer
	for _, line := range lines {
		if err := command(t.Context(), &out, append(strings.Fields(line), "--kit", kit)...); err != nil {
			t.Fatalf("%s: %v\n%s", line, err, &out)
		}
	}
	for line := range bytes.Lines(out.Bytes()) {
		r := &report{}
		harness.Check(t, json.Unmarshal(line, r))
		t.Log(r)
		reports = append(reports, r)
	}
	return reports
}

// TestLife plays a tiny store's life in two phases, with every fault. The program itself fails if a node
// crashes or outgrows its memory, a backup fails while the site is up, or a site lists other snapshots than the policy keeps, or restores one wrongly.
func TestLife(t *testing.T) {
	reports := play(t,
		"init --machines 3 --second-site 3 --hosts 24 --own 2000 --shared 500 --change 400 --keep 3",
		"play --json --day 1s --until 3 --away 1-2",
		"play --json --day 1s --until 6 --kill-node 4 --kill-site 5 --down 1s --gc")
	nights, uncollected := 0, int64(0)
	for _, r := range reports {
		if uncollected += r.Uploaded; r.Night == 0 { // Many hosts then send the same chunks.
			uncollected = int64(r.Stored)
		}
		for claim, holds := range map[string]bool{
			"each night is played once":            r.Night == nights,
			"each night has new chunks":            r.Uploaded > 24*200,
			"no live chunk is gone":                int64(r.Stored) >= r.Live,
			"half the garbage is freed by the end": r.Night < 6 || int64(r.Stored) <= (uncollected+r.Live)/2,
			"no pack has too many chunks":          r.Stored <= r.Packs*miniature.PackChunks,
			"expiry is followed by restores":       r.Night < 3 || r.Restored > 0,
			"nodes die in nights 4 and 5 only":     (r.Seconds["restart to commit"] > 0) == (r.Night == 4 || r.Night == 5),
			"a site that is up gets copies":        (r.Seconds["until copied"] == 0) == (r.Night == 1 || r.Night == 2),
		} {
			if !holds {
				t.Errorf("night %d: it is not true that %s", r.Night, claim)
			}
		}
		nights++
	}
	if nights != 7 {
		t.Errorf("%d nights were reported, want 7", nights)
	}
}

// TestFilledLife plays nights beside collections, on a history that was filled host by host.
func TestFilledLife(t *testing.T) {
	reports := play(t,
		"init --machines 3 --hosts 12 --own 4000 --shared 500 --change 200 --keep 5 --fill 4 --still 3-4 --wear 0.5",
		"play --json --until 4",
		"play --json --day 1s --until 6 --overlap",
		"play --json --day 1s --until 7 --gc")
	if len(reports) != 4 || reports[0].Night != 4 {
		t.Fatalf("want nights 4 to 7, got %v", reports)
	}
	filled, last := reports[0], reports[3]
	if int64(last.Stored) < last.Live || last.Live > filled.Live*9/10 || int64(last.Stored) > last.Live*13/10 {
		t.Errorf("the wear should have become garbage, and been collected:\n%v%v", filled, last)
	}
}

// TestAgedLife plays nights beside collections, on a history that was written offline. Seven nodes have a third parity shard.
func TestAgedLife(t *testing.T) {
	kit, disk := t.TempDir(), " --disk "+t.TempDir()
	playOn(t, kit, "init --machines 7 --hosts 12 --own 4000 --shared 500 --change 200 --keep 5 --fill 5 --still 4-5 --wear 0.5", "age"+disk)
	needsNoRepair(t, kit, 7)
	reports := playOn(t, kit, "play --json --day 1s --until 7 --overlap --check"+disk)
	if len(reports) != 3 || reports[0].Night != 5 {
		t.Fatalf("want nights 5 to 7, got %v", reports)
	}
	aged, last := reports[0], reports[2]
	if aged.Uploaded > 10_000 || aged.Stored < 12*4000 || aged.Restored == 0 {
		t.Errorf("the history should have been whole without the hosts:\n%v", aged)
	}
	if int64(last.Stored) < last.Live || float64(last.Stored)/float64(last.Live) > 1.3 {
		t.Errorf("the wear should have been collected:\n%v%v", aged, last)
	}
}

// needsNoRepair demands that each stopped node's table gives every pack all of its shards, on nodes of their own.
// No node has run since, so repair can't have hidden a gap.
func needsNoRepair(t *testing.T, kit string, nodes int) {
	t.Helper()
	dirs, err := filepath.Glob(filepath.Join(kit, "work", "*", "data", "consensus"))
	if err != nil || len(dirs) != nodes {
		t.Fatalf("the nodes' states are %v: %v", dirs, err)
	}
	for _, dir := range dirs {
		state, err := consensus.OpenOffline(dir)
		harness.Check(t, err)
		packs, members := 0, consensus.MembersOf(state.State())
		for p := range packtable.After(state.State(), 0) {
			holders := 0
			for _, m := range members {
				if slices.ContainsFunc(p.Shards, func(s packtable.Shard) bool { return s.Node == m.ID && !s.Bad }) {
					holders++
				}
			}
			if packs++; holders != p.Code().Width() {
				t.Errorf("%s: pack %d is on %d nodes, want %d", dir, p.Number, holders, p.Code().Width())
			}
		}
		if packs == 0 {
			t.Errorf("%s has no packs", dir)
		}
		harness.Check(t, state.Close())
	}
}

// TestLiveCountsDistinctChunks compares a folder's arithmetic with the names themselves.
func TestLiveCountsDistinctChunks(t *testing.T) {
	const first, last = 3, 9
	f, names := newFolder(7, 20_000, 900, past{Wear: 0.1, Still: nights{3, 4}}), map[chunk.Name]bool{}
	for step := range last + 1 {
		_, err := f.advance(discard{})
		harness.Check(t, err)
		if step < first {
			continue
		}
		for place := range f.files() * fileChunks {
			names[chunk.Sum(f.content(place))] = true
		}
		for _, level := range f.levels {
			for _, b := range level {
				for _, name := range b.nodes {
					names[name] = true
				}
			}
		}
	}
	if got := f.live(first, last); got != int64(len(names)) {
		t.Errorf("counted %d live chunks, but there are %d", got, len(names))
	}
}

// TestPackStandsForRealOne holds package miniature's sizes, on which the prices rest, to the format.
func TestPackStandsForRealOne(t *testing.T) {
	f, chunks := newFolder(0, fileChunks, 0, past{}), make([]chunk.Chunk, miniature.PackChunks)
	for i := range chunks {
		chunks[i] = chunk.New(f.content(i))
	}
	size := len(pack.NewCipher([32]byte{}, pack.NewID()).Seal(nil, pack.DescribeAll(block.Build(chunks))).Bytes)
	if share := float64(miniature.Enlarge(uint64(size))) / (16 << 20); share < 0.99 || share > 1.01 {
		t.Errorf("a full pack of %d bytes stands for %.3f real ones", size, share)
	}
}
