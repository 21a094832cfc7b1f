package night

import (
	"io/fs"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"github.com/meshvault/meshvault/test/lab/demand"
	"github.com/meshvault/meshvault/test/lab/links"
	"github.com/meshvault/meshvault/test/lab/mesh"
	"github.com/meshvault/meshvault/test/lab/proc"
)

// afterglow is how long bytes are still counted after the night: the last acknowledgements are part of its cost.
const afterglow = time.Second

func (r *run) sampleInterval() time.Duration {
	return max(100*time.Millisecond, r.Length/samplesPerNight)
}

// A meter measures what a night consumes, from the moment that it is started.
type meter struct {
	*run
	servers          proc.Usage
	watching, shaper time.Duration
	began            time.Time
	stored           int64
	counters         [][]links.Counters

	stop     func()
	timeline [][][]links.Counters // read every sampleInterval; complete once stop has returned
}

func (r *run) startMeter() *meter {
	m := &meter{run: r, began: time.Now(), stored: folderSize(r.tool.StoreDir()), stop: func() {}}
	if r.product != nil {
		for _, node := range r.product.Nodes() {
			node.ResetPeakMemory()
		}
	}
	r.signalProfilers(syscall.SIGUSR1)
	m.servers, m.watching = r.tool.Usage()
	if r.network == nil {
		return m
	}
	m.shaper, m.counters = r.network.CPU(), r.network.Counters()
	stopped := make(chan struct{})
	var sampling sync.WaitGroup
	sampling.Go(func() {
		for tick := time.Tick(r.sampleInterval()); ; {
			select {
			case <-tick:
				m.timeline = append(m.timeline, m.traffic())
			case <-stopped:
				return
			}
		}
	})
	m.stop = sync.OnceFunc(func() {
		close(stopped)
		sampling.Wait()
	})
	return m
}

// signalProfilers starts or ends the nodes' profiles, if they are wanted.
func (r *run) signalProfilers(signal syscall.Signal) {
	if r.Profiles != "" && r.product != nil {
		for _, node := range r.product.Nodes() {
			node.Signal(signal)
		}
	}
}

// traffic returns what the links have carried since the start.
func (m *meter) traffic() [][]links.Counters {
	if m.network == nil {
		return nil
	}
	now := m.network.Counters()
	for from := range now {
		for to := range now[from] {
			now[from][to] = now[from][to].Since(m.counters[from][to])
		}
	}
	return now
}

func totalBytes(traffic [][]links.Counters) (total int64) {
	for _, row := range traffic {
		for _, c := range row {
			total += c.Bytes
		}
	}
	return total
}

func (m *meter) readUsage(report *Report) {
	servers, watching := m.tool.Usage()
	m.signalProfilers(syscall.SIGUSR2)
	report.NodeCPU, report.WatchCPU = seconds(servers.CPU-m.servers.CPU), seconds(watching-m.watching)
	m.cpuAtDawn = servers.CPU
	report.PeakNodeMemory, report.DiskWritten = servers.PeakMemory, servers.Written-m.servers.Written
	if m.network != nil {
		report.ShaperCPU = seconds(m.network.CPU() - m.shaper)
	}
}

// readTraffic fills in what was sent and stored. The report must have its times.
func (m *meter) readTraffic(report *Report) {
	time.Sleep(afterglow)
	m.stop()
	traffic := m.traffic()
	report.Stored = folderSize(m.tool.StoreDir()) - m.stored
	if traffic == nil {
		return
	}
	report.WANBytes = totalBytes(traffic)
	report.WANPerCopy = report.WANBytes / int64(len(report.Hosts)*(len(traffic)-1))
	report.SentBound = round(demand.SlowestCut(m.ownShare(), func(set demand.Sites) int64 {
		return demand.SumInto(set, traffic, func(c links.Counters) int64 { return c.Bytes })
	}))
	m.Links.With(func(from, to int, s *links.Shape) {
		link := Link{From: mesh.SiteName(from), To: mesh.SiteName(to), Mbit: s.Mbit, Counters: traffic[from][to]}
		link.Utilisation = round(float64(link.Bytes) / s.BytesPerSecond() / max(report.Last, report.Drained))
		var before int64
		for _, sample := range m.timeline {
			link.Timeline = append(link.Timeline, int(100*float64(sample[from][to].Bytes-before)/s.BytesPerSecond()/m.sampleInterval().Seconds()+0.5))
			before = sample[from][to].Bytes
		}
		report.Links = append(report.Links, link)
	})
}

// folderSize adds up the sizes of the files in a folder, which may be changing.
func folderSize(dir string) (size int64) {
	_ = filepath.WalkDir(dir, func(_ string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			if info, err := entry.Info(); err == nil {
				size += info.Size()
			}
		}
		return nil
	})
	return size
}
