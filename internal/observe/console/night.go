package console

import (
	"fmt"
	"strings"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/observe/report"
)

// The size of a chart, which the page stretches.
const chartWidth, chartHeight = 600, 60

// nightCharts draws each site's night, on one axis of time.
type nightCharts struct {
	From, To time.Time
	Sites    []nightChart
}

type nightChart struct {
	Site, Words string
	// Arrived and Known are the points of two polygons: what had come, and that with what was known to be missing.
	Arrived, Known string
}

func drawNights(sites []api.SiteReport, now time.Time) (charts nightCharts) {
	nights := report.Nights(sites)
	histories := make([][]api.NightPoint, len(nights))
	oldest, newest := time.Duration(0), time.Duration(1<<62)
	for i, n := range nights {
		if n.Replication != nil && len(n.Replication.Night.History) > 0 {
			h := n.Replication.Night.History
			histories[i], oldest, newest = h, max(oldest, h[0].Age), min(newest, h[len(h)-1].Age)
		}
	}
	if oldest > newest {
		charts.From, charts.To = now.Add(-oldest), now.Add(-newest)
	}
	for i, n := range nights {
		chart := nightChart{Site: n.Site, Words: report.DescribeNight(n, now.UTC())}
		if h := histories[i]; len(h) > 0 && oldest > newest {
			chart.Arrived = polygon(h, oldest, newest, func(p api.NightPoint) int64 { return p.Arrived })
			chart.Known = polygon(h, oldest, newest, func(p api.NightPoint) int64 { return p.Arrived + p.Left })
		}
		charts.Sites = append(charts.Sites, chart)
	}
	return charts
}

// polygon returns the area under a value, which stays level after the last point.
func polygon(history []api.NightPoint, oldest, newest time.Duration, value func(api.NightPoint) int64) string {
	top := int64(1)
	for _, p := range history {
		top = max(top, p.Arrived+p.Left)
	}
	var points strings.Builder
	add := func(age time.Duration, bytes int64) {
		fmt.Fprintf(&points, "%.1f,%.1f ", chartWidth*float64(oldest-age)/float64(oldest-newest), chartHeight*(1-float64(bytes)/float64(top)))
	}
	add(history[0].Age, 0)
	for _, p := range history {
		add(p.Age, value(p))
	}
	add(newest, value(history[len(history)-1]))
	add(newest, 0)
	return points.String()
}
