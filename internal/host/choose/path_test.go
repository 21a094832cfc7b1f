package choose

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	mt "github.com/meshvault/meshvault/internal/format/manifest/manifesttest"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/host/latest"
)

// saved returns a snapshot of one source that was made on a day.
func saved(dataset string, day int, source string, tree mt.Tree) *Chosen {
	store := chunk.Map{}
	s := record.Snapshot{
		Dataset: dataset, Order: uint64(day), Time: time.Date(2027, 1, day, 0, 0, 0, 0, time.UTC),
		Paths: [][]byte{[]byte(source)}, Root: tree.Build(store),
	}
	none := func(context.Context, string, manifest.Depth) chunk.Map { return nil }
	return &Chosen{SnapshotInfo: api.SnapshotInfo{ID: s.ID(), Snapshot: s}, Folder: "/", Src: store, nodesTo: none}
}

// among returns a chooser for jobs that are given newest first. It gets end once they have run out.
func among(said *strings.Builder, end error, jobs ...*Chosen) (*Chooser, finder) {
	c := &Chooser{Notify: func(format string, args ...any) { fmt.Fprintf(said, format+"\n", args...) }}
	return c, func(_ context.Context, _ string, narrow func(*api.LatestRequest), _ func(string, ...any)) (*Chosen, error) {
		var req api.LatestRequest
		narrow(&req)
		for _, job := range jobs {
			if !slices.Contains(req.ExceptJobs, api.DatasetJob{Dataset: job.Snapshot.Dataset, Job: job.Snapshot.Job()}) {
				return job, nil
			}
		}
		return nil, end
	}
}

func TestLatestMeansTheNewestJobThatHasTheMostOfThePath(t *testing.T) {
	partial := mt.Dir().With(func(e *manifest.Entry) { e.Partial = true })
	db := func(dataset string, day int) *Chosen {
		return saved(dataset, day, "/srv/db", mt.Tree{"/srv": partial, "/srv/db": mt.Dir(), "/srv/db/a": mt.File("a"), "/srv/db/b": mt.File("b")})
	}
	srv := func(dataset string, day int, at mt.Item, files ...string) *Chosen {
		tree := mt.Tree{"/srv": mt.Dir(), "/srv/db": at}
		for _, name := range files {
			tree["/srv/db/"+name] = mt.File(name)
		}
		return saved(dataset, day, "/srv", tree)
	}
	etc, down := saved("etc", 3, "/etc", mt.Tree{"/etc/hosts": mt.File("h")}), errors.New("the site is down")
	for name, c := range map[string]struct {
		jobs []*Chosen
		end  error
		// dataset is empty if the choice is refused. says is in the warnings or the error, and is empty if there are none.
		dataset, says string
	}{
		"both have it":               {[]*Chosen{srv("all", 2, mt.Dir(), "a", "b"), db("db", 1)}, latest.ErrNone, "all", ""},
		"a file was deleted":         {[]*Chosen{srv("all", 2, mt.Dir(), "a"), db("db", 1)}, latest.ErrNone, "all", ""},
		"a file was left out":        {[]*Chosen{srv("all", 2, partial, "a"), db("db", 1)}, latest.ErrNone, "db", "has only a part of /srv/db"},
		"the fuller job has stopped": {[]*Chosen{srv("all", 20, partial, "a"), db("db", 1)}, latest.ErrNone, "all", "may have left out /srv/db/b"},
		"a mount was not crossed":    {[]*Chosen{srv("all", 2, partial), db("db", 1)}, latest.ErrNone, "db", "has nothing of /srv/db"},
		"the newer has a symlink":    {[]*Chosen{srv("all", 2, mt.Symlink("/mnt")), db("db", 1)}, latest.ErrNone, "db", "only the symlink"},
		"they share a dataset":       {[]*Chosen{srv("one", 2, partial), db("one", 1)}, latest.ErrNone, "", "name one by its ID"},
		"the newest is unrelated":    {[]*Chosen{etc, db("db", 1)}, latest.ErrNone, "db", ""},
		"none has it":                {[]*Chosen{etc}, latest.ErrNone, "", "has no /srv/db; it holds /etc"},
		"a failure after a find":     {[]*Chosen{db("db", 1)}, down, "db", "another job may have more of /srv/db"},
		"a failure before one":       {[]*Chosen{etc}, down, "", "the site is down"},
	} {
		var said strings.Builder
		chooser, find := among(&said, c.end, c.jobs...)
		dataset := ""
		if s, _, err := chooser.chooseWith(t.Context(), find, "latest", "/srv/db", manifest.DepthEntry); err == nil {
			dataset = s.Snapshot.Dataset
		} else {
			said.WriteString(err.Error())
		}
		if dataset != c.dataset || !strings.Contains(said.String(), c.says) || c.says == "" && said.Len() > 0 {
			t.Errorf("%s: it chose %q, and said %q", name, dataset, said.String())
		}
	}
}

func TestWhatWasLeftOutIsToldFromWhatWasDeleted(t *testing.T) {
	folder := func(partial bool, changed int64) mt.Item {
		return mt.Dir().With(func(e *manifest.Entry) { e.Partial, e.ModTime.Sec = partial, changed })
	}
	for name, c := range map[string]struct {
		was, now mt.Item
		gap      string
		sure     bool
	}{
		"both are whole":                  {folder(false, 1), folder(false, 2), "", false},
		"only the older is whole":         {folder(false, 1), folder(true, 2), "/srv/b", true},
		"neither is, and it is unchanged": {folder(true, 1), folder(true, 1), "/srv/b", true},
		"neither is, and it has changed":  {folder(true, 1), folder(true, 2), "/srv/b", false},
	} {
		older := saved("d", 1, "/srv", mt.Tree{"/srv": c.was, "/srv/a": mt.File("a"), "/srv/b": mt.File("b")})
		newer := saved("d", 2, "/srv", mt.Tree{"/srv": c.now, "/srv/a": mt.File("a")})
		if gap, sure, err := LeftOut(t.Context(), older, newer, "/srv"); gap != c.gap || sure != c.sure || err != nil {
			t.Errorf("%s: %q, %v, %v", name, gap, sure, err)
		}
	}
}
