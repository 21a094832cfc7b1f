package detect

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/meshvault/meshvault/internal/format/manifest/manifesttest"
)

// attackedJob has lasting files beside a folder that rotates. An attack takes the lasting files, and the folder carries on.
type attackedJob struct {
	// The folder keeps so many days of so many files, whose size grows by a factor each night.
	days, daily int
	growth      float64
	// The lasting files have so many times the folder's bytes when the attack comes.
	lasting int
	weight  float64
	// The attack begins on some night and takes so many backups. It leaves a share of each file's size, in one of the remains.
	begins, steps    int
	share            float64
	remains, pattern string
}

var remains = map[string]content{
	"text":  prose,
	"noise": noise,
	"zip":   func(size int, seed ...int) string { return "PK\x03\x04" + noise(size, seed...) },
}

func oneOf[T any](random *rand.Rand, all ...T) T { return all[random.IntN(len(all))] }

func drawAttackedJob(seed int) attackedJob {
	r := rand.New(rand.NewPCG(uint64(seed), 0))
	return attackedJob{
		days: oneOf(r, 1, 2, 4, 100), daily: oneOf(r, 1, 3), growth: oneOf(r, 1, 1.1, 1.25),
		lasting: oneOf(r, 12, 24), weight: oneOf(r, 2.0, 3, 6),
		begins: oneOf(r, 5, 12), steps: oneOf(r, 1, 1, 2, 3), share: oneOf(r, 0, 0, 0.1, 0.3, 1),
		remains: oneOf(r, "text", "noise", "zip"), pattern: oneOf(r, "/d/%d.db", "/d/%d.db.locked", "/other/x%d"),
	}
}

func (j attackedJob) folder(n int) (files tree, bytes int) {
	files = tree{}
	for i := max(0, n+1-j.days) * j.daily; i < (n+1)*j.daily; i++ {
		size := int(300 * math.Pow(j.growth, float64(i/j.daily)))
		files[fmt.Sprintf("/spool/%d.log", i)], bytes = manifesttest.File(prose(size, i)), bytes+size
	}
	return files, bytes
}

func (j attackedJob) night(n int) tree {
	all, _ := j.folder(n)
	_, bytes := j.folder(j.begins)
	size := j.weight * float64(bytes) / float64(j.lasting)
	for i := range j.lasting {
		if n < j.begins+i%j.steps {
			all[fmt.Sprintf("/d/%d.db", i)] = manifesttest.File(prose(int(size), 0, i))
		} else if j.share > 0 {
			all[fmt.Sprintf(j.pattern, i)] = manifesttest.File(remains[j.remains](int(j.share*size), 1, i))
		}
	}
	return all
}

func TestUsualChangesDoNotExplainASuddenAttackAway(t *testing.T) {
	seeds := []int{362, 387, 471} // These are never flagged, and c806e23a keeps their last good snapshot.
	for seed := range 64 {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		j, s := drawAttackedJob(seed), newSite(t)
		for n := range j.begins + 14 {
			if s.backup(j.night(n)); n >= j.begins && !slices.Contains(s.kept(), j.begins-1) {
				t.Errorf("seed %d, %+v: after %s the snapshots %v are kept", seed, j, s.marks, s.kept())
				break
			}
		}
	}
}

func TestANightOfFailedDumpsCostsOneSnapshotForAWhileAndNoLastingFlag(t *testing.T) {
	s := newSite(t)
	for n := range 6 + many {
		if n == 5 {
			s.backup(folder(prose, 0, 0, 10))
		} else {
			s.backup(folder(noise, n, 0, 24))
		}
		if n == 10 {
			s.expect("soon after", ".+...s+++++", 4)
		}
	}
	if len(s.kept()) > 0 {
		t.Errorf("after %s the snapshots %v are kept", s.marks, s.kept())
	}
}
