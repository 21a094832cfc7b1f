package workload

import (
	"math/rand/v2"
	"path/filepath"
)

// estate has the ratios of Halvard Freight: 32 hosts with 10 GB, of which a tenth is unique and
// about 0.3% is new each night. Its size stays nearly the same, so that only its history grows.
func estate(l *layout) {
	l.add(host{}, &failovers{fleet: l.Workload, rng: l.fork()})
	packages := newDistribution(filepath.Join(l.cfg.Dir, "packages"), l.size(330*mb), l.corpus, l.fork())
	l.add(host{}, packages)
	// A tenth of the hosts are patched on the first night, three tenths on the second and the rest on the third.
	delays, installed := [...]night{2, 1, 2, 0, 2, 1, 2, 2, 1, 2}, 0
	role := func(name string, n int, own func(host) part) {
		for _, h := range l.hosts(name, n, 1.3) {
			l.add(h, packages.install(h.path("opt"), delays[installed%len(delays)]))
			l.add(h, own(h))
			installed++
		}
	}
	steady := func(f format, first, nightly float64) func(host) part {
		return func(h host) part {
			d := l.documents(h, f, first, nightly)
			d.steady = true
			return d
		}
	}
	role("db", 3, func(h host) part {
		return &database{dir: h.path("db"), bytes: l.size(50 * mb * h.share), churn: 0.0002, growth: 0.0001, corpus: l.corpus}
	})
	role("scans", 3, steady(scans, 240*mb, 10*mb))
	role("photos", 1, steady(photos, 60*mb, 2*mb))
	role("office", 5, steady(officeFiles, 120*mb, 4*mb))
	role("mail", 2, func(h host) part { return l.maildir(h, 8000, 0.01) })
	role("web", 8, func(h host) part { return &logs{h.path("log"), l.size(4 * mb * h.share), l.corpus} })
	role("dev", 4, func(h host) part { return l.tree(h, 3000*h.share, 0.005) })
	role("quiet", 6, func(h host) part { return l.tree(h, 600*h.share, 0) })
}

// failovers has one host in every five nights back up to the next site, for two nights.
type failovers struct {
	fleet      *Workload
	rng        *rand.Rand
	host, home int
}

func (f *failovers) plan(n night) []task {
	switch hosts, cfg := f.fleet.Hosts, f.fleet.cfg; {
	case cfg.Only != nil: // Hosts on separate machines stay where their machine is.
	case n%5 == 3:
		f.host = skewed(f.rng, len(hosts))
		f.home = hosts[f.host].Site
		hosts[f.host].Site = (f.home + 1) % cfg.Sites
	case n%5 == 0 && n > 0:
		hosts[f.host].Site = f.home
	}
	return nil
}
