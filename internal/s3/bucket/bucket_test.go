package bucket

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/meshvault/meshvault/internal/s3/s3err"
)

// sliceState has versions only. It counts the records that it yields, and fails at the one numbered failAt.
type sliceState struct {
	State
	stamp        Stamp
	versions     []Version
	read, failAt int
}

var errUnreadable = errors.New("unreadable")

func (s *sliceState) Info() Info   { return Info{Settings: Settings{Versioning: Enabled, Locking: true}} }
func (s *sliceState) Stamp() Stamp { return s.stamp }

func compare(a, b Version) int { return cmp.Or(cmp.Compare(a.Key, b.Key), cmp.Compare(a.ID, b.ID)) }

func (s *sliceState) Versions(key, id string) iter.Seq2[Version, error] {
	return func(yield func(Version, error) bool) {
		start, _ := slices.BinarySearchFunc(s.versions, Version{Key: key, ID: id}, compare)
		for _, v := range s.versions[start:] {
			if s.read++; s.read == s.failAt {
				yield(Version{}, errUnreadable)
				return
			}
			if !yield(v, nil) {
				return
			}
		}
	}
}

// scan is the plain definition of a listing.
func scan(versions []Version, q Query, all bool) (lines []string) {
	for i, v := range versions {
		latest := i == 0 || versions[i-1].Key != v.Key
		rest, ok := strings.CutPrefix(v.Key, q.Prefix)
		name, line := v.Key, fmt.Sprint(v.Key, " ", v.ID, latest)
		if at := strings.Index(rest, q.Delimiter); q.Delimiter != "" && at >= 0 {
			name = q.Prefix + rest[:at] + q.Delimiter
			line = name
		}
		if ok && name > q.After.Key && (all || latest && !v.DeleteMarker) {
			lines = append(lines, line)
		}
	}
	return slices.Compact(lines)
}

func TestPagesAddUpToAScan(t *testing.T) {
	word := func(least, most int) *rapid.Generator[string] {
		return rapid.StringOfN(rapid.SampledFrom([]rune("a/\U0010ffff")), least, most, -1)
	}
	rapid.Check(t, func(t *rapid.T) {
		s := &sliceState{failAt: rapid.OneOf(rapid.Just(0), rapid.IntRange(1, 60)).Draw(t, "failAt")}
		for i, key := range rapid.SliceOfN(word(1, 3), 20, 50).Draw(t, "keys") {
			s.versions = append(s.versions, Version{Key: key, ID: fmt.Sprintf("%016x", i), DeleteMarker: rapid.Bool().Draw(t, "marker")})
		}
		slices.SortFunc(s.versions, compare)
		q := Query{word(0, 1).Draw(t, "prefix"), word(0, 2).Draw(t, "delimiter"), Position{Key: word(0, 2).Draw(t, "after")}, rapid.IntRange(1, 4).Draw(t, "limit"), nil}
		all, list := rapid.Bool().Draw(t, "all"), ListObjects
		if all {
			list = ListVersions
		}
		want := scan(s.versions, q, all)
		var got []string
		for more := true; more; {
			page, err := list(s, q)
			if failed := s.failAt > 0 && s.read >= s.failAt; failed != (err != nil) {
				t.Fatalf("after %d records: %v", s.read, err)
			} else if failed {
				return
			}
			lines := page.Prefixes
			for _, v := range page.Items {
				lines = append(lines, fmt.Sprint(v.Key, " ", v.ID, v.Latest))
			}
			if len(lines) > q.Limit || page.Truncated && len(lines) < q.Limit || len(got) > len(want) {
				t.Fatalf("page %q after %q", lines, got)
			}
			slices.Sort(lines)
			got, more, q.After = append(got, lines...), page.Truncated, page.Next
		}
		if !slices.Equal(got, want) {
			t.Fatalf("got %q, want %q", got, want)
		}
	})
}

func TestListingSeeksPastFoldersAndOldVersions(t *testing.T) {
	s := &sliceState{}
	for i := range 5000 {
		s.versions = append(s.versions, Version{Key: fmt.Sprint("folder/", i)}, Version{Key: "index", ID: fmt.Sprint(i)})
	}
	slices.SortFunc(s.versions, compare)
	page, err := ListObjects(s, Query{Delimiter: "/", Limit: 10})
	if err != nil || len(page.Items) != 1 || len(page.Prefixes) != 1 || s.read > 3 {
		t.Errorf("got %v, %v after %d records", page, err, s.read)
	}
	if page, _ = ListVersions(s, Query{Limit: 1 << 30}); len(page.Items) != MaxPage {
		t.Errorf("a page has %d items", len(page.Items))
	}
}

func TestSlowClockCannotHideAWrite(t *testing.T) {
	s := &sliceState{}
	for _, year := range []int{2030, 2030, 2020, 1960} {
		s.stamp = Stamp{Time: time.Date(year, 1, 1, 0, 0, 0, 0, time.UTC), Write: fmt.Sprint(len(s.versions))}
		edit, err := Decide(s, Put{Key: "k"})
		if err != nil || CheckVersionID(edit.Add.ID) != nil {
			t.Fatal(edit.Add, err)
		}
		if s.versions = slices.Insert(s.versions, 0, *edit.Add); !slices.IsSortedFunc(s.versions, compare) {
			t.Fatalf("the write of %d is not first: %v", year, s.versions)
		}
	}
}

func TestFastClockCannotEndALock(t *testing.T) {
	end := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	s := &sliceState{versions: []Version{{Key: "k", ID: "1", Lock: Lock{Retention: Retention{Mode: Compliance, Until: end}}}}}
	for stamp, want := range map[Stamp]error{{Time: end.AddDate(1, 0, 0), LockLeft: 1}: s3err.AccessDenied, {Time: end.Add(-1)}: s3err.AccessDenied, {Time: end}: nil} {
		s.stamp = stamp
		if _, err := Decide(s, Delete{Key: "k", VersionID: "1"}); !errors.Is(err, want) {
			t.Errorf("at %v: got %v, want %v", stamp, err, want)
		}
	}
}

func TestUnreadableIsNotAbsent(t *testing.T) {
	for _, change := range []Change{Put{Key: "k", Condition: WriteCondition{IfNoneMatch: "*"}}, Delete{Key: "k", VersionID: "1"}, SetLegalHold{Key: "k"}, RemoveBucket{}} {
		if _, err := Decide(&sliceState{versions: []Version{{Key: "k", ID: "1"}}, failAt: 1}, change); !errors.Is(err, errUnreadable) {
			t.Errorf("%T: got %v", change, err)
		}
	}
}

func TestLayoutStaysSmall(t *testing.T) {
	parts := slices.Repeat([]Part{{Size: 10}}, MaxParts)
	if offset, size, err := (Object{Layout: layoutOf(parts)}).PartRange(MaxParts); offset != 99_990 || size != 10 || err != nil {
		t.Errorf("got %d, %d, %v", offset, size, err)
	}
	for i := range parts {
		parts[i].Size += int64(i)
	}
	if _, _, err := (Object{Layout: layoutOf(parts)}).PartRange(1); !errors.Is(err, s3err.NotImplemented) {
		t.Errorf("with parts of all sizes: got %v", err)
	}
}
