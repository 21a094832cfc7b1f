package night

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/meshvault/meshvault/test/lab/mesh"
	"github.com/meshvault/meshvault/test/lab/spindle"
	"github.com/meshvault/meshvault/test/lab/tools"
)

const (
	// windowsExpire is how long it takes nodes to let go of what they have read from their spindles.
	windowsExpire = 7 * time.Second
	// flashShare is how many times as large as its data folder a node's disks are.
	flashShare = 20
)

// Disks says what the nodes store on, and what to measure of that.
type Disks struct {
	Spindles  string // as in mesh.Config
	SizeMiB   int64
	FlashMiB  int64         // if not zero, about how much flash each node has for shards
	ColdFlash bool          // whether other data pushes the hosts' out of flash before each measurement
	Slowdown  int           // if not zero, multiplies the time that all their work takes
	Settle    time.Duration // how long after the night its work is still counted
	Restores  int           // how many of the largest hosts have their restores timed
}

// DiskReport holds the figures of the spindles.
type DiskReport struct {
	Night      *SpindleWork   `json:"spindles,omitempty"`
	Settled    *SpindleWork   `json:"spindles_settled,omitempty"`
	SettledCPU float64        `json:"node_cpu_settled_s,omitempty"`
	Flash      int64          `json:"fullest_flash_bytes,omitempty"`
	Timed      []TimedRestore `json:"timed_restores,omitempty"`
}

// SpindleWork is what all spindles did in some period.
type SpindleWork struct {
	spindle.Work
	Kept    int64   `json:"kept_bytes"`
	Busiest float64 `json:"busiest_s"` // how long the busiest one worked
}

// TimedRestore is one restore that had the site to itself, and began with nothing in the page cache.
type TimedRestore struct {
	Host     string       `json:"host"`
	Site     string       `json:"site"`
	Bytes    int64        `json:"bytes"`
	Seconds  float64      `json:"seconds"`
	Spindles *SpindleWork `json:"spindles,omitempty"`
}

// A diskMeter holds the readings from which a period is measured.
type diskMeter struct {
	spindles []Disk
	work     []spindle.Work
	used     []int64
	cpu      time.Duration
}

func (r *run) limitFlash() (err error) {
	if r.product == nil || r.Disks.FlashMiB == 0 {
		return nil
	}
	for _, node := range r.product.Nodes() {
		err = errors.Join(err, r.diskOf(node).LimitFlash(r.Disks.FlashMiB))
	}
	return err
}

// LimitFlash puts a sparse file into a node's data folder, which the node counts against its flash.
// Otherwise the flash that goes with a large spindle would hold all of the lab's data.
// The file shrinks as the node's log and index grow, since those would soon fill so small a flash.
func LimitFlash(node *mesh.Node, mib int64) error {
	capacity, err := node.Spindle.Capacity()
	if err != nil {
		return err
	}
	metadata := folderSize(node.DataDir) - folderSize(ballastOf(node)) - folderSize(filepath.Join(node.DataDir, "flash"))
	ballast, err := os.OpenFile(ballastOf(node), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(ballast.Truncate(Ballast(capacity, metadata, mib)), ballast.Close())
}

// Ballast returns the size of the file that leaves a node mib of flash, given the bytes of its disks and
// of the rest of its data folder. With a mib of zero, the node has all its flash.
func Ballast(capacity, metadata, mib int64) int64 {
	if mib == 0 {
		return 0
	}
	allowed := capacity / flashShare * 15 / 16 // A node leaves a sixteenth unused.
	return max(0, allowed-metadata-mib<<20)
}

func ballastOf(node *mesh.Node) string { return filepath.Join(node.DataDir, "ballast") }

// flushFlash backs up more noise than a site's flash holds, as the nights of many other hosts would.
func (r *run) flushFlash(ctx context.Context) error {
	if !r.Disks.ColdFlash {
		return nil
	}
	for _, node := range r.product.Nodes() {
		r.diskOf(node).Pace(false)
	}
	site := r.product.Sites[0]
	size := fmt.Sprint(cmp.Or(r.Disks.FlashMiB<<20, r.Disks.SizeMiB<<20/flashShare) * int64(len(site.Nodes)))
	err := site.Ask(ctx, nil, "backup", "--host", "filler", "--wait-for", "all", "--stdin-filename", "noise",
		"--stdin-from-command", "--", "head", "-c", size, "/dev/urandom")
	return cmp.Or(err, sleep(ctx, windowsExpire))
}

// startDisks empties the page cache of the data on some sites' spindles, or on all, and has them take their time.
func (r *run) startDisks(sites ...int) (*diskMeter, error) {
	cold := &diskMeter{}
	if r.product == nil {
		return cold, nil
	}
	for _, node := range r.product.Nodes() {
		if r.Disks.Spindles != "" && (sites == nil || slices.Contains(sites, node.Site.Index)) {
			cold.spindles = append(cold.spindles, r.diskOf(node))
		}
	}
	if err := cold.chill(); err != nil {
		return nil, err
	}
	for _, s := range cold.spindles {
		s.Crawl(r.Disks.Slowdown)
	}
	cold.pace(true)
	m := meterOf(cold.spindles)
	servers, _ := r.tool.Usage()
	m.cpu = servers.CPU
	return m, nil
}

// meterOf counts the work of some spindles from now on.
func meterOf(spindles []Disk) *diskMeter {
	m := &diskMeter{spindles: spindles}
	for _, s := range spindles {
		m.work = append(m.work, s.Work())
		m.used = append(m.used, s.Used())
	}
	return m
}

func (m *diskMeter) pace(on bool) {
	for _, s := range m.spindles {
		s.Pace(on)
	}
}

// chill empties the page cache of the spindles' data, and leaves them fast.
func (m *diskMeter) chill() error {
	m.pace(false)
	var group errgroup.Group
	for _, s := range m.spindles {
		group.Go(s.Chill)
	}
	return group.Wait()
}

// each returns every spindle's work since the start.
func (m *diskMeter) each() (all []spindle.Work) {
	for i, s := range m.spindles {
		all = append(all, s.Work().Plus(-1, m.work[i]))
	}
	return all
}

// read returns the work since the start, or nil if there are no spindles.
func (m *diskMeter) read() *SpindleWork {
	if len(m.spindles) == 0 {
		return nil
	}
	all := &SpindleWork{}
	for i, work := range m.each() {
		all.Work = all.Plus(1, work)
		all.Kept += m.spindles[i].Used() - m.used[i]
		all.Busiest = max(all.Busiest, seconds(work.Time()))
	}
	return all
}

// measureDisks is called as the night ends.
func (r *run) measureDisks(ctx context.Context, m *diskMeter, report *DiskReport) error {
	report.Night = m.read()
	if r.Disks.Settle > 0 {
		if err := sleep(ctx, r.Disks.Settle); err != nil {
			return err
		}
		servers, _ := r.tool.Usage()
		report.Settled, report.SettledCPU = m.read(), seconds(servers.CPU-m.cpu)
	}
	if r.product != nil && r.Disks.Spindles == "shards" {
		for _, node := range r.product.Nodes() {
			report.Flash = max(report.Flash, folderSize(node.DataDir)-folderSize(ballastOf(node)))
		}
	}
	return nil
}

func (r *run) timeRestores(ctx context.Context, snapshots []tools.Snapshot) (all []TimedRestore, err error) {
	for _, s := range largest(snapshots, r.Disks.Restores) {
		if err := r.flushFlash(ctx); err != nil {
			return nil, err
		}
		for _, site := range []int{s.Host.Site, (s.Host.Site + 1) % len(r.Links)} {
			timed, err := r.timeRestore(ctx, s, site)
			if err != nil {
				return nil, err
			}
			all = append(all, timed)
		}
	}
	return all, nil
}

// largest returns n snapshots: the largest of each kind of host, and then the largest of the rest.
func largest(snapshots []tools.Snapshot, n int) []tools.Snapshot {
	if n == 0 {
		return nil
	}
	sizes := map[string]int64{}
	for _, s := range snapshots {
		sizes[s.ID] = folderSize(s.Host.Dir)
	}
	slices.SortFunc(snapshots, func(a, b tools.Snapshot) int { return cmp.Compare(sizes[b.ID], sizes[a.ID]) })
	var firsts, others []tools.Snapshot
	seen := map[string]bool{}
	for _, s := range snapshots {
		if kind := strings.TrimRight(s.Host.Name, "0123456789"); seen[kind] {
			others = append(others, s)
		} else {
			seen[kind] = true
			firsts = append(firsts, s)
		}
	}
	return append(firsts, others...)[:min(n, len(snapshots))]
}

func (r *run) timeRestore(ctx context.Context, s tools.Snapshot, site int) (timed TimedRestore, err error) {
	scratch, err := os.MkdirTemp(r.HostDir, "restore-")
	if err != nil {
		return timed, err
	}
	if !r.Disks.ColdFlash { // Flushing has taken as long.
		if err := sleep(ctx, windowsExpire); err != nil {
			return timed, err
		}
	}
	m, err := r.startDisks(site)
	if err != nil {
		return timed, err
	}
	start := time.Now()
	if _, err := r.tool.Restore(ctx, s, site, scratch); err != nil {
		return timed, err
	}
	timed = TimedRestore{Host: s.Host.Name, Site: mesh.SiteName(site), Seconds: seconds(time.Since(start)), Spindles: m.read(), Bytes: folderSize(scratch)}
	return timed, os.RemoveAll(scratch)
}

func (w *SpindleWork) print(label string, line func(label, format string, args ...any)) {
	if w != nil {
		line(label, "busiest %.2f s; in all %d reads of %d MB, %d writes of %d MB, %d flushes; %d MB more kept",
			w.Busiest, w.Reads, w.Read/1e6, w.Writes, w.Written/1e6, w.Flushes, w.Kept/1e6)
	}
}

func (d *DiskReport) print(line func(label, format string, args ...any)) {
	d.Night.print("spindles", line)
	d.Settled.print("  settled", line)
	if d.SettledCPU > 0 {
		line("  settled", "nodes' CPU %.1f s", d.SettledCPU)
	}
	if d.Flash > 0 {
		line("flash", "%d MB at the fullest node", d.Flash/1e6)
	}
	for _, t := range d.Timed {
		line("restore", "%s at %s: %d MB in %.2f s, %.0f MB/s", t.Host, t.Site, t.Bytes/1e6, t.Seconds, float64(t.Bytes)/1e6/t.Seconds)
		t.Spindles.print("  spindles", line)
	}
}
