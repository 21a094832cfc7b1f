package schedule

import (
	"strconv"
	"testing"
	"time"
)

func TestSmallSnapshotsOfHistoryShareTheirSlots(t *testing.T) {
	t.Parallel()
	for cost, want := range map[int64]int{smallNeed - 1: 1024, smallNeed: 256} {
		m := newMesh(t, 2)
		for host := range 2 * want {
			for range 2 {
				m.save(0, strconv.Itoa(host), m.data(1000)).Cost = cost
			}
		}
		m.publish(m.snapshots...)
		most := 0
		m.every(tick, func() {
			started := 0
			for _, transfer := range m.sites[1].byID.all() {
				if transfer.class == history && transfer.stage == active {
					started++
				}
			}
			most = max(most, started)
		})
		if took := m.finish(m.snapshots...); most != want || took > time.Minute {
			t.Errorf("%d snapshots of %d bytes were under way at once, want %d; all took %v", most, cost, want, took)
		}
	}
}
