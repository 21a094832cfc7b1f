package workload

// RealNightEdits is about how many chunks of its disks the real-night workload edits each night, at scale 1.
const RealNightEdits = 1000

// realNight has, at scale 1, a thousandth of the bytes that Halvard Freight's links carry in a night, on 120 hosts.
// Half of Halvard's new chunks are taken to be noise, which is nearly all of those bytes. The other half are edits,
// for which a sample stands: a thousandth of them, as far apart as these, would need 25 GB of disks.
func realNight(l *layout) {
	const diskBytes = 1000 * mb
	count := func(hosts int) int { return min(hosts, l.size(10*float64(hosts))) } // A tiny fleet has fewer.
	for i, h := range l.hosts("media", count(60), 0.8) {
		m := media{h.path("scans"), 0, l.size(1650 * mb * h.share), l.size(20 * mb * h.share), l.fork()}
		l.add(h, &lightHistory{m, night(l.cfg.History)})
		l.Hosts[i].Slow, l.Hosts[i].Noise = true, int64(m.nightly) // These are the first hosts.
	}
	for _, h := range l.hosts("disk", count(8), 0.5) {
		d := l.scatteredDisk(h, diskBytes*h.share, diskBytes/RealNightEdits)
		d.heat(l, d.edits*3/4)
		l.add(h, d)
	}
	for _, h := range l.hosts("web", count(12), 1) {
		l.add(h, &logs{h.path("log"), l.size(20 * mb * h.share), l.corpus})
	}
	for _, h := range l.hosts("dev", count(40), 0.7) {
		l.add(h, l.tree(h, 4000*h.share, 0.03))
	}
}

// lightHistory is media of which the nights before until write a twentieth, since no later night needs them.
type lightHistory struct {
	media
	until night
}

func (h *lightHistory) plan(n night) []task {
	m := h.media
	if n < h.until {
		m.nightly = 1 + m.nightly/20
	}
	m.first = m.nightly
	return m.plan(n)
}
