package metrics

import (
	"context"
	"sync"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/observe/report"
	"github.com/meshvault/meshvault/internal/rpc"
)

// siteCollector turns a fresh status into gauges. Every node reports its whole
// site, so that no figure goes missing with a node.
type siteCollector struct {
	mux    *rpc.Mux
	status *api.SiteStatus
	hosts  *api.HostReport
}

// survey finds out how the site is, for the caller in ctx.
func (c Config) survey(ctx context.Context) (siteCollector, error) {
	ctx, cancel := context.WithTimeout(ctx, scrapePatience)
	defer cancel()
	// The hosts are judged meanwhile, since that too may wait for nodes that are down.
	found := siteCollector{mux: c.Mux}
	var judging sync.WaitGroup
	judging.Go(func() { found.hosts = c.Hosts(ctx, maxAge) })
	s, err := c.Status(ctx)
	if err != nil || s.Leader == "" {
		cancel()
	}
	judging.Wait()
	found.status = s
	return found, err
}

// Describe describes nothing, since the gauges depend on what the node can find out.
func (siteCollector) Describe(chan<- *prometheus.Desc) {}

func (c siteCollector) Collect(out chan<- prometheus.Metric) {
	g, s, hosts := gauges{out: out}, c.status, c.hosts
	g.flag("site_has_leader", "Whether this node is in touch with a leader.", s.Leader != "")
	g.flag("site_healthy", "Whether all nodes are up and all data has its full redundancy.", s.Healthy)
	g.flag("site_rebuilding", "Whether the site started empty or was rolled back, and has yet to get everything again.", s.Rebuilding)
	g.flag("site_safe_to_stop_node", "Whether one more node may be stopped.", s.SafeToStop)
	for _, n := range s.Nodes {
		g.with("node", n.Name).flag("node_up", "Whether the node answers, and is not catching up.", n.State == api.NodeUp || n.State == api.NodeWaiting)
		if n.Version != "" {
			gauges{out, prometheus.Labels{"node": n.Name, "version": n.Version}}.set("node_info", "The node's version, as a label.", 1)
		}
	}
	if s.Leader == "" {
		return // The rest is unknown, which is not zero.
	}
	running, waiting := c.mux.Load()
	g.set("calls_running", "Calls of hosts and operators that this node is working on.", float64(running))
	g.set("calls_waiting", "Calls of hosts and operators that wait for their turn at this node.", float64(waiting))
	g.storage(s)
	g.replication(s)
	g.buckets(s.Buckets)

	if hosts.Incomplete != "" {
		return
	}
	g.set("hosts", "Hosts that have a snapshot, or are expected to.", float64(hosts.Hosts))
	for finding, n := range hosts.Counts {
		g.with("finding", string(finding)).set("hosts_with_finding", "Hosts with each finding of the morning check.", float64(n))
	}
	failed := map[api.Cause]int{}
	for _, group := range hosts.Failures {
		failed[group.Cause] = group.Hosts
	}
	for _, cause := range api.Causes() {
		g.with("cause", string(cause)).set("hosts_failed", "Hosts whose last backup of some dataset failed for each cause.", float64(failed[cause]))
	}
}

func (g gauges) storage(s *api.SiteStatus) {
	st := s.Storage
	g.flag("storage_full", "Whether the site refuses backups or copies for lack of room.", st.Full || st.RefusesCopies)
	g.set("storage_spares", "Nodes that can stop with everything still readable.", float64(st.Spares))
	g.set("storage_data_bytes", "Compressed data, before coding.", float64(st.Bytes))
	g.set("storage_used_bytes", "Space used on the site's disks.", float64(st.UsedBytes))
	g.set("storage_free_bytes", "Space left on the site's disks in which it can store data with full redundancy.", float64(st.FreeBytes))
	g.set("storage_repairing_packs", "Packs that lack a spare or more.", float64(st.RepairingPacks))
	g.set("scrub_period_seconds", "How long a page may go unchecked.", st.ScrubPeriodSeconds)
	if st.DaysUntilFull != nil {
		g.set("storage_full_in_seconds", "Time until the site is full, if it is growing.", *st.DaysUntilFull*24*60*60)
	}
	for _, n := range s.Nodes {
		if node := g.with("node", n.Name); n.State == api.NodeUp {
			node.set("node_used_bytes", "Space used on the node's disk.", float64(n.UsedBytes))
			node.set("node_free_bytes", "Space left on the node's disk.", float64(n.FreeBytes))
			node.set("node_data_folder_bytes", "Size of the data folder's file system. It is zero if the node keeps its shards there too.", float64(n.DataFolderBytes))
			node.set("node_data_folder_free_bytes", "Space left there, with that of the cache of shards.", float64(n.DataFolderFreeBytes))
			node.set("node_oldest_unchecked_seconds", "The longest that a page of the node's disks can have gone unchecked.", n.OldestUncheckedSeconds)
			if m := n.Memory; m != nil {
				node.set("node_memory_budget_bytes", "The node's budget of memory, with its cache.", float64(m.BudgetBytes))
				node.set("node_memory_used_bytes", "How much of that is in use.", float64(m.UsedBytes))
				node.set("node_memory_waiting_requests", "Requests that wait because the node is short of memory.", float64(m.Waiting))
			}
			node.send(prometheus.CounterValue, "node_bad_shards_total", "Shards that the node found gone or rotten.", float64(n.BadShards))
		}
	}
	for state, n := range map[string]int64{
		"listed": s.Snapshots.Listed, "pending": s.Snapshots.Pending, "lost": s.Snapshots.Lost, "trashed": s.Snapshots.Trashed, "elsewhere": s.Snapshots.Elsewhere,
	} {
		g.with("state", state).set("snapshots", "Snapshots that the site knows of.", float64(n))
	}
	g.set("misplaced_snapshots", "Snapshots that the site lists although it is outside their host's fence.", float64(s.Misplaced))
	g.set("damaged_snapshots", "Snapshots that have lost data at this site.", float64(s.DamagedSnapshots))
	if c := s.Collection; c != nil {
		g.set("collection_last_timestamp_seconds", "When the site last collected garbage.", float64(c.Time.Unix()))
		g.flag("collection_failed", "Whether the last collection did not finish.", c.Problem != "")
	}
}

func (g gauges) replication(s *api.SiteStatus) {
	if r := s.Replication; r != nil {
		if r.ETASeconds > 0 || r.Fresh+r.Backlog == 0 {
			g.set("replication_eta_seconds", "Time until the site has all that it knows of. It is absent while there is no estimate.", r.ETASeconds)
		}
		g.set("replication_waited_seconds", "The longest that the site's leader has known of a snapshot that has yet to arrive.", r.WaitedSeconds)
		g.set("night_arrived_bytes", "What the site has fetched tonight.", float64(r.Night.ArrivedBytes))
		if r.Night.Sized {
			g.set("night_left_bytes", "What the site has yet to fetch. It is absent while there is no estimate.", float64(r.Night.LeftBytes))
		}
	}
	for _, link := range report.LinksInto(s) {
		peer := g.with("peer", link.From)
		peer.flag("link_up", "Whether the site is in contact with the peer.", link.Up)
		peer.set("link_receive_bytes_per_second", "What arrived from the peer in the last seconds.", float64(link.Rate))
		if link.Measured {
			peer.set("link_backlog_bytes", "What is missing here that the peer can serve.", float64(link.Backlog))
		}
		if link.Up {
			peer.set("link_round_trip_seconds", "The round trip to the peer.", link.RoundTrip.Seconds())
		}
	}
}

// gauges sends gauges that have the same labels.
type gauges struct {
	out    chan<- prometheus.Metric
	labels prometheus.Labels
}

func (g gauges) with(label, value string) gauges {
	return gauges{g.out, prometheus.Labels{label: value}}
}

func (g gauges) set(name, help string, value float64) {
	g.send(prometheus.GaugeValue, name, help, value)
}

func (g gauges) send(kind prometheus.ValueType, name, help string, value float64) {
	desc := prometheus.NewDesc(namespace+"_"+name, help, nil, g.labels)
	metric, err := prometheus.NewConstMetric(desc, kind, value)
	if err != nil {
		metric = prometheus.NewInvalidMetric(desc, err)
	}
	g.out <- metric
}

func (g gauges) flag(name, help string, on bool) {
	value := 0.0
	if on {
		value = 1
	}
	g.set(name, help, value)
}
