package night

import "testing"

func TestATrendComparesTheLastSixthWithTheSecond(t *testing.T) {
	var nights []*Report
	for n := 1; n <= 60; n++ {
		nights = append(nights, &Report{Night: n, NodeCPU: float64(n), Last: 2})
	}
	for count, want := range map[int]float64{60: round(55.5 / 15.5), 4: 2, 2: 2} {
		got := trendOf(nights[:count]).LateOverEarly
		if _, ofZero := got["wan_mb"]; got["node_cpu_s"] != want || got["last_s"] != 1 || ofZero {
			t.Errorf("%d nights give %v", count, got)
		}
	}
	if trend := trendOf(nights[:1]); trend != nil {
		t.Errorf("one night has the trend %v", trend)
	}
}
