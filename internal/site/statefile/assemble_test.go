package statefile

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// follow writes another node's file of the same history, with its base at the first of some positions and a stamp at the others.
func (h *history) follow(t *testing.T, fs vfs.FS, dir string, term uint64, positions ...int) string {
	base := h.states[positions[0]]
	w, err := Create(fs, dir, secret, atOnce, &Position{Index: uint64(positions[0])}, func(yield func(_, _ []byte) bool) {
		for _, key := range slices.Sorted(maps.Keys(base)) {
			yield([]byte(key), []byte(base[key]))
		}
	})
	must(t, err)
	for i, to := range positions[1:] {
		touched, end := map[string]bool{}, h.states[to]
		for _, state := range h.states[positions[i]:to] {
			for _, key := range slices.AppendSeq(slices.Collect(maps.Keys(state)), maps.Keys(end)) {
				was, existed := state[key]
				if now, exists := end[key]; was != now || existed != exists {
					touched[key] = true
				}
			}
		}
		var changes []Row
		for _, key := range slices.Sorted(maps.Keys(touched)) {
			value, exists := end[key]
			changes = append(changes, Row{Key: []byte(key), Value: []byte(value), Deleted: !exists})
		}
		must(t, w.Append(changes, Stamp{Site: "a", Term: term, Index: uint64(to)}))
	}
	return w.Path()
}

// longHistory has 13 states. A large one takes several frames of a base.
func longHistory(t *testing.T, large bool) *history {
	h := begin(t, vfs.NewMem(), "/", 1, 50)
	for i := 0; large && i < 35; i++ {
		h.states[0][fmt.Sprint("b-secret-", i*14, "-large")] = string(make([]byte, 100<<10))
	}
	for range 12 {
		h.change(t, 20)
	}
	return h
}

func framesOf(t *testing.T, fs vfs.FS, path string) (starts []int64) {
	for at, data := 0, contents(t, fs, path); at < len(data); at += pageSize {
		if bytes.HasPrefix(data[at:], []byte(magic)) {
			starts = append(starts, int64(at))
		}
	}
	return starts
}

var unaligned = [][]int{{0, 2, 4, 6, 8, 10, 12}, {1, 3, 5, 7, 9, 11, 12}, {0, 1, 4, 7, 10, 11, 12}}

func TestDamagedFilesAreReadTogether(t *testing.T) {
	for name, c := range map[string]struct {
		large  bool
		frames [3]int
	}{
		"a write of each":      {false, [3]int{2, 3, 4}},
		"a frame of each base": {true, [3]int{0, 2, 3}},
		"both ends":            {false, [3]int{0, 1, 6}},
	} {
		t.Run(name, func(t *testing.T) {
			fs, h := vfs.NewMem(), longHistory(t, c.large)
			for i, positions := range unaligned {
				path := h.follow(t, fs, "/state", 0, positions...)
				flip(t, fs, path, framesOf(t, fs, path)[c.frames[i]]+int64(i*30))
			}
			if got := h.read(t, fs, "", "/state"); got.Index != 12 || got.Later != nil || len(got.Faults) == 0 {
				t.Errorf("the copy is at %d, later is %v, and the faults are %v", got.Index, got.Later, got.Faults)
			}
		})
	}
}

func TestAnyDamageGivesATrueStateAndAdmitsToTheRest(t *testing.T) {
	h := longHistory(t, false)
	for seed := range uint64(300) {
		fs, random := vfs.NewMem(), rand.New(rand.NewPCG(seed, 0))
		for _, positions := range unaligned {
			path := h.follow(t, fs, "/state", 0, positions...)
			for _, at := range framesOf(t, fs, path) {
				if random.IntN(3) == 0 {
					flip(t, fs, path, at+random.Int64N(100))
				}
			}
		}
		if c, err := Newest(t.Context(), fs, []string{"/state"}, secret); c == nil && err != nil {
			continue
		}
		if c := h.read(t, fs, "", "/state"); (c.Index < 12) != (c.Later != nil) {
			t.Errorf("seed %d: the copy is at %d, and later is %v", seed, c.Index, c.Later)
		}
	}
}

func TestFilesOfTwoHistoriesAreNotMixed(t *testing.T) {
	fs, h := vfs.NewMem(), longHistory(t, false)
	h.follow(t, fs, "/state", 1, 0, 4)
	flip(t, fs, h.follow(t, fs, "/state", 2, 2, 8), 100)
	if c := h.read(t, fs, "", "/state"); c.Index != 4 || c.Later == nil {
		t.Errorf("the copy is at %d, and later is %v", c.Index, c.Later)
	}
}
