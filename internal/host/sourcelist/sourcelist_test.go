//go:build unix

package sourcelist

import (
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/meshvault/meshvault/internal/host/backup"
	"github.com/meshvault/meshvault/internal/host/filter"
)

func TestPathsBecomeSources(t *testing.T) {
	o := Options{Mappings: []string{"/snap/a=b=/srv", "/snap=/"}, MadeUp: []string{"/dumps/"}, Matched: []int{3}}
	got, err := o.Sources([]string{"/link/", "/snap/a=b/db", "/snap/etc", "/snapshots", "/dumps"}, []string{"/found", "/found/sda", "/dev/sdb"})
	want := []backup.Source{
		{Path: "/link", Follow: true, ReadDevice: true},
		{Path: "/snap/a=b/db", As: "/srv/db", MappedFrom: "/snap/a=b", ReadDevice: true},
		{Path: "/snap/etc", As: "/etc", MappedFrom: "/snap", ReadDevice: true},
		{Path: "/snapshots", ReadDevice: true, Found: true},
		{Path: "/dumps", MadeUp: true, ReadDevice: true},
		{Path: "/found", ReadDevice: true, Found: true},
		{Path: "/found/sda", Found: true},
		{Path: "/dev/sdb", ReadDevice: true, Found: true},
	}
	if err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("the sources are %+v: %v", got, err)
	}
}

func TestWhatWouldSaveTheWrongThingIsRefused(t *testing.T) {
	for _, c := range []struct {
		Options
		path, says string
	}{
		{Options{}, "", "is a variable not set?"},
		{Options{}, "/dev/stdin", "saved as a link"},
		{Options{}, "/dev/fd/63", "saved as a link"},
		{Options{MadeUp: []string{"/srv/db"}}, "/srv", "not one of the sources"},
		{Options{Mappings: []string{"/srv=relative"}}, "/srv", "write FROM=TO"},
		{Options{Mappings: []string{"/srv/db=/db"}}, "/srv", "no source is at or under"},
	} {
		if _, err := c.Sources([]string{c.path}, nil); err == nil || !strings.Contains(err.Error(), c.says) {
			t.Errorf("%+v gives %v", c, err)
		}
	}
}

func TestAPatternMayNameAMappedSourceUnlessThatPlaceIsSavedToo(t *testing.T) {
	mapped := backup.Source{Path: "/frozen/copy", As: "/srv"}
	for beside, want := range map[string]bool{"/frozen/other": true, "/frozen": false, "/frozen/copy/db": false} {
		got := OtherNames([]backup.Source{mapped, {Path: beside}})
		if slices.Contains(got, filter.Alias{From: mapped.Path, To: mapped.As}) != want {
			t.Errorf("beside %s the aliases are %v", beside, got)
		}
	}
}

func TestARelativePatternStartsBesideItsFileAndThenInTheWorkingFolder(t *testing.T) {
	work := t.TempDir()
	t.Chdir(work)
	for want, sources := range map[string][]backup.Source{
		"/jobs/cache":   {{Path: work}, {Path: "/jobs"}},
		work + "/cache": {{Path: work}},
		"":              {{Path: "/elsewhere"}},
	} {
		if got, err := Anchor("/jobs/night.toml", "./cache", sources); got != want || (err != nil) != (want == "") {
			t.Errorf("it is %q, want %q: %v", got, want, err)
		}
	}
}
