package retention

import (
	"slices"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/format/record/recordtest"
)

type oldNight struct {
	ID       record.ID
	Snapshot record.OldSnapshot
	Expired  bool
}

func (n oldNight) named(backupsSince uint32) record.OldKept {
	return record.OldKept{ID: n.ID, Order: n.Snapshot.Order, Seconds: n.Snapshot.Time.Unix(), Backups: backupsSince}
}

// oldHistory is a history in records of versions 1 to 3.
type oldHistory []oldNight

// beginWithOld turns the first nights into old records, which change may mark.
func (h history) beginWithOld(nights int, change func(oldHistory)) {
	old := make(oldHistory, nights)
	for i := range old {
		old[i] = oldNight{ID: h[i].ID, Snapshot: record.OldSnapshot{Order: h[i].Snapshot.Order, Time: h[i].Snapshot.Time}}
	}
	change(old)
	third := slices.ContainsFunc(old, func(n oldNight) bool { return n.Snapshot.Unproven || n.Snapshot.Spoiling > 0 })
	for i, n := range old {
		if third || n.Snapshot.MadeBy != (record.Job{}) {
			n.Snapshot.MadeBy, n.Snapshot.Turnover = record.Job{1}, 1<<i
		}
		h[i].Snapshot, h[i].State = recordtest.Old(n.Snapshot), h[i].WithExpired(n.Expired)
		h[i].Verdict = h[i].Snapshot.OwnVerdict()
	}
	for i := nights; i < len(h); i++ {
		h[i].Snapshot.MadeBy, h[i].Snapshot.Files = h[0].Snapshot.Job(), 100
	}
}

// readsLess has all nights but the first save far fewer files, with those counts of omissions.
func readsLess(first, later uint64) func(oldHistory) {
	return func(h oldHistory) {
		for i := range h {
			h[i].Snapshot.Omitted, h[i].Snapshot.Files = later, 60
		}
		h[0].Snapshot.Omitted, h[0].Snapshot.Files = first, 99
	}
}

// sparesThird makes all nights partial. After the third they have only so many of 100 files, and spare it for these reasons.
func sparesThird(files uint64, doubted ...uint32) func(oldHistory) {
	return func(h oldHistory) {
		for i := range h {
			s := &h[i].Snapshot
			if s.MadeBy, s.Omitted, s.Files = (record.Job{1}), 1, 100; i > 2 {
				s.Files = files
				for _, backups := range doubted {
					s.Keeps = append(s.Keeps, h[2].named(backups))
				}
			}
		}
	}
}

// sparesLast has one more file unreadable on each night up to some night, and each snapshot spare the last few for that.
func sparesLast(few, until int) func(oldHistory) {
	return func(h oldHistory) {
		sparesThird(100)(h)
		for i := range h {
			end := min(i, until)
			for _, e := range h[max(0, end-few):end] {
				h[i].Snapshot.Keeps = append(h[i].Snapshot.Keeps, e.named(0))
			}
		}
	}
}

// Each want is what c806e23a keeps of that history.
func TestOldRecordsKeepWhatTheyKept(t *testing.T) {
	daily3 := api.Policy{Keep: counts{api.Daily: 3}}
	for name, c := range map[string]struct {
		nights int
		policy api.Policy
		change func(oldHistory)
		want   []int
		// forGood are the nights that stay however many good backups of version 4 follow.
		forGood []int
	}{
		"files turn to noise bit by bit": {
			nights: 20, policy: daily3, forGood: []int{4, 19}, want: []int{4, 17, 18, 19},
			change: func(h oldHistory) {
				for i := 5; i < len(h); i++ {
					h[i].Snapshot.Spoiling = uint32(i - 4)
				}
			},
		},
		"files that can't be judged are replaced, and later others turn to noise": {
			nights: 20, policy: daily3, forGood: []int{4, 9, 19}, want: []int{4, 9, 17, 18, 19},
			change: func(h oldHistory) {
				for i := 5; i < len(h); i++ {
					h[i].Snapshot.Renewal.Unusual, h[i].Snapshot.Spoiling = uint32(i-4), uint32(max(0, i-9))
				}
			},
		},
		"and that comes to an end": {
			nights: 20, policy: daily3, want: []int{17, 18, 19},
			change: func(h oldHistory) { h[5].Snapshot.Spoiling, h[6].Snapshot.Spoiling = 1, 2 },
		},
		"a partial host can read far less": {
			nights: 4, policy: api.Policy{Keep: counts{api.Last: 1}}, forGood: []int{0, 3}, want: []int{0, 3},
			change: readsLess(1, 40),
		},
		"and then can't find the source that had the unreadable files": {
			nights: 4, policy: api.Policy{Keep: counts{api.Last: 1}}, forGood: []int{0, 3}, want: []int{0, 3},
			change: readsLess(2, 1),
		},
		"a small folder can't be read": {nights: 8, policy: daily3, forGood: []int{2, 7}, want: []int{2, 5, 6, 7}, change: sparesThird(99, 0)},
		"a large one takes no slots":   {nights: 8, policy: daily3, forGood: []int{0, 1, 2, 7}, want: []int{0, 1, 2, 5, 6, 7}, change: sparesThird(70, 0)},
		"unless it was deleted":        {nights: 8, policy: daily3, forGood: []int{2, 7}, want: []int{2, 5, 6, 7}, change: sparesThird(70)},
		"even during a doubt":          {nights: 8, policy: daily3, forGood: []int{2, 7}, want: []int{2, 5, 6, 7}, change: sparesThird(70, 4)},
		"or before another file was locked": {
			nights: 8, policy: daily3, forGood: []int{2, 6, 7}, want: []int{2, 5, 6, 7},
			change: func(h oldHistory) {
				sparesThird(70)(h)
				h[7].Snapshot.Keeps = []record.OldKept{h[6].named(0)}
			},
		},
		"another file is locked each night":  {nights: 8, policy: daily3, forGood: []int{6, 7}, want: []int{5, 6, 7}, change: sparesLast(1, 8)},
		"a full list may have left some out": {nights: 14, policy: daily3, forGood: []int{0, 1, 2, 3, 4, 5, 6, 7, 8, 13}, want: []int{0, 1, 2, 3, 4, 5, 6, 7, 8, 11, 12, 13}, change: sparesLast(8, 9)},
		"the spared one is forgotten": {
			nights: 8, policy: daily3, forGood: []int{1, 7}, want: []int{1, 5, 6, 7},
			change: func(h oldHistory) { sparesThird(99, 0)(h); h[2].Expired = true },
		},
		"the folder can be read again": {
			nights: 8, policy: daily3, want: []int{5, 6, 7},
			change: func(h oldHistory) { sparesThird(70, 0)(h); h[7].Snapshot.Keeps, h[7].Snapshot.Files = nil, 100 },
		},
		"version 2 does not say what is missing": {
			nights: 8, policy: daily3, forGood: []int{0, 1, 2, 7}, want: []int{0, 1, 2, 5, 6, 7},
			change: func(h oldHistory) {
				sparesThird(70)(h)
				for i := range h {
					h[i].Snapshot.MadeBy = record.Job{}
				}
			},
		},
		"unproven ones take no one's place": {
			nights: 4, policy: api.Policy{Keep: counts{api.Last: 1}}, forGood: []int{1, 2, 3}, want: []int{1, 2, 3},
			change: func(h oldHistory) { h[2].Snapshot.Unproven, h[3].Snapshot.Unproven = true, true },
		},
		"rewritten, and then again": {
			nights: 6, policy: api.Policy{Keep: counts{api.Last: 1}}, forGood: []int{0, 2, 5}, want: []int{0, 2, 5},
			change: func(h oldHistory) {
				for i := 1; i < len(h); i++ {
					h[i].Snapshot.Rewritten, h[i].Snapshot.Unproven = true, i > 2
				}
			},
		},
		"an accepted second backup": {
			nights: 8, policy: api.Policy{Keep: counts{api.Last: 1}}, want: []int{5, 7},
			change: func(h oldHistory) {
				for i := 1; i < len(h); i++ {
					h[i].Snapshot.Turnover, h[i].Snapshot.Shrunken = 0b11<<(i-1), i > 5
				}
				h[0].Expired, h[1].Expired = true, true
			},
		},
		"a shrinking that its site could not see": {
			nights: 6, policy: api.Policy{Keep: counts{api.Last: 1}}, want: []int{2, 5},
			change: func(h oldHistory) {
				for i := range h {
					h[i].Snapshot.Turnover, h[i].Snapshot.Files = 1<<(i%3), uint64(100-i/3*99)
				}
			},
		},
		"a second backup that replaced the first": {
			nights: 2, policy: api.Policy{Keep: counts{api.Last: 1}}, forGood: []int{0, 1}, want: []int{0, 1},
			change: func(h oldHistory) { h[1].Snapshot.Turnover = 0b11 },
		},
		"and a third that shows it to be usual": {
			nights: 3, policy: api.Policy{Keep: counts{api.Last: 2}}, want: []int{1, 2},
			change: func(h oldHistory) { h[1].Snapshot.Turnover, h[2].Snapshot.Turnover = 0b11, 0b111 },
		},
		"version 1 missed a shrinking": {
			nights: 8, policy: api.Policy{Keep: counts{api.Last: 1}}, want: []int{2, 7},
			change: func(h oldHistory) { h[1].Snapshot.Files, h[2].Snapshot.Files = 100, 100 },
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := nights(c.nights + 10)
			h.beginWithOld(c.nights, c.change)
			var got []int
			for n := c.nights; n <= len(h); n++ {
				if got = kept(h[:n].judged(time.UTC, 0, c.policy)); n == c.nights && !slices.Equal(got, c.want) {
					t.Errorf("kept nights %v at the upgrade, want %v", got, c.want)
				}
				for i := range n {
					h[i].State = h[i].WithExpired(!slices.Contains(got, i))
				}
			}
			if got = slices.DeleteFunc(got, func(night int) bool { return night >= c.nights }); !slices.Equal(got, c.forGood) {
				t.Errorf("kept nights %v for good, want %v", got, c.forGood)
			}
		})
	}
}

func TestAMarkThatHadEndedBeforeTheUpgradeDoesNotComeBack(t *testing.T) {
	h := nights(60)
	h.beginWithOld(16, func(h oldHistory) { h[13].Snapshot.Spoiling = 1 }) // Nights 6 and 13 end a week.
	for n := 16; n <= len(h); n++ {
		got := kept(h[:n].judged(time.UTC, 0, api.Policy{Keep: counts{api.Weekly: 4}}))
		for i := range n {
			h[i].State = h[i].WithExpired(!slices.Contains(got, i))
		}
		if n == len(h) && len(got) != 4 {
			t.Errorf("kept nights %v", got)
		}
	}
}

func TestASnapshotKeptForReturnedFilesKeepsNoEarlierOnes(t *testing.T) {
	var earlier, kept, newest candidate
	for i, c := range []*candidate{&earlier, &kept, &newest} {
		c.ID, c.Snapshot.Order, c.old = record.ID{byte(i + 1)}, uint64(i+1), &record.OldSnapshot{Spoiling: 1}
	}
	newest.old.Keeps, newest.named = []record.OldKept{{ID: kept.ID, Order: 2, Backups: 1, Returned: true}}, []*candidate{&kept}
	for _, kept.counts = range []bool{true, false} {
		if !names(&newest, &kept) || names(&newest, &earlier) == kept.counts {
			t.Errorf("it is at every site: %v; it stays: %v, and the earlier one: %v", kept.counts, names(&newest, &kept), names(&newest, &earlier))
		}
	}
}
