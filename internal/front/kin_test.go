package front_test

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/manifest/manifesttest"
	"github.com/meshvault/meshvault/internal/format/record"
)

func TestANewNameUnderAWildcardHidesNoRewrite(t *testing.T) {
	_, h := start(t)
	docs, ruined := folder(prose, 0, 0, 20), folder(noise, 9, 0, 20)
	for name, c := range map[string]struct {
		want   string
		nights []tree
	}{
		"notes":    {"..rrr.", []tree{docs, docs, folder(noise, 9, 0, 21), folder(noise, 9, 0, 21), folder(noise, 9, 0, 22), folder(prose, 0, 0, 22)}},
		"newcomer": {"...r", []tree{docs, docs, folder(prose, 0, 0, 21), join(ruined, folder(prose, 0, 20, 21))}},
		"another":  {"...", []tree{docs, docs, folder(noise, 9, 20, 40)}},
		"a-part":   {"...", []tree{docs, docs, folder(prose, 0, 0, 2)}},
	} {
		for _, padding := range []int{0, 220} { // The longer names make a list that is abridged.
			got := ""
			for _, night := range c.nights {
				files := tree{}
				for path, file := range night {
					files[path+strings.Repeat("x", padding)] = file
				}
				paths := slices.Sorted(maps.Keys(files))
				files["/d"] = manifesttest.Dir().With(func(e *manifest.Entry) { e.Partial = true })
				made, _ := h.saveWith(fmt.Sprint(name, padding), "/d", files, func(req *api.CommitRequest) {
					req.Paths, req.Job = record.Abridge(paths), record.JobOf(paths)
				})
				got += mark(&made.Snapshot)
			}
			if got != c.want {
				t.Errorf("%s, padded by %d: the nights are taken for %s, want %s", name, padding, got, c.want)
			}
		}
	}
}

func TestASmallJobHidesNoRewriteOfALargeOne(t *testing.T) {
	_, h := start(t)
	docs, small, got := folder(prose, 0, 0, 20), folder(prose, 0, 0, 1), ""
	for _, files := range []tree{docs, small, docs, small, folder(noise, 9, 0, 21)} {
		paths := slices.Sorted(maps.Keys(files))
		made, _ := h.saveWith("d", "/d", files, func(req *api.CommitRequest) { req.Paths, req.Job = record.Abridge(paths), record.JobOf(paths) })
		got += mark(&made.Snapshot)
	}
	if got != "....r" {
		t.Errorf("the backups are taken for %s", got)
	}
}

func TestRenamedSourcesHideNoRewrite(t *testing.T) {
	_, h := start(t)
	named := func(pattern string, kind content, size, from, to int) tree {
		files := tree{}
		for i := from; i < to; i++ {
			files[fmt.Sprintf(pattern, i)] = manifesttest.File(kind(size, i, len(pattern)))
		}
		return files
	}
	docs, locked := named("/d/%d.txt", prose, 600, 0, 20), named("/d/%d.txt.locked", noise, 2000, 0, 20)
	for name, c := range map[string]struct {
		want   string
		nights []tree
	}{
		"suffix":       {"..rr", []tree{docs, docs, locked, locked}},
		"other-names":  {"..r", []tree{docs, docs, named("/d/x%d.crypt", noise, 616, 0, 20)}},
		"photos":       {"..r", []tree{named("/d/%d.jpg", noise, 600, 0, 20), named("/d/%d.jpg", noise, 600, 0, 20), named("/d/%d.crypt", noise, 616, 0, 20)}},
		"in-two-steps": {"...r", []tree{docs, docs, join(named("/d/%d.txt", prose, 600, 10, 20), named("/d/%d.txt.locked", noise, 2000, 0, 10)), locked}},

		"dated":          {"...", []tree{named("/d/%d.gpg", noise, 600, 0, 20), named("/d/%d.gpg", noise, 600, 20, 40), named("/d/%d.gpg", noise, 600, 40, 60)}},
		"another-type":   {"...", []tree{docs, docs, named("/d/%d.raw", noise, 9000, 0, 20)}},
		"another-folder": {"...", []tree{docs, docs, named("/d/e/%d.raw", noise, 600, 0, 20)}},
		"other-texts":    {"...", []tree{docs, docs, named("/d/%d.html", prose, 600, 0, 20)}},
	} {
		got := ""
		for _, files := range c.nights {
			paths := slices.Sorted(maps.Keys(files))
			made, _ := h.saveWith(name, "/d", files, func(req *api.CommitRequest) { req.Paths, req.Job = record.Abridge(paths), record.JobOf(paths) })
			got += mark(&made.Snapshot)
		}
		if got != c.want {
			t.Errorf("%s: the nights are taken for %s, want %s", name, got, c.want)
		}
	}
}
