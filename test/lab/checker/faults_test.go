package checker

import (
	"slices"
	"testing"
	"time"
)

func TestAFaultExcusesOnlyWhatItExplains(t *testing.T) {
	fault := func(site string, effect Effect) Event {
		return Event{Kind: Fault, Site: site, Target: site + "-1", Effect: effect}
	}
	amid := func(f Event, events ...Event) func(*story) {
		return func(s *story) {
			s.during("fault", f, func() {
				for _, e := range events {
					s.add("", e)
				}
			})
		}
	}
	after := func(f Event, events ...Event) func(*story) {
		return func(s *story) {
			f.Since = s.now
			s.add("", f)
			for _, e := range events {
				s.add("", e)
			}
		}
	}
	var (
		lostBackup = Event{Kind: Backup, Host: "h", Dataset: "d", Exit: ExitUnreachable}
		noLatest   = Event{Kind: Latest, Site: "a", Host: "h", Dataset: "d", Exit: 1}
		badAudit   = Event{Kind: Audit, Site: "a", Exit: 1}
		forget     = Event{Kind: Forget, Site: "a", ID: "left"}
	)
	for name, c := range map[string]struct {
		broken Promise // or none
		tell   func(*story)
	}{
		"a listing is short while disks are away": {Saved, amid(fault("b", DisksAway), Event{Kind: List, Site: "b", Listed: []string{"first"}})},
		"an audit fails during a rebuild":         {"", amid(fault("a", SiteWiped), badAudit)},
		"an audit fails after a rebuild":          {Saved, after(fault("a", SiteWiped), badAudit)},
		"gc fails while a node is down":           {Available, amid(fault("a", NodeDown), Event{Kind: GC, Site: "a", Exit: 1})},
		"check hangs while a node is down":        {Available, amid(fault("a", NodeDown), Event{Kind: Check, Site: "a", Exit: ExitUnknown})},
		"a restore is broken off meanwhile":       {Kept, amid(fault("b", NodeDown), Event{Kind: Restore, Site: "b", ID: "base", Exit: 1, Files: 3})},
		"an undelete fails after a fault":         {Kept, after(fault("a", SiteDown), forget, Event{Kind: Undelete, Site: "a", ID: "left", Exit: 1})},
		"a host stays with a full site":           {Available, amid(fault("a", SiteFull), lostBackup)},
		"a host stays with a stalled site":        {"", amid(fault("a", Stalled), lostBackup)},
		"three nodes down leave a restore undone": {"", amid(fault("b", NodesDown), Event{Kind: Restore, Site: "b", ID: "base", Exit: ExitUnreachable, Files: 3})},
		"check takes three nodes down for damage": {Whole, amid(fault("a", NodesDown), Event{Kind: Check, Site: "a", Exit: 1, Reported: true})},
		"a site with a majority takes no backup":  {Available, amid(fault("a", NodesDown), Event{Kind: Backup, Site: "a", Host: "h", Dataset: "d", Exit: ExitUnreachable})},
		"a node keeps an old copy of the state":   {Expires, after(fault("a", SiteDown), Event{Kind: Usage, Site: "a", Files: 2})},
		"a host stays with a site that dies": {Available, func(s *story) {
			amid(fault("a", SiteDown), lostBackup)(s)
			s.at("fault").Struck = s.Events[len(s.Events)-1].Start + 1
		}},
		"latest fails after an ancestor was forgotten": {Available, func(s *story) { s.add("", noLatest) }},
		"latest fails while a forget is on its way": {"", func(s *story) {
			s.add("", Event{Kind: Forget, Site: "b", ID: "left"})
			s.add("", noLatest)
		}},
		"collection waits under a wrong clock": {Expires, func(s *story) {
			s.Events = append(s.Events, Event{Kind: Fault, Effect: Skewed, End: Forever})
			s.at("gc").WaitingFor = []string{"a"}
		}},
		"collection waits after a policy and a wipe": {Expires, func(s *story) {
			after(fault("a", SiteWiped), Event{Kind: Policy, Site: "a", Host: "other"})(s)
			s.at("gc").WaitingFor = []string{"a"}
		}},
	} {
		s := honest()
		c.tell(s)
		got := Judge(s.History).Violations
		if (len(got) == 0) != (c.broken == "") || slices.ContainsFunc(got, func(v Violation) bool { return v.Promise != c.broken }) {
			t.Errorf("%s: got %v, want violations of %q", name, got, c.broken)
		}
	}
}

func TestNeitherAWrongClockNorARollbackExcusesAPolicy(t *testing.T) {
	for _, effect := range []Effect{Skewed, SiteWiped} {
		s := thinned("4")
		before := s.at("span").Start - 1
		s.Events = append(s.Events, Event{Kind: Fault, Site: "a", Effect: effect, Since: before - 1, Start: before, End: before})
		if got := Judge(s.History).Violations; len(got) != 1 || got[0].Promise != Kept {
			t.Errorf("%s: %v", effect, got)
		}
	}
}

func TestOnlyARollbackIntoABackupExplainsItsSecondSnapshot(t *testing.T) {
	for _, into := range []bool{true, false} {
		s := honest()
		since := s.at("backup left").End + 1
		if into {
			since = s.at("backup left").Start + 1
		}
		s.add("", Event{Kind: Fault, Site: "a", Effect: SiteWiped, Since: since})
		s.add("", Event{Kind: List, Site: "a", Host: "other", Described: []Snapshot{{ID: "twin", Host: "h", Dataset: "d", Origin: "a"}}})
		s.add("", Event{Kind: Restore, Site: "a", ID: "twin", Digest: "tree-left", Files: 9})
		if got := Judge(s.History).Violations; into != (len(got) == 0) {
			t.Errorf("into the backup: %t, and %v", into, got)
		}
	}
}

func TestLostDataFoldersExplainNoSecondSnapshot(t *testing.T) {
	for name, c := range map[string]struct {
		sites  []string
		struck bool
	}{
		"during the backup":  {[]string{"a", "b"}, true},
		"just before it":     {[]string{"a", "b"}, false},
		"with no other site": {[]string{"a"}, true},
	} {
		fault := Event{Kind: Fault, Site: "a", Effect: SiteDown, FlashLost: true, Start: 1, Struck: 2, End: 10}
		if c.struck {
			fault.Start, fault.Struck = 4, 5
		}
		first := Snapshot{ID: "first", Host: "h", Dataset: "d", Origin: "a"}
		second := first
		second.ID = "second"
		got := Judge(History{Header{Sites: c.sites}, []Event{
			fault,
			{Kind: Backup, Site: "a", Host: "h", Dataset: "d", ID: second.ID, Start: 3, End: 9},
			{Kind: List, Site: "a", Listed: []string{first.ID, second.ID}, Described: []Snapshot{first, second}, Start: 11, End: 12},
		}}).Violations
		if len(got) == 0 || got[0].Promise != Once {
			t.Errorf("%s: %v", name, got)
		}
	}
}

func TestOnlyAForgetOfItsSnapshotEndsABackupsWaitForCopies(t *testing.T) {
	for name, c := range map[string]struct {
		change  func(backup, forget *Event)
		excused bool
	}{
		"forgotten meanwhile": {func(_, _ *Event) {}, true},
		"forgotten later":     {func(_, forget *Event) { forget.Start, forget.End = 10, 11 }, false},
		"another snapshot":    {func(_, forget *Event) { forget.ID = "old" }, false},
		"another error":       {func(backup, _ *Event) { backup.Error = "no leader" }, false},
		"no wait":             {func(backup, _ *Event) { backup.WaitAll = false }, false},
	} {
		backup := Event{Kind: Backup, Site: "a", Host: "h", Dataset: "d", WaitAll: true, Exit: 1, Error: "the snapshot has been moved to the trash", Start: 3, End: 9}
		forget := Event{Kind: Forget, Site: "a", ID: "new", Start: 6, End: 7}
		c.change(&backup, &forget)
		got := Judge(History{Header{Sites: []string{"a", "b"}}, []Event{
			{Kind: Backup, Site: "a", Host: "h", Dataset: "d", ID: "old", Start: 1, End: 2},
			backup,
			{Kind: List, Site: "a", Listed: []string{"old", "new"}, Described: []Snapshot{{ID: "new", Host: "h", Dataset: "d", Origin: "a"}}, Start: 4, End: 5},
			forget,
		}}).Violations
		if c.excused != (len(got) == 0) || len(got) > 0 && got[0].Promise != Available {
			t.Errorf("%s: %v", name, got)
		}
	}
}

func TestAPolicyEndsABackupsWaitOnlyAfterALaterBackup(t *testing.T) {
	for later, excused := range map[time.Duration]bool{5: true, 10: false} {
		got := Judge(History{Header{Sites: []string{"a", "b"}}, []Event{
			{Kind: Policy, Site: "a", Host: "h", Keep: 1, Start: 1, End: 2},
			{Kind: Backup, Site: "a", Host: "h", Dataset: "d", WaitAll: true, Exit: 1, Error: "the snapshot has been moved to the trash", Start: 3, End: 9},
			{Kind: Backup, Site: "a", Host: "h", Dataset: "d", ID: "later", Start: later, End: later + 1},
		}}).Violations
		if excused != (len(got) == 0) || len(got) > 0 && got[0].Promise != Available {
			t.Errorf("with another backup at %d: %v", later, got)
		}
	}
}

func TestARollbackExplainsNoSecondSnapshotThatWasThereBeforeIt(t *testing.T) {
	s := honest()
	s.add("", Event{Kind: List, Site: "a", Host: "other", Described: []Snapshot{{ID: "twin", Host: "h", Dataset: "d", Origin: "a"}}})
	for _, id := range []string{"left", "twin"} {
		s.add("", Event{Kind: Restore, Site: "a", ID: id, Digest: "tree-left", Files: 9})
	}
	s.add("", Event{Kind: Fault, Site: "a", Effect: SiteWiped, Since: s.at("backup left").Start + 1})
	if got := Judge(s.History).Violations; len(got) != 1 || got[0].Promise != Once {
		t.Errorf("got %v", got)
	}
}

func TestARollbackBesideANewcomerExcusesAPolicyAllButItsLastSnapshot(t *testing.T) {
	for _, left := range [][]string{{"3"}, {}} {
		s := thinned(left...)
		before := s.at("span").Start - 1
		s.Events = append(s.Events, Event{Kind: Fault, Site: "a", Effect: SiteWiped, Since: s.at("backup 4").Start - 1, Start: before, End: before},
			Event{Kind: Fault, Site: "new", Effect: Retired, Start: before - 1, End: before})
		if got := Judge(s.History).Violations; len(got) != 1-len(left) || len(got) > 0 && got[0].Promise != Kept {
			t.Errorf("with %v left: %v", left, got)
		}
	}
}
