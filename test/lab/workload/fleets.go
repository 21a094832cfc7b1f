package workload

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"path/filepath"
)

const (
	kb = 1000
	mb = 1000 * kb
)

// A fleet is one kind of workload. Its sizes are those at scale 1.
type fleet struct {
	largestFile int // of the real files that it copies
	lay         func(*layout)
}

func fleets() map[string]fleet {
	return map[string]fleet{
		"mixed":          {256 * kb, mixed},
		"mixed-gzip":     {256 * kb, mixedGzip},
		"databases":      {64 * kb, databases},
		"databases-gzip": {64 * kb, databasesGzip},
		"estate":         {256 * kb, estate},
		"images":         {64 * kb, images},
		"machines":       {64 * kb, machines},
		"scattered":      {64 * kb, scattered},
		"hot-blocks":     {64 * kb, hotBlocks},
		"halvard":        {256 * kb, halvard},
		"real-night":     {64 * kb, realNight},
		"packed":         {2 * mb, packed},
		"packed-large":   {2 * mb, packedLarge},
		"archives":       {64 * kb, archives},
		"bulk":           {64 * kb, bulk},
		"small-files":    {24 * kb, smallFiles},
		"incompressible": {64 * kb, incompressible},
		"exports":        {64 * kb, exports},
		"small-hosts":    {24 * kb, smallHosts},
		"tiny":           {24 * kb, tiny},
		"unchanged":      {64 * kb, unchanged},
	}
}

// mixed is 48 hosts in seven roles. A few of each role do most of its work.
func mixed(l *layout) { mixedFleet(l, 360*mb, 90*mb, false) }

// mixedGzip has as many bytes for the links, of which a fifth are gzipped logs and dumps.
func mixedGzip(l *layout) { mixedFleet(l, 270*mb, 250*mb, true) }

// dumpCompressor gives every third host one.
func dumpCompressor(zipped bool, rank int) compressor {
	if all := compressors(); zipped && rank%3 == 1 {
		return all[rank/3%len(all)]
	}
	return compressor{}
}

func mixedFleet(l *layout, nightlyMedia, dailyLogs float64, zipped bool) {
	for rank, h := range l.hosts("db", 8, 0.7) {
		l.add(h, &database{
			dir: h.path("db"), bytes: l.size(260 * mb * h.share), churn: 0.025, growth: 0.02, corpus: l.corpus, zip: dumpCompressor(zipped, rank),
		})
	}
	for rank, h := range l.hosts("media", 8, 1) {
		if rank%3 == 2 {
			l.add(h, &media{h.path("video"), l.size(60 * mb * h.share), l.size(nightlyMedia * h.share), l.size(20 * mb * h.share), l.fork()})
		} else {
			l.add(h, l.documents(h, [...]format{scans, photos}[rank%3], 60*mb, nightlyMedia))
		}
	}
	for _, h := range l.hosts("office", 2, 1) {
		l.add(h, l.documents(h, officeFiles, 100*mb, 15*mb))
	}
	for _, h := range l.hosts("mail", 2, 1) {
		l.add(h, l.maildir(h, 16_000, 0.05))
	}
	servers := l.hosts("web", 12, 1)
	for _, h := range servers {
		l.add(h, &logs{h.path("log"), l.size(dailyLogs * h.share), l.corpus})
		l.add(h, l.tree(h, 200, 0.01))
	}
	desks := l.hosts("dev", 12, 1)
	for _, h := range desks {
		l.add(h, l.tree(h, 24000*h.share, 0.03))
	}
	for _, h := range l.hosts("quiet", 4, 0.5) {
		l.add(h, l.tree(h, 4000*h.share, 0.002))
	}

	v := newVendor(filepath.Join(l.cfg.Dir, "vendor"), l.size(60*mb), l.rng.IntN(len(features())))
	l.add(host{}, v)
	for i, h := range append(servers, desks[:4]...) {
		s := &software{vendor: v, path: func(program string, n night) string {
			return h.path([...]string{
				"bin/" + program,
				fmt.Sprintf("opt/tools-1.%d/%s", n, program),
				fmt.Sprintf("lib/%s-1.%d", program, n),
			}[i%3])
		}}
		for _, p := range l.rng.Perm(len(v.programs))[:1+len(v.programs)/3] {
			s.programs = append(s.programs, v.programs[p])
		}
		l.add(h, s)
	}
}

func databases(l *layout) { databaseFleet(l, 760*mb, false) }

// databasesGzip has about as many bytes for the links, of which over half are gzipped dumps.
func databasesGzip(l *layout) { databaseFleet(l, 320*mb, true) }

func databaseFleet(l *layout, bytes float64, zipped bool) {
	for rank, h := range l.hosts("db", 16, 0.6) {
		l.add(h, &database{
			dir: h.path("db"), bytes: l.size(bytes * h.share), churn: 0.02, growth: 0.06, corpus: l.corpus, zip: dumpCompressor(zipped, rank),
		})
	}
}

func smallFiles(l *layout) {
	for _, h := range l.hosts("files", 11, 0.7) {
		l.add(h, l.tree(h, 220_000*h.share, 0.035))
	}
	mail := l.hosts("mail", 1, 0)[0]
	l.Hosts[len(l.Hosts)-1].HugeFolder = true
	l.add(mail, l.maildir(mail, 80_000, 0.05))
}

// incompressible has 85% of the bytes in one snapshot. Its hosts are at the third
// site, whose slowest link is the fastest: the best case for a tool that doesn't relay.
func incompressible(l *layout) {
	for i, share := range []float64{0.85, 0.08, 0.05, 0.02} {
		h := l.host(fmt.Sprintf("media-%02d", i), min(2, l.cfg.Sites-1), share)
		l.add(h, &media{h.path("video"), l.size(20 * mb * share), l.size(1000 * mb * share), l.size(250 * mb * share), l.fork()})
	}
}

// exports is hosts whose nights share nothing, so that none needs an earlier one.
func exports(l *layout) {
	for _, h := range l.hosts("export", 16, 0.7) {
		l.add(h, &export{h.path("out/archive.enc"), l.size(400 * mb * h.share)})
	}
}

// smallHosts grows with the scale in the number of hosts, not in their size.
func smallHosts(l *layout) {
	l.Parallel = 200
	for _, h := range l.hosts("kiosk", l.size(1200), 0) {
		l.add(h, &inbox{h.path("spool"), about(l.rng, 60*kb), l.corpus})
	}
}

// tiny is so little that a night is only its round trips and its waits for the disks.
func tiny(l *layout) {
	for _, h := range l.hosts("meter", 4, 0) {
		l.add(h, &export{h.path("out/reading.enc"), 4 * kb})
	}
}

func unchanged(l *layout) {
	for _, h := range l.hosts("idle", 48, 1) {
		l.add(h, l.tree(h, 24000*h.share, 0))
	}
}

// A layout adds hosts and their parts to a workload.
type layout struct {
	*Workload
	corpus *corpus
	checks []func(context.Context) error // that the parts can be made on this machine
}

type host struct {
	Host
	share float64 // of the work of its role
}

func (h host) path(name string) string { return filepath.Join(h.Dir, name) }

// hosts adds n hosts whose shares follow Zipf's law with the given exponent. Each
// goes to the site that is furthest below its share of the role: 10:5:3:2 for four sites.
func (l *layout) hosts(role string, n int, exponent float64) []host {
	var total float64
	for rank := range n {
		total += math.Pow(float64(rank+1), -exponent)
	}
	hosts, load := make([]host, n), make([]float64, l.cfg.Sites)
	for rank := range hosts {
		share := math.Pow(float64(rank+1), -exponent) / total
		fullness := func(site int) float64 { return (load[site] + share/2) / [...]float64{10, 5, 3, 2}[min(site, 3)] }
		site := 0
		for other := range load {
			if fullness(other) < fullness(site) {
				site = other
			}
		}
		load[site] += share
		hosts[rank] = l.host(fmt.Sprintf("%s-%02d", role, rank), site, share)
	}
	return hosts
}

func (l *layout) host(name string, site int, share float64) host {
	h := Host{Name: name, Site: site, Dir: filepath.Join(l.cfg.Dir, "hosts", name)}
	l.Hosts = append(l.Hosts, h)
	return host{h, share}
}

func (l *layout) add(h host, p part) { l.parts = append(l.parts, placed{p, h.Host}) }

func (l *layout) tree(h host, files, churn float64) *tree {
	return &tree{dir: h.path("home"), files: l.size(files), churn: churn, corpus: l.corpus, rng: l.fork()}
}

// documents and maildir take the sizes of a whole role, and give the host its share.
func (l *layout) documents(h host, f format, first, nightly float64) *documents {
	return &documents{dir: h.path("share"), format: f, first: l.size(first * h.share), nightly: l.size(nightly * h.share), corpus: l.corpus, rng: l.fork()}
}

func (l *layout) maildir(h host, messages, churn float64) *maildir {
	return &maildir{dir: h.path("cur"), messages: l.size(messages * h.share), churn: churn, corpus: l.corpus}
}

func (l *layout) size(atScaleOne float64) int { return max(1, int(atScaleOne*l.cfg.Scale)) }

func (l *layout) fork() *rand.Rand { return rand.New(rand.NewPCG(l.rng.Uint64(), 0)) }
