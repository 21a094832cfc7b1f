package detect

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest/manifesttest"
	"github.com/meshvault/meshvault/internal/format/record"
)

// daysOfLogs returns the logs of so many programs for the days up to n that are kept. Each day has its own size.
func daysOfLogs(programs, kept, n int, sizes []int) tree {
	all := tree{}
	for day := max(0, n-kept+1); day <= n; day++ {
		for i := range programs {
			all[fmt.Sprintf("/d/%c-%d.log", 'g'+i, day)] = manifesttest.File(inChunks(prose(sizes[day], day, i))...)
		}
	}
	return all
}

func TestDailyRotationIsNoRewriteHoweverUnevenTheDays(t *testing.T) {
	for seed := range 48 {
		random, sizes := rand.New(rand.NewPCG(uint64(seed), 0)), make([]int, 12)
		for day := range sizes {
			sizes[day] = []int{300, 1800, 2000}[random.IntN(3)]
		}
		s, kept := newSite(t), 2+seed%3
		for n := seed % 2 * kept; n < len(sizes); n++ { // Half of the folders are full at their first backup.
			s.backup(daysOfLogs(12, kept, n, sizes))
		}
		if strings.ContainsAny(s.marks, "rb") {
			t.Errorf("%d days of the sizes %v are taken for %s", kept, sizes, s.marks)
		}
	}
}

func TestAFirstRotationIsToldFromAnAttack(t *testing.T) {
	logs := func(programs, busy int) func(int) tree {
		return func(n int) tree { return daysOfLogs(programs, 2, n, []int{busy, busy / 6, busy, busy, busy}) }
	}
	tell(t, map[string]story{
		"many-logs": {"..+++", logs(12, 6000)},
		"one-log":   {"..+++", logs(1, 1_200_000)},
		"the-older-day-is-encrypted": {"..rr", func(n int) tree {
			all := logs(12, 6000)(min(n, 1))
			for i := range n / 2 * 12 {
				all[fmt.Sprintf("/d/%c-0.log", 'g'+i)] = manifesttest.File(noise(6000, i))
			}
			return all
		}},
		"all-is-armoured-beside-a-queue": {".+..rr", func(n int) tree {
			return join(folder(prose, min(n, 4), 0, 20), tree{"/db": large(prose, n/4)})
		}},
	})
}

// weeksOfLogs returns the logs of so many programs on some day. Each week has its own size for a day, and name gives a log's ending.
func weeksOfLogs(programs, kept, day int, sizes []int, name func(week, age int) string) tree {
	all := tree{}
	for age := range min(kept, day/7+1) {
		week := day/7 - age
		for i := range programs {
			log := prose(min(7, day+1-7*week)*sizes[week], week, i)
			all[fmt.Sprintf("/d/%c%s", 'g'+i, name(week, age))] = manifesttest.File(inChunks(log)...)
		}
	}
	return all
}

func TestWeeklyRotationIsNoRewriteHoweverUnevenTheWeeks(t *testing.T) {
	names := []func(week, age int) string{
		func(week, _ int) string { return fmt.Sprint("-", week, ".log") },
		func(_, age int) string { return strings.TrimSuffix(fmt.Sprint(".log.", age), ".0") },
	}
	for seed := range 60 {
		random, sizes := rand.New(rand.NewPCG(uint64(seed), 0)), make([]int, 6)
		for week := range sizes {
			sizes[week] = []int{60, 300, 2000}[random.IntN(3)]
		}
		s, kept := newSite(t), 2+seed%3/2
		for day := random.IntN(7 * kept); day < 7*len(sizes); day++ {
			s.backup(weeksOfLogs(6, kept, day, sizes, names[seed%2]))
		}
		if strings.ContainsAny(s.marks, "rb") {
			t.Errorf("seed %d: %d weeks of the sizes %v are taken for %s", seed, kept, sizes, s.marks)
		}
	}
}

func TestALegibleAttackIsNoRotation(t *testing.T) {
	docs := folder(prose, 0, 0, 20)
	beside := func(name string, version int) tree { return join(docs, tree{name: large(prose, version)}) }
	tell(t, map[string]story{
		"one-large-file": {"..rr", from(2, beside("/db", 0), beside("/db", 1))},
		"in-two-steps":   {"..+rr", func(n int) tree { return join(docs, folder(prose, 1, 0, min(20, max(0, n-1)*10))) }},
		// A rotation can look just like this, so the snapshot before is only kept.
		"under-another-name": {"..++++++", from(2, beside("/db", 0), beside("/other", 1))},
	})
}

func TestAnAttackThatPassesForARotationKeepsTheLastGoodSnapshot(t *testing.T) {
	const attack = 12
	file := func(name string, size, version int) tree {
		return tree{name: manifesttest.File(prose(size, version, size))}
	}
	// Each story gives the small files, and what takes the place of a file of 100 kB.
	for name, night := range map[string]func(n int) (small, left tree){
		"fewer-and-smaller-files": func(n int) (tree, tree) {
			return folder(prose, 0, min(1, n/attack), 20), file("/other", 48_000, 1)
		},
		"beside-a-nightly-export": func(n int) (tree, tree) {
			return join(folder(prose, 0, 0, 20), file("/export", 20_000, n)), file("/other", 100_000, 1)
		},
	} {
		s := newSite(t)
		for n := range attack + many {
			small, left := night(n)
			s.backup(join(small, from(attack, file("/db", 100_000, 0), left)(n)))
			if want := n < attack+many-1; n >= attack && slices.Contains(s.kept(), attack-1) != want {
				t.Errorf("%s: after %s the snapshots %v are kept", name, s.marks, s.kept())
				break
			}
		}
	}
}

func TestSmallerLossesDoNotCrowdOutAnExcusedRewrite(t *testing.T) {
	var keeps []*earlier
	for i := range byte(2*maxKeeps + 1) {
		keeps = append(keeps, &earlier{was: record.Kept{ID: record.ID{i}}})
	}
	keeps[maxKeeps].was.Excused = 1
	if v := withKeeps(record.Verdict{}, keeps, false); !slices.Contains(v.Keeps, keeps[maxKeeps].was) {
		t.Errorf("the verdict keeps %v", v.Keeps)
	}
}

func TestEveryGraveLossKeepsItsSnapshotForManyBackups(t *testing.T) {
	const losses = 6
	s, files := newSite(t).upgrade(), folder(prose, 0, 0, 6)
	s.backup(files)
	var good []int
	for range losses {
		had := len(files)
		good = append(good, len(s.ids))
		s.backup(join(files, folder(prose, 0, had, 5*had/2)))
		files = join(files, folder(noise, 0, had, 5*had/2))
		s.backup(files)
	}
	// Snapshots that cannot be read for a night keep their places too.
	id := s.commit(join(files, folder(prose, 0, len(files), len(files)+1)))
	unread, err := prepare(s.cat, s.tx, id).judge(t.Context(), trees{chunk.Map{}, chunk.Map{}})
	if err == nil {
		t.Fatal("a verdict needed no chunks")
	}
	for name, v := range map[string]record.Verdict{"read": s.last, "unread": unread} {
		for _, n := range good {
			left := uint8(many - (int(v.Backups) - n))
			if !slices.ContainsFunc(v.Keeps, func(k record.Kept) bool { return k.ID == s.ids[n] && k.Excused == left }) {
				t.Errorf("%s: after %s, snapshot %d is not kept for %d more backups", name, s.marks, n, left)
			}
		}
	}
}
