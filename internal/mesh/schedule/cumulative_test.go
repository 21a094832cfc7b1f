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
		seal.Cumulative, seals = true, append(seals, seal)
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
