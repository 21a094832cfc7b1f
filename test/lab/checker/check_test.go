package checker

import (
	"bytes"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"
)

// story is the history of a faultless system, with events that a test can find by label.
type story struct {
	History
	labels map[string]int
	now    time.Duration
}

// add appends an event that takes a second, and overlaps no other.
func (s *story) add(label string, e Event) {
	e.Seq, e.Start, e.End = len(s.Events)+1, s.now+time.Second, s.now+2*time.Second
	s.now = e.End + time.Second
	s.labels[label] = len(s.Events)
	s.Events = append(s.Events, e)
}

// during appends an event that spans those which body adds.
func (s *story) during(label string, e Event, body func()) {
	s.add(label, e)
	struck := s.now
	s.now += noticeWithin
	body()
	outer := s.at(label)
	outer.Struck, outer.Undone, outer.End = struck, s.now, s.now
}

func (s *story) at(label string) *Event { return &s.Events[s.labels[label]] }

// backup confirms the snapshot id, whose tree is "tree-"+id, and describes it.
func (s *story) backup(site, id string, parents ...string) {
	s.add("backup "+id, Event{Kind: Backup, Site: site, Host: "h", Dataset: "d", ID: id, Digest: "tree-" + id})
	s.add("describe "+id, Event{Kind: List, Site: site, Host: "other", Described: []Snapshot{
		{ID: id, Host: "h", Dataset: "d", Origin: site, Parents: parents},
	}})
}

func (s *story) list(label, site string, ids ...string) {
	s.add(label, Event{Kind: List, Site: site, Listed: ids})
}

func (s *story) restore(label, site, id string) {
	s.add(label, Event{Kind: Restore, Site: site, ID: id, Digest: "tree-" + id, Files: 9})
}

func (s *story) unlist(id string, labels ...string) {
	for _, label := range labels {
		e := s.at(label)
		e.Listed = slices.DeleteFunc(e.Listed, func(o string) bool { return o == id })
	}
}

func (s *story) relist(id string, labels ...string) {
	for _, label := range labels {
		s.at(label).Listed = append(s.at(label).Listed, id)
	}
}

func (s *story) fail(label string, exit int) {
	e := s.at(label)
	e.Exit, e.Files = exit, 0
	if e.Kind != Backup {
		e.Digest = ""
	}
}

func honest() *story {
	trash := time.Minute
	s := &story{History: History{Header: Header{Version: Version, Sites: []string{"a", "b"}, Trash: &trash}}, labels: map[string]int{}}
	s.backup("a", "first")
	s.list("first listing", "a", "first")
	s.backup("a", "undone", "first")
	s.add("forget undone", Event{Kind: Forget, Site: "a", ID: "undone"})
	s.list("after forget", "a", "first")
	s.add("undelete", Event{Kind: Undelete, Site: "a", ID: "undone"})
	s.list("after undelete", "a", "first", "undone")

	s.during("kill", Event{Kind: Fault, Site: "a", Target: "a-1", Effect: NodeDown}, func() {
		s.backup("a", "base", "undone")
		s.add("status", Event{Kind: Status, Site: "a"})
		s.restore("degraded restore", "a", "base")
		s.add("latest", Event{Kind: Latest, Site: "a", Host: "h", Dataset: "d", Digest: "tree-base"})
	})
	s.list("replicated", "b", "first", "undone", "base")

	s.during("cut", Event{Kind: Fault, Site: "b", Effect: Isolated}, func() {
		s.backup("a", "left", "base")
		s.backup("b", "right", "base")
		s.add("hold", Event{Kind: Hold, Site: "b", ID: "first"})
		s.add("forget held", Event{Kind: Forget, Site: "a", ID: "first"})
		s.add("forget base", Event{Kind: Forget, Site: "a", ID: "base"})
		s.restore("restore of expired", "b", "base")
	})

	s.add("audit", Event{Kind: Audit, Site: "a", Listed: []string{"undone", "left"}})

	s.during("quiet", Event{Kind: Quiet}, func() {
		s.add("gc", Event{Kind: GC, Site: "b", Bytes: 100})
		s.add("check", Event{Kind: Check, Site: "b"})
		s.restore("after gc", "b", "right")
		s.list("final a", "a", "first", "undone", "left", "right")
		s.list("final b", "b", "first", "undone", "left", "right")
	})
	s.add("usage", Event{Kind: Usage, Site: "a", Bytes: 1, Limit: 10})
	return s
}

func TestAnHonestHistoryTestsEveryPromiseAndBreaksNone(t *testing.T) {
	v := Judge(honest().History)
	for _, violation := range v.Violations {
		t.Error(violation)
	}
	for _, p := range Promises() {
		if v.Tested[p] == 0 {
			t.Errorf("%s was never tested", p)
		}
	}
}

func TestDoctoredHistoriesAreCaught(t *testing.T) {
	cases := []struct {
		name   string
		want   Promise
		doctor func(*story)
	}{
		{"a confirmed backup is not listed", Saved, func(s *story) { s.unlist("first", "first listing") }},
		{"a power cut would lose a confirmed backup", Saved, func(s *story) { s.unlist("left", "audit") }},
		{"a site can't start from its disks", Saved, func(s *story) { s.fail("audit", 1) }},
		{"a rebuilt site calls itself healthy too soon", Saved, func(s *story) {
			s.add("", Event{Kind: Fault, Site: "b", Effect: SiteWiped, Rebuilt: true})
			s.list("", "b", "first", "undone", "right")
		}},
		{"a site hides a snapshot after its disks are back", Saved, func(s *story) {
			s.add("", Event{Kind: Fault, Site: "b", Effect: DisksAway})
			s.list("", "b", "first", "undone", "right")
		}},
		{"wait-for-all returned early", Saved, func(s *story) { s.at("backup base").WaitAll = true; s.unlist("base", "replicated") }},
		{"a listed snapshot can't be restored", Whole, func(s *story) { s.fail("degraded restore", 1) }},
		{"a served disk can't be read", Served, func(s *story) { s.add("", Event{Kind: ReadDisk, Site: "a", ID: "left", Exit: 1}) }},
		{"a served disk has other bytes", Same, func(s *story) { s.add("", Event{Kind: ReadDisk, Site: "a", ID: "left", Digest: "garbage"}) }},
		{"a locked snapshot is forgotten", Kept, func(s *story) {
			s.add("", Event{Kind: LockSnapshot, Site: "a", ID: "left", For: time.Hour})
			s.add("", Event{Kind: Forget, Site: "a", ID: "left"})
		}},
		{"a snapshot that a policy locks is forgotten", Kept, func(s *story) {
			s.add("", Event{Kind: LockPolicy, Site: "a", Host: "h", For: time.Hour})
			s.backup("a", "new", "left", "right")
			s.add("", Event{Kind: Forget, Site: "a", ID: "new"})
		}},
		{"two backups get one ID", Same, func(s *story) {
			s.add("", Event{Kind: Backup, Site: "a", Host: "h", Dataset: "d", ID: "left", Digest: "other"})
		}},
		{"a backup is listed in another dataset", Same, func(s *story) {
			s.backup("a", "new")
			s.at("describe new").Described[0].Dataset = "other"
		}},
		{"latest gives a tree that nobody saved", Same, func(s *story) { s.at("latest").Digest = "garbage" }},
		{"latest prefers an import", Newest, func(s *story) { s.at("describe base").Described[0].Imported = true }},
		{"check finds damage", Whole, func(s *story) { s.fail("check", 1) }},
		{"a restore gives other bytes", Same, func(s *story) { s.at("after gc").Digest = "garbage" }},
		{"a restore gives another snapshot", Same, func(s *story) { s.at("after gc").Digest = "tree-left" }},
		{"sites describe an ID differently", Same, func(s *story) {
			s.at("final b").Described = []Snapshot{{ID: "left", Host: "h", Dataset: "d", Origin: "b"}}
		}},
		{"a snapshot comes from nowhere", Once, func(s *story) {
			s.at("final a").Described = []Snapshot{{ID: "ghost", Host: "h", Dataset: "d", Origin: "a"}}
			s.relist("ghost", "final a", "final b")
		}},
		{"a snapshot is listed twice", Once, func(s *story) { s.relist("left", "final a") }},
		{"a sibling overwrites the other", Siblings, func(s *story) { s.unlist("right", "final a") }},
		{"a parent is named across a cut", Siblings, func(s *story) { s.at("describe right").Described[0].Parents = []string{"left"} }},
		{"a listed head is no parent", Siblings, func(s *story) { s.at("describe left").Described[0].Parents = []string{"first"} }},
		{"latest is an ancestor", Newest, func(s *story) { s.at("latest").Digest = "tree-first" }},
		{"a site never answers again", Converges, func(s *story) { s.at("final b").Host = "other" }},
		{"a snapshot never arrives", Converges, func(s *story) {
			s.backup("a", "late", "left", "right")
			s.during("again", Event{Kind: Quiet}, func() {
				s.list("", "a", "first", "undone", "left", "right", "late")
				s.list("", "b", "first", "undone", "left", "right")
			})
		}},
		{"sites disagree on an unconfirmed forget", Converges, func(s *story) {
			s.at("forget base").End = Forever
			s.fail("forget base", ExitUnknown)
			s.relist("base", "final b")
		}},
		{"collection breaks a live snapshot", Kept, func(s *story) { s.fail("after gc", 1) }},
		{"collection breaks off a restore", Kept, func(s *story) {
			s.add("", Event{Kind: Restore, Site: "b", ID: "base", Exit: 1, Files: 3})
		}},
		{"a forget beats a hold", Kept, func(s *story) { s.unlist("first", "final a") }},
		{"an undelete has no effect", Kept, func(s *story) { s.unlist("undone", "after undelete") }},
		{"the trash is emptied early", Kept, func(s *story) { s.fail("undelete", 1) }},
		{"a forget has no effect", Expires, func(s *story) { s.relist("undone", "after forget") }},
		{"a forget doesn't spread", Expires, func(s *story) { s.relist("base", "final b") }},
		{"collection waits for ever", Expires, func(s *story) { s.at("gc").WaitingFor = []string{"a"} }},
		{"space never comes back", Expires, func(s *story) { s.at("usage").Bytes = 11 }},
		{"a backup fails with one node down", Available, func(s *story) { s.fail("backup base", 1) }},
		{"a restore hangs with one node down", Available, func(s *story) { s.fail("degraded restore", ExitUnknown) }},
		{"a host doesn't fail over", Available, func(s *story) {
			s.during("down", Event{Kind: Fault, Site: "a", Effect: SiteDown}, func() {
				s.add("", Event{Kind: Backup, Host: "h", Dataset: "d", Exit: ExitUnreachable})
			})
		}},
		{"a cut-off site refuses a backup", Alone, func(s *story) { s.fail("backup right", 1) }},
		{"status hides a dead node", Heals, func(s *story) { s.at("status").Healthy = true }},
		{"a site never recovers", Heals, func(s *story) { s.at("kill").Error = "still not healthy" }},
		{"a node crashes", Heals, func(s *story) { s.add("", Event{Kind: Crash, Target: "a-2"}) }},
	}
	caught := map[Promise]bool{}
	for _, c := range cases {
		t.Run(c.name, func(t *testing.T) {
			s := honest()
			c.doctor(s)
			got := Judge(s.History).Violations
			if len(got) == 0 || slices.ContainsFunc(got, func(v Violation) bool { return v.Promise != c.want }) {
				t.Fatalf("got %v, want violations of %s alone", got, c.want)
			}
			caught[c.want] = true
		})
	}
	for _, p := range Promises() {
		if !caught[p] {
			t.Errorf("no doctored history breaks %s", p)
		}
	}
}

func TestWhatIsAllowedIsNoViolation(t *testing.T) {
	all := []string{"first", "undone", "left", "right"}
	agree := func(s *story, ids ...string) {
		s.during("again", Event{Kind: Quiet}, func() {
			s.list("", "a", ids...)
			s.list("", "b", ids...)
		})
	}
	for name, tell := range map[string]func(*story){
		"a backup whose reply was lost is listed": func(s *story) {
			s.fail("backup base", 1)
			s.at("kill").Effect = SiteDown
		},
		"a restore of an expired snapshot is refused": func(s *story) { s.fail("restore of expired", 1) },
		"a backup fails with two nodes down": func(s *story) {
			second := *s.at("kill")
			second.Target = "a-2"
			s.Events = append(s.Events, second)
			s.fail("backup base", 1)
		},
		"a rolled-back site loses what only it had": func(s *story) {
			since := s.now
			s.backup("a", "doomed", "left", "right")
			s.add("", Event{Kind: Fault, Site: "a", Effect: SiteWiped, Since: since})
			agree(s, all...)
		},
		"a site refuses to list while its disks are away": func(s *story) {
			s.during("away", Event{Kind: Fault, Site: "b", Effect: DisksAway}, func() { s.add("", Event{Kind: List, Site: "b", Exit: 1}) })
		},
		"a rolled-back site loses a forget": func(s *story) {
			since := s.now
			s.add("", Event{Kind: Forget, Site: "a", ID: "left"})
			s.add("", Event{Kind: Fault, Site: "a", Effect: SiteWiped, Since: since})
			agree(s, all...)
		},
		"an undelete overtakes a forget from elsewhere": func(s *story) {
			s.add("", Event{Kind: Forget, Site: "a", ID: "left"})
			s.add("", Event{Kind: Undelete, Site: "b", ID: "left"})
			agree(s, "first", "undone", "right")
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := honest()
			tell(s)
			for _, v := range Judge(s.History).Violations {
				t.Error(v)
			}
		})
	}
}

func TestARollbackExcusesNothingThatAnotherSiteListed(t *testing.T) {
	s := honest()
	s.add("", Event{Kind: Fault, Site: "a", Effect: SiteWiped})
	start := s.now
	s.list("", "a", "first", "undone", "right")
	s.list("", "b", "first", "undone", "right")
	if Agreed(s.History, start) {
		t.Error("both sites lost a snapshot that b had listed, and that passed for agreement")
	}
}

func TestAHistorySurvivesItsFileEvenCutShort(t *testing.T) {
	var file bytes.Buffer
	r := NewRecorder(&file, Header{Seed: 7, Sites: []string{"a"}})
	done, open := Event{Kind: Backup, ID: "x"}, Event{Kind: Fault, Effect: SiteDown}
	r.Begin(&done)
	r.Begin(&open)
	r.End(&done)
	file.WriteString(`{"seq":2,"ki`)
	got, err := Read(&file)
	if err != nil {
		t.Fatal(err)
	}
	if want := r.History(); got.Seed != 7 || !reflect.DeepEqual(got.Events, want.Events) || got.Events[1].End != Forever {
		t.Errorf("read %+v, want %+v", got, want)
	}
	if _, err := Read(strings.NewReader(`{"version":99}`)); err == nil {
		t.Error("read a history of an unknown version")
	}
}

func FuzzRead(f *testing.F) {
	var file bytes.Buffer
	s := honest()
	r := NewRecorder(&file, s.Header)
	for _, e := range s.Events {
		r.Begin(&e)
		r.End(&e)
	}
	f.Add(file.Bytes())
	f.Fuzz(func(t *testing.T, data []byte) {
		h, err := Read(bytes.NewReader(data))
		if err == nil && !reflect.DeepEqual(Judge(h), Judge(h)) {
			t.Error("one history got two verdicts")
		}
	})
}
