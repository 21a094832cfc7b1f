package schedule

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

func TestABucketKeepsUpDuringANight(t *testing.T) {
	t.Parallel()
	m := newMesh(t, 4)
	m.warm()
	for host := range 400 {
		m.after(time.Duration(host)*100*time.Millisecond, func() { m.backUp(host%4, fmt.Sprint("host", host), m.data((2+host*37%59)*mib)) })
	}
	var logs []part
	var seals []*snapshot
	for range 120 {
		logs = slices.Concat(logs, guessed(m.data(16*mib), 0.25))
		seal := m.save(0, "bucket", logs)
		seal.Cumulative, seal.Growth, seals = true, 16*mib, append(seals, seal)
		m.publish(seal)
		m.runFor(time.Second / 2)
	}
	m.finish(seals[len(seals)-1])
	var slowest time.Duration
	for site := range m.sites {
		shown := m.since()
		for _, seal := range slices.Backward(seals) {
			if at := seal.listed[site]; at > 0 {
				shown = min(shown, at)
			}
			slowest = max(slowest, shown-seal.listed[0])
		}
	}
	within(t, "the slowest write", slowest, time.Second, 30)
}

// archive is a bucket at site 0 that gains a log with each seal.
type archive struct {
	logs  []part
	seals []*snapshot
}

const logSize = 2 * mib

func (a *archive) seal(m *mesh) *snapshot {
	a.logs = slices.Concat(a.logs, m.data(logSize))
	seal := m.save(0, "bucket", a.logs)
	seal.Cumulative, seal.Growth, a.seals = true, logSize, append(a.seals, seal)
	return seal
}

// atRisk returns the bytes that have reached site 1, and are in no seal that it lists.
func (a *archive) atRisk(m *mesh) (bytes int64) {
	for _, p := range a.logs {
		if _, held := m.sites[1].held[p.ID]; held {
			bytes += int64(p.moved)
		}
	}
	for _, seal := range slices.Backward(a.seals) {
		if seal.listed[1] > 0 {
			return bytes - seal.Bytes
		}
	}
	return bytes
}

func TestLittleOfWhatHasCrossedIsInNoListedSeal(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ backlog, eachSecond int }{
		"after a cut":                   {backlog: 400},
		"while writes outrun the link":  {eachSecond: 10},
		"after a cut, with more writes": {backlog: 400, eachSecond: 2},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m, a := pair(t), &archive{}
			for range c.backlog {
				m.publish(a.seal(m))
			}
			for range 60 {
				for range c.eachSecond {
					m.publish(a.seal(m))
				}
				m.runFor(time.Second)
				if lost := TimeFor(a.atRisk(m), m.mbit[0][1]*1e6/8); lost > 2*stepTime {
					t.Fatalf("the loss of the origin would undo %v of transfer", lost)
				}
			}
			last := a.seals[len(a.seals)-1]
			within(t, "the whole bucket", time.Minute+m.finish(last), m.bound(last), 1.2)
		})
	}
}

func TestTheStepsOfABacklogDoNotPassForSmall(t *testing.T) {
	t.Parallel()
	m, a := pair(t), &archive{}
	for range 1500 {
		m.publish(a.seal(m))
	}
	m.runFor(20 * time.Second)
	tonight := m.backUp(0, "host", m.data(30*mib))
	within(t, "tonight's backup", m.finish(tonight), m.bound(tonight), 1.5)
}
