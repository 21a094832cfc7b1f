package consensus

import (
	"bytes"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/raft/v3/raftpb"
	"pgregory.net/rapid"

	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/changes"
)

// site returns a membership of n members named a, b, c and so on, and each one's
// hello after a power cut. Their logs are equal.
func site(n int) (membership, map[string]hello) {
	members, heard := membership{Lineage: 1}, map[string]hello{}
	for i := range uint64(n) {
		name := string(rune('a' + i))
		members = members.with(Member{ID: i + 1, Run: i + 101, Name: name})
		heard[name] = hello{Peer: Peer{Name: name}, Disk: i + 1, Run: i + 201, Lineage: 1, Last: entryID{epoch(1).firstTerm() + 1, 10}}
	}
	for i := range members.wantedVoters() {
		members.Members[i].Voter = true
	}
	return members, heard
}

func TestWhoMayFoundAnEpoch(t *testing.T) {
	type edit func(heard map[string]hello)
	set := func(name string, f func(*hello)) edit {
		return func(heard map[string]hello) { h := heard[name]; f(&h); heard[name] = h }
	}
	silent := func(name string) edit { return func(heard map[string]hello) { delete(heard, name) } }
	ahead := func(name string) edit { return set(name, func(h *hello) { h.Last.Index++ }) }
	empty := func(name string) edit {
		return set(name, func(h *hello) { h.Disk, h.Lineage, h.Last = 99, 0, entryID{} })
	}
	excuse := func(names ...string) edit { return set("a", func(h *hello) { h.Excused = names }) }
	// ended has a node hold the ending of another's run, some entries past the logs.
	ended := func(holder, name string, beyond uint64) edit {
		return set(holder, func(h *hello) {
			h.Endings = append(h.Endings, ending{uint64(name[0]-'a') + 101, entryID{epoch(1).firstTerm() + 1, 10 + beyond}})
		})
	}
	pledgedTo := func(name string, voters ...string) edit {
		return set(name, func(h *hello) {
			p := pledged{Epoch: 2, Roster: membership{Lineage: 1}}
			for _, voter := range voters {
				p.Roster = p.Roster.with(Member{Name: voter, ID: uint64(voter[0]-'a') + 1, Voter: true})
			}
			h.Pledges = []pledged{p}
		})
	}
	for name, c := range map[string]struct {
		nodes int
		edits []edit
		want  string // in what node a is waiting for; empty if it founds
	}{
		"all are back":                     {3, nil, ""},
		"another has a longer log":         {3, []edit{ahead("c")}, "c, which has the best log"},
		"a learner has a longer log":       {4, []edit{ahead("d")}, "d, which has the best log"},
		"a later term beats length":        {3, []edit{ahead("a"), set("b", func(h *hello) { h.Last.Term++ })}, "b, which"},
		"a voter is silent":                {3, []edit{silent("c")}, "--without c"},
		"one of five is silent":            {5, []edit{silent("e")}, ""},
		"two of five are silent":           {5, []edit{silent("d"), silent("e")}, "--without d,e"},
		"of five, silent and empty":        {5, []edit{empty("d"), silent("e")}, "--without e"},
		"two of seven are silent":          {9, []edit{silent("f"), silent("g")}, ""},
		"three of seven are silent":        {9, []edit{silent("e"), silent("f"), silent("g")}, "--without e,f,g"},
		"two endings of three":             {3, []edit{silent("c"), ended("a", "a", 0), ended("a", "b", 0)}, ""},
		"one ending of three":              {3, []edit{silent("c"), ended("a", "a", 0)}, "--without c"},
		"an ending is past the logs":       {3, []edit{silent("c"), ended("a", "a", 0), ended("a", "b", 1)}, "--without c"},
		"endings, but no majority":         {5, []edit{silent("c"), silent("d"), silent("e"), ended("a", "a", 0), ended("a", "b", 0), ended("a", "c", 0)}, "--without c,d,e"},
		"a pledge to those present":        {5, []edit{silent("e"), pledgedTo("b", "a", "b", "c", "d")}, ""},
		"a pledge to those away":           {7, []edit{silent("e"), silent("f"), silent("g"), pledgedTo("b", "b", "c", "e", "f", "g")}, "--without e,f,g"},
		"a pledge names a silent voter":    {4, []edit{silent("d"), pledgedTo("b", "a", "b", "d")}, "--without d"},
		"a pledge that was overtaken":      {4, []edit{silent("d"), pledgedTo("b", "a", "b", "d"), set("a", func(h *hello) { h.Last.Term = epoch(2).firstTerm() })}, ""},
		"a pledge of another life":         {4, []edit{silent("d"), pledgedTo("b", "a", "b", "d"), set("b", func(h *hello) { h.Pledges[0].Roster.Lineage = 2 })}, ""},
		"two endings, but three of five":   {5, []edit{silent("d"), silent("e"), ended("a", "a", 0), ended("a", "b", 0)}, "--without d,e"},
		"three endings of five":            {5, []edit{silent("d"), silent("e"), ended("a", "a", 0), ended("a", "b", 0), ended("a", "c", 0)}, ""},
		"a running learner has an ending":  {4, []edit{silent("c"), ended("a", "a", 0), ended("d", "b", 0), set("d", func(h *hello) { h.Stage.Running = true })}, "--without c"},
		"one of that half is excused":      {10, []edit{silent("f"), silent("g"), silent("h"), silent("i"), silent("j"), excuse("f")}, ""},
		"a silent voter is excused":        {3, []edit{silent("c"), excuse("c")}, ""},
		"an excuse is not needed":          {5, []edit{silent("e"), excuse("e")}, ""},
		"a pledge to four voters":          {4, []edit{silent("d"), pledgedTo("b", "a", "b", "c", "d")}, "--without d"},
		"endings, and learners only":       {9, []edit{silent("d"), silent("e"), silent("f"), silent("g"), ended("a", "a", 0), ended("a", "b", 0), ended("a", "c", 0), ended("a", "d", 0)}, "--without d,e,f,g"},
		"a learner is silent":              {4, []edit{silent("d")}, ""},
		"one disk of three is empty":       {3, []edit{empty("b")}, ""},
		"two disks of three are empty":     {3, []edit{empty("b"), empty("c")}, "--without b,c"},
		"two disks of five are empty":      {5, []edit{empty("b"), empty("c")}, ""},
		"one is excused, one is empty":     {3, []edit{empty("b"), silent("c"), excuse("c")}, "--without b"},
		"both are excused":                 {3, []edit{empty("b"), silent("c"), excuse("b", "c")}, ""},
		"most are excused without the kit": {3, []edit{empty("b"), silent("c"), excuse("b", "c"), set("a", func(h *hello) { h.Kitless = true })}, "--without b,c --kit"},
		"a voter is still running":         {3, []edit{set("b", func(h *hello) { h.Stage.Running = true })}, "b to elect"},
		"a learner has a leader":           {4, []edit{set("d", func(h *hello) { h.Stage.Led = true })}, "the leader that d has"},
		"a disk is of an earlier life":     {3, []edit{set("b", func(h *hello) { h.Disk, h.Lineage, h.Last.Term = 99, 2, math.MaxUint32 })}, ""},
		"half the site is out of reach":    {10, []edit{silent("f"), silent("g"), silent("h"), silent("i"), silent("j")}, "--without f,g,h,i,j"},
	} {
		members, heard := site(c.nodes)
		for _, e := range c.edits {
			e(heard)
		}
		p, why := planEpoch(coldStartState{self: "a", memberships: []membership{members}, heard: heard, waited: time.Hour})
		if !strings.Contains(why, c.want) || (why == "") != (c.want == "") {
			t.Errorf("%s: waits for %q, want %q", name, why, c.want)
		}
		// Only an operator's word lets a site go on without a log that may be the best.
		if want := name == "both are excused" || name == "a silent voter is excused"; p.forced != want {
			t.Errorf("%s: forced is %v", name, p.forced)
		}
		for _, m := range p.membership.voters() {
			if heard[m.Name].Run != m.Run {
				t.Errorf("%s: %s votes without having pledged", name, m.Name)
			}
		}
	}
}

// The silent voter may have written the founding entry of the epoch to which the others pledged.
func TestAnEpochOutranksThoseThatASilentVoterMayHaveFounded(t *testing.T) {
	members, heard := site(5)
	delete(heard, "e")
	b, failed := heard["b"], plan{after: 1, forced: true}.epoch()
	b.Pledges = []pledged{{Epoch: failed, Roster: members}}
	heard["b"] = b
	s := coldStartState{self: "a", memberships: []membership{members}, heard: heard, waited: time.Minute, patience: time.Hour}
	if _, why := planEpoch(s); !strings.Contains(why, "a few seconds for e") {
		t.Errorf("at first it waits for %q", why)
	}
	s.waited = s.patience
	if p, why := planEpoch(s); why != "" || p.epoch() <= failed {
		t.Errorf("it founds %d after %d, or waits for %q", p.epoch(), failed, why)
	}
}

func TestWhomAnEmptySiteWaitsFor(t *testing.T) {
	for want, expects := range map[string]map[string]string{
		"":               {"a": "bc", "b": "abc", "c": "abc", "x": "abcxy"}, // a was replaced, and x is left from before a rebuild.
		"waiting for d;": {"a": "abc", "b": "abc", "c": "abcd"},             // Only c was there when d was added.
	} {
		heard := map[string]hello{}
		for name, others := range expects {
			h := hello{Peer: Peer{Name: name}}
			for _, other := range others {
				h.Expects = append(h.Expects, Peer{Name: string(other)})
			}
			heard[name] = h
		}
		if _, why := planEpoch(coldStartState{self: "a", heard: heard}); !strings.Contains(why, want) || (why == "") != (want == "") {
			t.Errorf("with %v it waits for %q, want %q", expects, why, want)
		}
	}
}

func TestTwoNodesThatLeaveAtOnceAreCountedInTurn(t *testing.T) {
	for _, leave := range []op{opDrain, opRemove} {
		members, _ := site(4)
		members, first := members.apply(change{Op: leave, Member: Member{Name: "d", Draining: true}, Least: 3}, 10)
		if _, second := members.apply(change{Op: leave, Member: Member{Name: "c", Draining: true}, Least: 3}, 11); first != nil || second == nil {
			t.Errorf("operation %d gave %v, and then %v", leave, first, second)
		}
	}
}

func TestAVoterPromotedInTheUnappliedLogIsWaitedFor(t *testing.T) {
	members, heard := site(4)
	promoted, err := members.apply(change{Op: opPromote, Member: members.Members[3]}, 10)
	delete(heard, "d")
	_, why := planEpoch(coldStartState{self: "a", memberships: []membership{members, promoted}, heard: heard, waited: time.Hour})
	if err != nil || !strings.Contains(why, "--without d") {
		t.Errorf("waits for %q; %v", why, err)
	}
}

// From any membership, the leader's steps end with the wanted voters, none of them
// absent while a learner is fit, and never make a majority smaller.
func TestVotersConverge(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		members, _ := site(rapid.IntRange(1, 9).Draw(t, "nodes"))
		leader, ranks := members.Members[0].Run, map[uint64]fitness{}
		for i := 1; i < len(members.Members); i++ {
			members.Members[i].Rack = rapid.SampledFrom([]string{"a", "b", "c"}).Draw(t, "rack")
			members.Members[i].Voter = rapid.Bool().Draw(t, "votes")
			ranks[members.Members[i].Run] = fitness(rapid.IntRange(0, int(gone)).Draw(t, "rank"))
		}
		least := min(len(members.voters()), members.wantedVoters())
		for step := 0; ; step++ {
			c, ok := nextVoterChange(members, ranks, leader)
			if !ok {
				break
			}
			var err error
			if members, err = members.apply(c, 0); err != nil || step > 20 || quorum(len(members.voters())) < quorum(least) || c.Member.Run == leader {
				t.Fatalf("step %d is %+v: %v", step, c, err)
			}
		}
		_, spare := members.find(func(m Member) bool { return !m.Voter && ranks[m.Run] == fit })
		_, unfit := members.find(func(m Member) bool { return m.Voter && ranks[m.Run] >= draining })
		if n := len(members.voters()); n > members.wantedVoters() || spare && (unfit || n < members.wantedVoters()) {
			t.Fatalf("ended with %+v and %v", members.Members, ranks)
		}
	})
}

func TestNoRackKeepsAMajorityOfTheVotes(t *testing.T) {
	for _, nodes := range []int{6, 9, 12} {
		members, _ := site(nodes)
		for i := range members.Members {
			members.Members[i].Rack = []string{"a", "b", "c"}[i*3/nodes]
		}
		leader := members.Members[0].Run
		for c, ok := nextVoterChange(members, nil, leader); ok; c, ok = nextVoterChange(members, nil, leader) {
			members, _ = members.apply(c, 0)
		}
		votes := map[string]int{}
		for _, m := range members.voters() {
			votes[m.Rack]++
			if votes[m.Rack] >= quorum(members.wantedVoters()) {
				t.Errorf("of %d nodes, the voters are %+v", nodes, members.voters())
			}
		}
	}
}

// The log matches a slice through appends, overwrites, truncations and power cuts.
func TestLogMatchesAModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		fs := vfs.NewCrashableMem()
		open := func() *raftLog {
			d, err := openDisk(fs, "dir", 0, slog.New(slog.DiscardHandler), nil)
			must(err)
			return openLog(d)
		}
		l := open()
		defer func() { must(l.disk.db.Close()) }()
		terms, term, kept := []uint64{0}, uint64(1), uint64(0) // terms by index, and what is never overwritten
		for range rapid.IntRange(1, 12).Draw(t, "steps") {
			switch last := uint64(len(terms) - 1); rapid.IntRange(0, 5).Draw(t, "action") {
			case 0:
				kept = rapid.Uint64Range(kept, last).Draw(t, "truncate")
				l.truncate(kept)
			case 1:
				fs = fs.CrashClone(vfs.CrashCloneCfg{})
				must(l.disk.db.Close())
				l = open()
			default:
				var entries []*pb.Entry
				terms = terms[:rapid.Uint64Range(kept, last).Draw(t, "after")+1]
				for range rapid.IntRange(1, 4).Draw(t, "entries") {
					term += rapid.Uint64Range(0, 1).Draw(t, "election")
					entries = append(entries, &pb.Entry{Term: new(term), Index: new(uint64(len(terms)))})
					terms = append(terms, term)
				}
				l.append(entries)
			}
			first := l.firstIndex()
			entries, err := l.Entries(first, l.lastID().Index+1, math.MaxUint64)
			var stored []uint64
			for _, e := range entries {
				if indexed, _ := l.Term(e.GetIndex()); indexed == e.GetTerm() {
					stored = append(stored, indexed)
				}
			}
			if before, _ := l.Term(first - 1); err != nil || first > kept+1 || before != terms[first-1] || !slices.Equal(stored, terms[first:]) {
				t.Fatalf("from %d the log holds %v, want %v: %v", first, stored, terms, err)
			}
		}
	})
}

func FuzzOpenEnvelope(f *testing.F) {
	for _, kind := range []string{membershipKind, "test.put"} {
		entry := envelope{run: 1, seq: 2, kind: kind, body: []byte("body"), mandate: mandate{3, 4, 5}}.entry()
		f.Add(entry.GetData(), entry.GetType() == pb.EntryConfChange)
		entry = envelope{kind: kind, body: []byte("body"), sighting: sighting{changes.SlotsOf(rpc.Object{Name: "a"}, rpc.Object{Name: "b"}), 6}}.entry()
		f.Add(entry.GetData(), entry.GetType() == pb.EntryConfChange)
	}
	f.Fuzz(func(t *testing.T, data []byte, wrapped bool) {
		entry := &pb.Entry{Data: data}
		if wrapped {
			entry.Type = pb.EntryConfChange.Enum()
		}
		e, err := openEnvelope(entry)
		if err != nil {
			return
		}
		again, err := openEnvelope(e.entry())
		if err != nil || fmt.Sprint(again.run, again.seq, again.kind, again.mandate, again.slots) != fmt.Sprint(e.run, e.seq, e.kind, e.mandate, e.slots) || !bytes.Equal(again.body, e.body) {
			t.Errorf("%+v came back as %+v: %v", e, again, err)
		}
	})
}

func TestAnEntryOfVersionOneHasNoMandate(t *testing.T) {
	e, err := openEnvelope(&pb.Entry{Data: []byte("\x01\x00\x00\x00\x00\x00\x00\x00\x07\x00\x00\x00\x00\x00\x00\x00\x09\x03putbody")})
	if err != nil || e.run != 7 || e.seq != 9 || e.kind != "put" || string(e.body) != "body" || e.mandate != (mandate{}) {
		t.Errorf("got %+v, %v", e, err)
	}
}

func TestANodeThatIsDrainingDoesNotCountAsStaying(t *testing.T) {
	members, _ := site(4)
	members, err := members.apply(change{Op: opDrain, Member: Member{Name: "d", Draining: true}, Least: 3}, 10)
	_, other := members.apply(change{Op: opRemove, Member: Member{Name: "c"}, Least: 3}, 11)
	if _, itself := members.apply(change{Op: opRemove, Member: Member{Name: "d"}, Least: 3}, 11); err != nil || other == nil || itself != nil {
		t.Errorf("the drain gave %v, the removal of another node %v, and its own %v", err, other, itself)
	}
}

func TestADemotedMemberCountsInAColdStartOnlyWhileNoLeaderCanHaveHadFewerVoters(t *testing.T) {
	demote := func(name string, noted bool) change {
		return change{Op: opDemote, Member: Member{Name: name, Run: uint64(name[0]-'a') + 101}, Noted: noted}
	}
	promote := func(name string) change { c := demote(name, false); c.Op = opPromote; return c }
	asItWas := func(*hello) {}
	for name, c := range map[string]struct {
		changes []change
		e       func(*hello) // nil if it is silent
		founds  bool
	}{
		"it is back":                      {[]change{demote("e", true)}, asItWas, true},
		"it had rejoined without a vote":  {[]change{demote("e", true), {Op: opJoin, Member: Member{Name: "e", ID: 5, Run: 999}}}, asItWas, true},
		"it is silent":                    {[]change{demote("e", true)}, nil, false},
		"it is on another disk":           {[]change{demote("e", true)}, func(h *hello) { h.Disk = 99 }, false},
		"it is still running":             {[]change{demote("e", true)}, func(h *hello) { h.Stage.Running = true }, false},
		"it has been removed":             {[]change{demote("e", true), {Op: opRemove, Member: Member{Name: "e"}}}, asItWas, false},
		"an earlier release demoted it":   {[]change{demote("e", false)}, asItWas, false},
		"the fourth voter has come since": {[]change{demote("c", true), demote("e", true), promote("c")}, asItWas, false},
	} {
		members, heard := site(5)
		for _, step := range c.changes {
			var err error
			if members, err = members.apply(step, 5); err != nil {
				t.Fatal(err)
			}
		}
		e := heard["e"]
		delete(heard, "d")
		if delete(heard, "e"); c.e != nil {
			c.e(&e)
			heard["e"] = e
		}
		p, why := planEpoch(coldStartState{self: "a", memberships: []membership{members}, heard: heard, waited: time.Hour})
		if (why == "") != c.founds || p.forced || p.membership.Demoted != nil {
			t.Errorf("%s: %q, %+v", name, why, p)
		}
	}
}

func TestASiteOfEightGetsSevenVotersOnceNoNodeRunsRelease06(t *testing.T) {
	members, _ := site(8)
	for i := range members.Members {
		if got := members.wantedVoters(); got != 5 {
			t.Fatalf("with %d nodes upgraded, %d should vote", i, got)
		}
		members.Members[i].Latest = 7
	}
	if got := members.wantedVoters(); got != 7 {
		t.Errorf("with all nodes upgraded, %d should vote", got)
	}
}

func TestSevenVoteOnlyIfThatGivesNoRackAndNoDrainedNodesTheMajority(t *testing.T) {
	// Each letter is a node's rack. A capital one is draining.
	for racks, want := range map[string]int{"aaabbbc": 7, "aaaabbc": 5, "aaaabbcc": 7, "aaaaabcd": 5, "aaaaaaa": 7, "aaaaabc": 7, "aaaAAAA": 5} {
		members, _ := site(len(racks))
		for i, rack := range racks {
			m := &members.Members[i]
			m.Latest, m.Rack, m.Draining = 7, strings.ToLower(string(rack)), rack < 'a'
		}
		if got := members.wantedVoters(); got != want {
			t.Errorf("of %s, %d should vote", racks, got)
		}
	}
}
