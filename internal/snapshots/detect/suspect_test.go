package detect

import (
	"testing"

	"github.com/meshvault/meshvault/internal/format/record"
)

func TestOnlyALossThatMayBeAnAttackIsSuspect(t *testing.T) {
	docs := folder(prose, 0, 0, 100)
	ruined := func(files int) tree { return join(docs, folder(noise, 9, 0, files)) }
	dump := func(n int) tree { return folder(noise, n, 0, 20) }
	for name, c := range map[string]struct {
		nights []tree
		// partial is the first night that can't read everything, or zero.
		partial int
		want    string
	}{
		"a tenth is encrypted":          {nights: []tree{docs, docs, ruined(10), ruined(10), ruined(10), ruined(10), ruined(10)}, want: "..!!!!!"},
		"most is encrypted":             {nights: []tree{docs, docs, ruined(60), docs}, want: "..!."},
		"on the second night":           {nights: []tree{docs, ruined(30)}, want: ".!"},
		"a tenth is deleted":            {nights: []tree{docs, docs, folder(prose, 0, 0, 90)}, want: "..."},
		"nightly dumps":                 {nights: []tree{dump(1), dump(2), dump(3)}, want: "..."},
		"partial":                       {nights: []tree{docs, docs, docs, docs, docs, docs, docs}, partial: 1, want: "......."},
		"partial, and a third attacked": {nights: []tree{docs, docs, ruined(30)}, partial: 2, want: "..!"},
	} {
		s, got := newSite(t).upgrade(), ""
		for n, files := range c.nights {
			s.backup(files, func(snapshot *record.Snapshot) {
				if c.partial > 0 && n >= c.partial {
					snapshot.Omitted = 1
				}
			})
			got += map[bool]string{false: ".", true: "!"}[s.last.Suspect()]
		}
		if got != c.want {
			t.Errorf("%s: the nights are %s, want %s", name, got, c.want)
		}
	}
}

func TestALossFromBeforeFormatSixBecomesSuspect(t *testing.T) {
	s, docs := newSite(t), folder(prose, 0, 0, 100)
	for n := range 8 {
		if s.backup(join(docs, folder(noise, 9, 0, 30*min(1, n/2)))); s.last.Suspect() {
			t.Fatal("a verdict has a key that older sites don't know")
		}
	}
	if s.upgrade().backup(join(docs, folder(noise, 9, 0, 30))); !s.last.Suspect() {
		t.Errorf("after the upgrade the verdict is %+v", s.last)
	}
}

func TestACloneIsComparedWithItsOwnPast(t *testing.T) {
	s := newSite(t).upgrade()
	var parents []*record.Snapshot
	night := func(machine uint32, files tree) {
		s.backup(files, func(snapshot *record.Snapshot) {
			snapshot.Follow(record.NewMachine(machine, 1), parents)
			parents = []*record.Snapshot{snapshot}
		})
	}
	small, large := folder(prose, 0, 0, 20), folder(prose, 0, 0, 100)
	for range 3 {
		night(1, small)
		night(2, large)
	}
	s.expect("clones", "......")
}
