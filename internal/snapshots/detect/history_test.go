package detect

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/manifest/manifesttest"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/format/record/recordtest"
)

func TestOnlyASuddenRewriteIsFlagged(t *testing.T) {
	for nights, want := range map[string]string{
		"AA111A": "..rrr.", // until the data is back
		"AA123":  "..rrr",  // repeating it doesn't make it usual
		"A11":    ".rr",    // text has turned into noise
		"1222":   ".+rr",   // known only in hindsight
		"1223":   ".+r.",
		"AAs1":   "..sr",
		"AAsA":   "..s.",
		"12345":  ".+...",
		"ABCCD":  ".+...",
		"AAeAm":  ".....",
	} {
		tell(t, map[string]story{nights: {want, func(n int) tree { return documents(nights[n]) }}})
	}
}

func TestAFlaggedHostKeepsItsLastSnapshotBeforeAnotherLoss(t *testing.T) {
	many, docs, empty, ruined := folder(prose, 0, 0, 50), folder(prose, 0, 0, 20), tree{}, folder(noise, 9, 0, 20)
	for name, nights := range map[string][]tree{
		"replaced":      {folder(prose, 1, 0, 20), docs, docs, ruined},
		"shrunken":      {many, docs, docs, ruined},
		"empty-between": {many, docs, docs, empty, ruined},
		"photos":        {many, folder(noise, 0, 0, 20), folder(noise, 0, 0, 20), empty, empty, ruined},
		"in-two-steps":  {many, docs, docs, join(docs, folder(noise, 9, 0, 10)), ruined},
		"regrown":       {many, docs, docs, folder(noise, 9, 0, 30)},
		"emptied":       {many, docs, docs, empty},
	} {
		s := newSite(t)
		for n := range 120 {
			s.backup(nights[min(n, len(nights)-1)])
		}
		if !slices.Equal(s.kept(), []int{0, 2}) {
			t.Errorf("%s: %s keeps %v", name, s.marks, s.kept())
		}
	}
}

func TestEveryFlagKeepsItsLastGoodSnapshot(t *testing.T) {
	s := newSite(t).upgrade()
	var good []int
	for files := 2187; files > 1; files /= 3 {
		for range 5 {
			s.backup(folder(prose, 0, 0, files))
		}
		good = append(good, len(s.ids)-1)
	}
	s.backup(tree{})
	if !slices.Equal(s.kept(), good) {
		t.Errorf("%s keeps %v, want %v", s.marks, s.kept(), good)
	}
}

// Two earlier losses must not leave a slow attack without a place for the snapshot before it.
func TestEverySmallerLossKeepsItsSnapshot(t *testing.T) {
	s := newSite(t).upgrade()
	for _, ruined := range []int{0, 7, 14} {
		for range 10 {
			s.backup(join(folder(prose, 0, 0, 100), folder(noise, 9, 0, ruined)))
		}
	}
	for _, ruined := range []int{29, 44, 59} {
		s.backup(join(folder(prose, 0, 0, 100), folder(noise, 9, 0, ruined)))
	}
	if !slices.Contains(s.kept(), 29) {
		t.Errorf("%s keeps %v, and not the last one before the attack", s.marks, s.kept())
	}
}

func TestFlagsCannotMakeAVerdictOfAnySize(t *testing.T) {
	var keeps []*earlier
	for i := range byte(2 * many) {
		keeps = append(keeps, &earlier{was: record.Kept{ID: record.ID{i}, Flaws: record.Rewritten}})
	}
	for upgraded, want := range map[bool]int{false: maxKeeps, true: many} {
		if got := withKeeps(record.Verdict{}, keeps, upgraded).Keeps; len(got) != want || got[0] != keeps[0].was || got[want-1] != keeps[2*many-1].was {
			t.Errorf("upgraded: %t: the verdict keeps %v", upgraded, got)
		}
	}
}

func TestADiskThatIsBackUndoesNoAttackOnTheRest(t *testing.T) {
	s, disk, docs, ruined := newSite(t), letters("/disk/%d", 0, 200), folder(prose, 0, 0, 10), folder(noise, 9, 0, 10)
	for _, files := range []tree{join(disk, docs), docs, docs, ruined, join(disk, ruined)} {
		s.backup(files)
	}
	s.expect("the rest", ".ssbr", 2)
}

func TestAWeeklyDumpIsUsualOnceTwoChangesAreAccepted(t *testing.T) {
	s := newSite(t)
	for n := range 40 {
		if s.backup(folder(noise, n/7, 0, 20)); n == 15 {
			if err := s.cat.Lives.Forget(s.tx, s.ids[:14]...); err != nil {
				t.Fatal(err)
			}
		}
	}
	s.expect("weekly", "......."+strings.Repeat("r", 9)+strings.Repeat(".", 24))
}

func daysAgo(days int) func(*record.Snapshot) {
	return func(s *record.Snapshot) { s.Time, s.Imported = today.AddDate(0, 0, -days), true }
}

func TestABackupIsComparedWithAllThatItCouldDisplace(t *testing.T) {
	docs, ruined := folder(prose, 0, 0, 20), folder(noise, 9, 0, 20)
	some := func(files int) tree { return folder(prose, 0, 0, files) }
	dump := func(version int) tree { return folder(noise, version, 0, 20) }
	unheardOf := func(s *record.Snapshot) { s.Parents = nil }
	partial := func(s *record.Snapshot) { s.Omitted = 9 }
	type night struct {
		files tree
		edit  func(*record.Snapshot)
	}
	for name, c := range map[string]struct {
		want   string
		kept   []int
		nights []night
	}{
		"ruined-apart":   {"..rr", []int{1}, []night{{docs, nil}, {docs, nil}, {ruined, unheardOf}, {ruined, nil}}},
		"grown-apart":    {".+s", []int{0}, []night{{some(50), nil}, {some(30), unheardOf}, {docs, nil}}},
		"after-partial":  {".+++++s", []int{0}, slices.Concat([]night{{docs, nil}}, slices.Repeat([]night{{some(11), partial}}, 5), []night{{some(6), nil}})},
		"empty-import":   {".s", []int{0}, []night{{docs, daysAgo(3)}, {some(1), daysAgo(2)}}},
		"ruined-import":  {".r", []int{0}, []night{{docs, daysAgo(3)}, {ruined, daysAgo(2)}}},
		"late-import":    {"..rr", []int{1}, []night{{ruined, nil}, {docs, daysAgo(2)}, {ruined, nil}, {ruined, nil}}},
		"late-photos":    {"..rr", []int{1}, []night{{ruined, nil}, {dump(0), daysAgo(2)}, {ruined, nil}, {ruined, nil}}},
		"late-and-full":  {"..ss", []int{1}, []night{{some(3), nil}, {docs, daysAgo(2)}, {some(3), nil}, {some(3), nil}}},
		"late-dumps":     {"..+..", nil, []night{{dump(1), nil}, {dump(0), daysAgo(2)}, {dump(2), nil}, {dump(3), nil}, {dump(4), nil}}},
		"late-and-same":  {"....", nil, []night{{docs, nil}, {docs, daysAgo(2)}, {docs, nil}, {docs, nil}}},
		"one-import":     {"...", nil, []night{{folder(prose, 1, 0, 20), daysAgo(900)}, {docs, nil}, {docs, nil}}},
		"empty-at-first": {"ss.", nil, []night{{tree{}, nil}, {tree{}, nil}, {docs, nil}}},
		"imported-years": {"......r", []int{5}, []night{
			{dump(1), daysAgo(1600)}, {dump(2), daysAgo(1200)}, {dump(3), daysAgo(800)}, {dump(4), daysAgo(400)}, {dump(5), nil}, {dump(5), nil}, {ruined, nil},
		}},
	} {
		s, imported := newSite(t), int64(0)
		for _, n := range c.nights {
			if e, _ := s.cat.Snapshots.Lookup(s.tx, s.backup(n.files, n.edit)); e.Snapshot.Imported {
				imported = e.Snapshot.Time.Unix()
			} else if e.Verdict.Follows != imported {
				t.Errorf("%s: the backup %s follows the import of %d, not %d", name, s.marks, e.Verdict.Follows, imported)
			}
		}
		s.expect(name, c.want, c.kept...)
	}
}

func naming(paths ...string) func(*record.Snapshot) {
	return func(s *record.Snapshot) { s.Paths, s.MadeBy = record.Abridge(paths), record.JobOf(paths) }
}

func TestTwoJobsInOneDatasetAreComparedApart(t *testing.T) {
	s := newSite(t)
	s.backup(documents('A'), naming("/large"))
	s.backup(documents('s'), naming("/small"))
	s.backup(documents('s'), naming("/large"))
	s.expect("jobs", "..s", 0)
}

func TestANewNameUnderAWildcardHidesNoRewrite(t *testing.T) {
	docs, small, ruined := folder(prose, 0, 0, 20), folder(prose, 0, 0, 1), folder(noise, 9, 0, 20)
	named := func(pattern string, kind content, size, from, to int) tree {
		files := tree{}
		for i := from; i < to; i++ {
			files[fmt.Sprintf(pattern, i)] = manifesttest.File(kind(size, i, len(pattern)))
		}
		return files
	}
	texts, locked, photos := named("/d/%d.txt", prose, 600, 0, 20), named("/d/%d.txt.locked", noise, 2000, 0, 20), named("/d/%d.jpg", noise, 600, 0, 20)
	for name, c := range map[string]struct {
		want   string
		good   int
		nights []tree
	}{
		"notes":        {"..rrr.", -1, []tree{docs, docs, folder(noise, 9, 0, 21), folder(noise, 9, 0, 21), folder(noise, 9, 0, 22), folder(prose, 0, 0, 22)}},
		"newcomer":     {"...r", 2, []tree{docs, docs, folder(prose, 0, 0, 21), join(ruined, folder(prose, 0, 20, 21))}},
		"a-small-job":  {"....r", 2, []tree{docs, small, docs, small, folder(noise, 9, 0, 21)}},
		"suffix":       {"..rr", 1, []tree{texts, texts, locked, locked}},
		"other-names":  {"..r", 1, []tree{texts, texts, named("/d/x%d.crypt", noise, 616, 0, 20)}},
		"photos":       {"..r", 1, []tree{photos, photos, named("/d/%d.crypt", noise, 616, 0, 20)}},
		"in-two-steps": {"..+r", 1, []tree{texts, texts, join(named("/d/%d.txt", prose, 600, 10, 20), named("/d/%d.txt.locked", noise, 2000, 0, 10)), locked}},

		"another":        {"...", -1, []tree{docs, docs, folder(noise, 9, 20, 40)}},
		"a-part":         {"...", -1, []tree{docs, docs, folder(prose, 0, 0, 2)}},
		"dated":          {"...", -1, []tree{named("/d/%d.gpg", noise, 600, 0, 20), named("/d/%d.gpg", noise, 600, 20, 40), named("/d/%d.gpg", noise, 600, 40, 60)}},
		"another-type":   {"...", -1, []tree{texts, texts, named("/d/%d.raw", noise, 9000, 0, 20)}},
		"another-folder": {"...", -1, []tree{texts, texts, named("/d/e/%d.raw", noise, 600, 0, 20)}},
		"other-texts":    {"...", -1, []tree{texts, texts, named("/d/%d.html", prose, 600, 0, 20)}},
	} {
		for _, dir := range []string{"/d", "/" + strings.Repeat("x", 220)} { // The longer name makes a list that is abridged.
			s := newSite(t)
			for _, night := range c.nights {
				files := tree{}
				for path, file := range night {
					files[dir+strings.TrimPrefix(path, "/d")] = file
				}
				paths := slices.Sorted(maps.Keys(files))
				files[dir] = manifesttest.Dir().With(func(e *manifest.Entry) { e.Partial = true })
				s.backup(files, naming(paths...))
			}
			if name == "other-names" && len(s.last.Compared) > 0 {
				t.Error("a job's first snapshot names one before it")
			}
			if s.marks != c.want || c.good >= 0 && !slices.Contains(s.kept(), c.good) {
				t.Errorf("%s in %.3s: the nights are taken for %s and keep %v, want %s and %d", name, dir, s.marks, s.kept(), c.want, c.good)
			}
		}
	}
}

func TestForgettingTheGoodSnapshotsAcceptsAChange(t *testing.T) {
	s, changed := newSite(t), folder(prose, 1, 0, 20)
	for _, files := range []tree{folder(prose, 0, 0, 20), folder(prose, 0, 0, 20), changed} {
		s.backup(files)
	}
	forget := func(night int) {
		if err := s.cat.Lives.Forget(s.tx, s.ids[night]); err != nil {
			t.Fatal(err)
		}
		s.backup(changed)
	}
	forget(1)
	s.expect("one is left", "..rr", 0)
	forget(0)
	s.expect("none is left", "..rr.")
}

func TestWhatCannotBeReadIsKeptAndComparedLater(t *testing.T) {
	s, docs, ruined := newSite(t), folder(prose, 0, 0, 20), folder(noise, 9, 0, 20)
	s.backup(docs)
	away := s.backup(docs)
	id := s.commit(ruined)
	verdict, err := prepare(s.cat, s.tx, id).judge(t.Context(), trees{s.chunks, chunk.Map{}})
	if err == nil || !slices.Equal(verdict.Keeps, []record.Kept{{ID: away, Unread: true}}) {
		t.Fatalf("without file data the verdict is %+v, and the error %v", verdict, err)
	}
	s.cat.Listings.Judge(s.tx, record.Judgement{ID: id, Verdict: verdict})
	s.backup(ruined)
	s.expect("the next night", "..r", 1)
}

func TestAPendingVerdictHidesNoLoss(t *testing.T) {
	s, ruined := newSite(t), folder(noise, 9, 0, 20)
	s.backup(folder(prose, 0, 0, 20))
	s.commit(ruined)
	s.backup(ruined)
	s.expect("after a pending one", ".r", 0)
}

func TestAVerdictContinuesWhatOldRecordsSay(t *testing.T) {
	docs, ruined := folder(prose, 0, 0, 20), folder(noise, 9, 0, 20)
	for name, c := range map[string]struct {
		second record.OldSnapshot
		was    tree
		want   string
		kept   []int
	}{
		"rewritten": {record.OldSnapshot{Rewritten: true}, ruined, "r", []int{0}},
		"shrunken":  {record.OldSnapshot{Shrunken: true}, tree{}, "r", []int{0}},
		"half-way":  {record.OldSnapshot{Unproven: true, Turnover: 0b10, Churn: 500}, join(docs, folder(noise, 9, 0, 10)), "r", []int{0, 1}},
		"quiet":     {record.OldSnapshot{Turnover: 0b10000}, folder(noise, 0, 0, 20), "r", []int{1}},
		"dumps":     {record.OldSnapshot{Turnover: 0b11111}, folder(noise, 0, 0, 20), ".", nil},
	} {
		s := newSite(t)
		as := func(old record.OldSnapshot) func(*record.Snapshot) {
			return func(now *record.Snapshot) {
				old.Host, old.Dataset, old.Time, old.Key, old.Root = now.Host, now.Dataset, now.Time, now.Key, now.Root
				old.Paths, old.MadeBy, old.Parents, old.Files, old.Bytes = now.Paths, now.MadeBy, now.Parents, now.Files, now.Bytes
				*now = recordtest.Old(old)
			}
		}
		s.commit(docs, as(record.OldSnapshot{}))
		s.commit(c.was, as(c.second))
		s.backup(ruined)
		s.expect(name, c.want, c.kept...)
	}
}

func TestReadsFollowTheChange(t *testing.T) {
	files := tree{}
	for i := range 5000 {
		files[fmt.Sprintf("/d/%d/%d/file%d", i%20, i%500, i)] = manifesttest.File(prose(600, i))
	}
	s := newSite(t)
	s.backup(files) // Its manifest has over 500 nodes.
	night := func(what string, mostNodes, mostData int) {
		s.backup(files)
		if nodes, data := <-s.nodes.reads, <-s.data.reads; nodes > mostNodes || data > mostData {
			t.Errorf("%s reads %d manifest nodes and %d chunks of data, want at most %d and %d", what, nodes, data, mostNodes, mostData)
		}
	}
	night("an unchanged backup", 0, 0)
	files["/d/1/1/file1"] = manifesttest.File("edited")
	night("one edit", 50, 0)
	for i, path := range slices.Sorted(maps.Keys(files)) {
		files[path] = manifesttest.File(noise(600, i))
	}
	night("an attack", 3000, 8*sampleSize)
	files["/d/1/1/file1"] = manifesttest.File("edited")
	night("one edit on a flagged host", 50, 0)
	s.expect("reads", "...rr", 2)
}

func TestAWildcardIsJudgedByWhatItMatchedLast(t *testing.T) {
	docs := folder(prose, 0, 0, 20)
	for name, c := range map[string]struct {
		want   string
		nights []tree
	}{
		"only a note is left": {"..ss", []tree{docs, docs, folder(prose, 0, 30, 31), folder(prose, 0, 30, 32)}},
		"a tenth is left":     {"..s.", []tree{docs, docs, folder(prose, 0, 0, 2), folder(prose, 0, 0, 21)}},
		"encrypted, renamed":  {"..r", []tree{docs, docs, folder(noise, 9, 20, 40)}},
		"dated dumps":         {"....", []tree{folder(noise, 9, 0, 20), folder(noise, 9, 20, 40), folder(noise, 9, 40, 60), folder(noise, 9, 60, 80)}},
		"dated texts":         {"....", []tree{docs, folder(prose, 0, 20, 40), folder(prose, 0, 40, 60), folder(prose, 0, 60, 80)}},
	} {
		s := newSite(t)
		for _, night := range c.nights {
			s.backup(night, naming(slices.Sorted(maps.Keys(night))...), func(s *record.Snapshot) {
				s.Annotations = map[string]string{record.NotePatterns: "/d/*"}
			})
			if s.last.Flaws != 0 && !slices.Contains(s.kept(), 1) {
				t.Errorf("%s: after %s it keeps %v", name, s.marks, s.kept())
			}
		}
		if s.marks != c.want {
			t.Errorf("%s: the nights are taken for %s, want %s", name, s.marks, c.want)
		}
	}
}
