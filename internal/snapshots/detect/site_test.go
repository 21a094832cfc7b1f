package detect

import (
	"context"
	"crypto/ed25519"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/pin"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/members"
)

// site is a catalog and its chunks in memory, with one dataset.
type site struct {
	t      *testing.T
	cat    *catalog.Catalog
	tx     *kv.Memory
	chunks chunk.Map
	ids    []record.ID
	last   record.Verdict
	// marks has a letter for each snapshot: r for rewritten, s for shrunken, b for
	// both, + for one without a flaw that keeps another, and a dot for the rest.
	marks string
	// nodes and data count what the last verdict has read.
	nodes, data counted
}

type counted struct {
	chunk.Source
	reads chan int
}

func count(src chunk.Source) counted {
	c := counted{src, make(chan int, 1)}
	c.reads <- 0
	return c
}

func (c counted) Get(ctx context.Context, names []chunk.Name) ([][]byte, error) {
	c.reads <- <-c.reads + len(names)
	return c.Source.Get(ctx, names)
}

// story is a job's nights, and the marks that they should get.
type story struct {
	want  string
	night func(n int) tree
}

var today = time.Date(2027, 1, 1, 1, 0, 0, 0, time.UTC)

func newSite(t *testing.T) *site {
	s := &site{t: t, cat: catalog.New(members.Mesh{Site: "a"}, ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), pin.Holds), tx: kv.NewMemory(), chunks: chunk.Map{}}
	s.cat.Log.Open(s.tx, [16]byte{1})
	return s
}

// commit saves a tree, after edits have changed its record.
func (s *site) commit(files tree, edits ...func(*record.Snapshot)) record.ID {
	paths := [][]byte{[]byte("/d")}
	snapshot := record.Snapshot{
		Host: "web", Dataset: "d", Time: today, Key: record.NewKey(), Paths: paths, MadeBy: record.JobOf(paths),
		Root: files.Build(s.chunks),
	}
	for path, item := range files {
		if !strings.HasPrefix(path, "/"+manifest.DisplacedName) {
			snapshot.Files, snapshot.Bytes = snapshot.Files+1, snapshot.Bytes+uint64(len(item.Text()))
		}
	}
	for _, head := range s.cat.Snapshots.Heads(s.tx, "web", "d") {
		snapshot.Parents = append(snapshot.Parents, head.ID)
	}
	for _, edit := range edits {
		if edit != nil {
			edit(&snapshot)
		}
	}
	id, err := s.cat.Listings.Commit(s.tx, snapshot)
	if err != nil {
		s.t.Fatal(err)
	}
	s.ids = append(s.ids, id)
	return id
}

// backup commits a tree and judges it.
func (s *site) backup(files tree, edits ...func(*record.Snapshot)) record.ID {
	id := s.commit(files, edits...)
	s.nodes, s.data = count(s.chunks), count(s.chunks)
	verdict, err := prepare(s.cat, s.tx, id).judge(s.t.Context(), trees{s.nodes, s.data})
	if err != nil {
		s.t.Fatal(err)
	}
	s.cat.Listings.Judge(s.tx, record.Judgement{ID: id, Verdict: verdict})
	mark := ".srb"[verdict.Flaws]
	if mark == '.' && len(verdict.Keeps) > 0 {
		mark = '+'
	}
	s.last, s.marks = verdict, s.marks+string(mark)
	return id
}

// kept returns the numbers of the snapshots that the last verdict keeps.
func (s *site) kept() (numbers []int) {
	for _, k := range s.last.Keeps {
		numbers = append(numbers, slices.Index(s.ids, k.ID))
	}
	slices.Sort(numbers)
	return numbers
}

// tell checks each story's marks. A flagged snapshot must keep the last with a dot before it.
func tell(t *testing.T, stories map[string]story) {
	t.Helper()
	for name, c := range stories {
		s := newSite(t)
		for n := range len(c.want) {
			s.backup(c.night(n))
			if good := strings.LastIndex(s.marks, "."); s.last.Flaws != 0 && !slices.Contains(s.kept(), good) {
				t.Errorf("%s: after %s the snapshots %v are kept, and not the last good one", name, s.marks, s.kept())
			}
		}
		if s.marks != c.want {
			t.Errorf("%s: the nights are taken for %s, want %s", name, s.marks, c.want)
		}
	}
}

func (s *site) expect(name, marks string, kept ...int) {
	s.t.Helper()
	if s.marks != marks || !slices.Equal(s.kept(), kept) {
		s.t.Errorf("%s: the nights are taken for %s and keep %v, want %s and %v", name, s.marks, s.kept(), marks, kept)
	}
}
