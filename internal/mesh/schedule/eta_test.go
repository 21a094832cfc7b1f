package schedule

import (
	"fmt"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/record"
)

func TestTheEstimateCountsOnlyLinksWhoseSitesHaveTheData(t *testing.T) {
	t.Parallel()
	m := newMesh(t, 3)
	m.setRate(0, 2, 8)
	m.warm()
	m.setRate(0, 1, 0)
	snap := m.backUp(0, "h", m.data(100*mib))
	m.runFor(20 * time.Second)
	eta, began := m.sites[2].Progress(m.now).ETA, m.since()
	took := m.runUntil(func() bool { return snap.listed[2] > 0 }) - began
	within(t, "the rest", took, eta, 1.2)
	within(t, "the estimate", eta, took, 1.2)
}

// sharing gives segments the same chunks as any others that get the same content.
func sharing(parts []part, content string) []part {
	for i := range parts {
		parts[i].Segment.Names = []chunk.Name{chunk.Sum(fmt.Append(nil, content, i))}
	}
	return parts
}

func TestEstimatesAreWithinAThirdOfTheEnd(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		// mbit is between sites 0 and 1, 0 and 2, and 1 and 2. mib is what sites 0 and 1 take.
		mbit    [3]float64
		mib     [2]int
		siteCap float64
		// shown is the least share of the time in which site 2 must give an estimate.
		shown float64
	}{
		"uneven":   {[3]float64{100, 20, 4}, [2]int{1000, 500}, 0, 0.8},
		"lopsided": {[3]float64{0, 40, 8}, [2]int{700, 700}, 0, 0.3},
		"relay":    {[3]float64{10, 10, 100}, [2]int{1500, 0}, 0, 0.8},
		"cap":      {[3]float64{100, 100, 100}, [2]int{1000, 500}, 3e6, 0.8},
		"short":    {[3]float64{100, 10, 2}, [2]int{60, 30}, 0, 0.2},
		"idle cap": {[3]float64{100, 2, 2}, [2]int{200, 100}, 1e7, 0.8},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := newMesh(t, 3)
			m.setRate(0, 1, c.mbit[0])
			m.setRate(0, 2, c.mbit[1])
			m.setRate(1, 2, c.mbit[2])
			m.sites[2].Cap(c.siteCap)
			first, second := m.backUp(0, "a", m.data(c.mib[0]*mib)), m.backUp(1, "b", m.data(c.mib[1]*mib+1))
			estimates := map[time.Duration]time.Duration{}
			for first.listed[2] == 0 || second.listed[2] == 0 {
				m.runFor(time.Second)
				estimates[m.since()] = m.sites[2].Progress(m.now).ETA
			}
			shown, end := 0.0, max(first.listed[2], second.listed[2])
			for at, eta := range estimates {
				if eta == 0 {
					continue
				}
				if shown++; (eta - (end - at)).Abs() > (end-at)/3 {
					t.Errorf("with %v to go the estimate was %v", end-at, eta)
				}
			}
			if shown /= float64(len(estimates)); shown < c.shown {
				t.Errorf("there was an estimate for only %.2f of the time", shown)
			}
			t.Logf("there was an estimate for %.2f of %v", shown, end)
		})
	}
}

func TestThereIsNoEstimateWhileTheEndCannotBeKnown(t *testing.T) {
	t.Parallel()
	for name, upset := range map[string]func(*mesh){
		"the link is cut":           func(m *mesh) { m.setRate(0, 1, 0) },
		"a backup outruns the link": func(m *mesh) { m.backUpOver(0, "b", m.data(100*mib), 30*time.Second) },
		"snapshots take longer than bytes": func(m *mesh) {
			m.sites[1].addUnchecked(10_000, Snapshot{Cost: 1})
		},
		"a snapshot's parent has expired": func(m *mesh) { m.sites[1].addUnchecked(1, Snapshot{Cost: 1, Unbounded: true}) },
	} {
		m := newMesh(t, 2)
		m.setRate(0, 1, 8)
		m.backUp(0, "a", m.data(100*mib))
		m.runFor(30 * time.Second)
		before := m.sites[1].Progress(m.now).ETA
		upset(m)
		m.runFor(5 * time.Second)
		if after := m.sites[1].Progress(m.now).ETA; before == 0 || after != 0 {
			t.Errorf("when %s, the estimate goes from %v to %v", name, before, after)
		}
	}
}

// addUnchecked gives the site so many pending snapshots whose turn never comes.
func (s *site) addUnchecked(n int, like Snapshot) {
	like.MadeAt, like.Sites = "0", []string{"0"}
	for i := range n {
		s.byID.put(record.ID(chunk.Sum(fmt.Append(nil, i))), &Transfer{Snapshot: like, stage: queued})
	}
}

func TestAChunkThatSeveralSnapshotsLackCountsOnce(t *testing.T) {
	t.Parallel()
	m := newMesh(t, 2)
	m.setRate(0, 1, 0.1)
	for host := range 10 {
		m.backUp(0, fmt.Sprint(host), sharing(m.data(20*mib), "update"))
	}
	m.runFor(2 * time.Second)
	if p := m.sites[1].Progress(m.now); !p.Sized || (p.Points[len(p.Points)-1].Left+mib/2)/mib != 20 {
		t.Errorf("the progress is %+v", p)
	}
}

func TestTheNightsRecordIsBoundedAndEnds(t *testing.T) {
	t.Parallel()
	var n night
	now := epoch
	n.heardOf(now, 1)
	for ; now.Sub(epoch) < 2*nightSpan; now = now.Add(10 * time.Second) {
		n.note(now, 1)
	}
	if len(n.samples) > 1000 || !n.tonight(now)[0].at.Equal(epoch) {
		t.Errorf("there are %d samples, from %v", len(n.samples), n.samples[0].at)
	}
	if n.behind = (time.Time{}); len(n.tonight(now.Add(nightSpan))) > 0 {
		t.Error("the night has not ended")
	}
}
