package statefile

import (
	"bytes"
	"fmt"
	"io"
	"iter"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

var secret = [32]byte{1}

func atOnce(_ bool, work func() error) error { return work() }

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// history is a file, and the state at each of its stamps.
type history struct {
	*Writer
	random *rand.Rand
	states []map[string]string
}

func (h *history) row() Row {
	value := make([]byte, h.random.IntN(3)*h.random.IntN(4000))
	for i := range value {
		value[i] = byte(h.random.Uint32())
	}
	return Row{Key: fmt.Appendf(nil, "%c-secret-%d", 'a'+h.random.IntN(3), h.random.IntN(500)), Value: value}
}

func begin(t *testing.T, fs vfs.FS, dir string, seed uint64, rows int) *history {
	h, state := &history{random: rand.New(rand.NewPCG(seed, 0))}, map[string]string{}
	for range rows {
		r := h.row()
		state[string(r.Key)] = string(r.Value)
	}
	var parts []iter.Seq2[[]byte, []byte]
	for keys, count, i := slices.Sorted(maps.Keys(state)), 1+rows/100*4, 0; i < count; i++ {
		parts = append(parts, func(yield func(_, _ []byte) bool) {
			for _, key := range keys[len(keys)*i/count : len(keys)*(i+1)/count] {
				yield([]byte(key), []byte(state[key]))
			}
		})
	}
	var err error
	h.Writer, err = Create(fs, dir, secret, atOnce, nil, parts...)
	must(t, err)
	h.states = append(h.states, state)
	return h
}

func (h *history) change(t *testing.T, rows int) {
	state := maps.Clone(h.states[len(h.states)-1])
	var changes []Row
	for range rows {
		r := h.row()
		state[string(r.Key)] = string(r.Value)
		if r.Deleted = h.random.IntN(3) == 0; r.Deleted {
			delete(state, string(r.Key))
		}
		changes = append(changes, r)
	}
	must(t, h.Append(changes, Stamp{Site: "a", Index: uint64(len(h.states))}))
	h.states = append(h.states, state)
}

// read returns the newest copy, once it has compared that with the state of its stamp.
func (h *history) read(t *testing.T, fs vfs.FS, prefix string, dirs ...string) *Copy {
	t.Helper()
	c, err := Newest(t.Context(), fs, dirs, secret)
	must(t, err)
	want := maps.Clone(h.states[c.Index])
	maps.DeleteFunc(want, func(key, _ string) bool { return !strings.HasPrefix(key, prefix) })
	got, last := map[string]string{}, ""
	must(t, c.Rows(t.Context(), prefix, func(key, value []byte) error {
		if string(key) <= last {
			t.Fatalf("%s comes after %s", key, last)
		}
		got[string(key)], last = string(value), string(key)
		return nil
	}))
	if !maps.Equal(got, want) {
		t.Fatalf("the %d rows at stamp %d are not the %d that were written", len(got), c.Index, len(want))
	}
	return c
}

func contents(t *testing.T, fs vfs.FS, path string) []byte {
	f, err := fs.Open(path)
	must(t, err)
	defer f.Close()
	data, err := io.ReadAll(f)
	must(t, err)
	return data
}

func flip(t *testing.T, fs vfs.FS, path string, at int64) {
	was := contents(t, fs, path)[at]
	f, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	must(t, err)
	_, err = f.WriteAt([]byte{^was}, at)
	must(t, err)
	must(t, f.Close())
}

func TestEveryAppendSurvivesAPowerCut(t *testing.T) {
	for seed, rows := range []int{0, 5, 2000} {
		fs := vfs.NewCrashableMem()
		h := begin(t, fs, "/state", uint64(seed), rows)
		for _, changes := range []int{0, 1, 1500, 30, 0, 30} {
			h.change(t, changes)
			for _, prefix := range []string{"", "b"} {
				if c := h.read(t, fs.CrashClone(vfs.CrashCloneCfg{}), prefix, "/state"); int(c.Index) != len(h.states)-1 || c.Later != nil {
					t.Fatalf("after append %d, the copy is at %d, and later is %v", len(h.states)-1, c.Index, c.Later)
				}
			}
		}
		if bytes.Contains(contents(t, fs, h.Path()), []byte("-secret-")) {
			t.Error("the file shows its keys")
		}
	}
}

func TestDamageGivesAnEarlierStateAndSaysSo(t *testing.T) {
	fs := vfs.NewMem()
	h := begin(t, fs, "/1", 1, 10)
	var ends []int64
	for range 4 {
		h.change(t, 5)
		ends = append(ends, h.end)
	}
	for _, within := range []int64{0, int64(headerSize) - 1, int64(headerSize) + 5} {
		flip(t, fs, h.Path(), ends[1]+within)
		if c := h.read(t, fs, "", "/1"); c.Index != 2 || c.Later == nil || c.Later.Index != 4 {
			t.Fatalf("with the third append damaged, the copy is at %d, and later is %v", c.Index, c.Later)
		}
		flip(t, fs, h.Path(), ends[1]+within)
	}

	flip(t, fs, h.Path(), 100)
	if c, err := Newest(t.Context(), fs, []string{"/1"}, secret); c != nil || err == nil {
		t.Fatalf("a damaged base gave %v, %v", c, err)
	}
	twin := begin(t, fs, "/2", 1, 10)
	for range 4 {
		twin.change(t, 5)
	}
	flip(t, fs, h.Path(), 100)
	flip(t, fs, h.Path(), ends[0]+100)
	if c := h.read(t, fs, "", "/1", "/2"); c.Index != 4 || c.Later != nil {
		t.Fatalf("beside a whole file, the copy is at %d, and later is %v", c.Index, c.Later)
	}
}

func TestOtherMeshesAndSitesAreRefused(t *testing.T) {
	fs := vfs.NewMem()
	begin(t, fs, "/1", 1, 10).change(t, 1)
	if c, err := Newest(t.Context(), fs, []string{"/1"}, [32]byte{2}); c != nil || err == nil {
		t.Errorf("another secret gave %v, %v", c, err)
	}
	must(t, begin(t, fs, "/2", 1, 10).Append(nil, Stamp{Site: "b"}))
	if c, err := Newest(t.Context(), fs, []string{"/1", "/2"}, secret); c != nil || err == nil {
		t.Errorf("the disks of two sites gave %v, %v", c, err)
	}
}

func TestAppendFailsOnceTheFileIsGone(t *testing.T) {
	fs := vfs.NewMem()
	h := begin(t, fs, "/1", 1, 10)
	h.change(t, 1)
	must(t, fs.Remove(h.Path()))
	if h.Append(nil, Stamp{}) == nil {
		t.Error("changes were confirmed without their base")
	}
}

func TestABaseFrameHasTheBytesOfAFrame(t *testing.T) {
	h, quick := &history{random: rand.New(rand.NewPCG(1, 2))}, new(baseFrame)
	for i, rows := range []int{0, 1, 300, 0, 24} {
		want := frame{Base: true, From: []*Position{nil, {Term: 1, Index: 2}}[i%2], EndsBase: i > 2}
		for range rows {
			want.Rows = append(want.Rows, h.row())
			quick.add(want.Rows[len(want.Rows)-1])
		}
		if quick.From, quick.EndsBase = want.From, want.EndsBase; !bytes.Equal(quick.compress(), want.compress()) {
			t.Errorf("a frame of %d rows has other bytes", rows)
		}
	}
}
