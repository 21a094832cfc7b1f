package metrics

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/meshvault/meshvault/internal/site/shard"
	"github.com/meshvault/meshvault/internal/site/store"
)

// Traffic is store.Store.Traffic.
type Traffic func() (requests, upkeep store.Traffic)

func (t Traffic) collect(out chan<- prometheus.Metric) {
	if t == nil {
		return
	}
	counter := func(name, help string, value uint64, labels prometheus.Labels) {
		out <- prometheus.MustNewConstMetric(prometheus.NewDesc(namespace+"_"+name, help, nil, labels), prometheus.CounterValue, float64(value))
	}
	requests, upkeep := t()
	for purpose, traffic := range map[string]store.Traffic{"requests": requests, "upkeep": upkeep} {
		counter("packs_written_total", "Packs that this node has made.", traffic.Writes.Packs, prometheus.Labels{"purpose": purpose})
		part := func(name string, written uint64, reads shard.Reads) {
			labels := prometheus.Labels{"purpose": purpose, "part": name}
			counter("chunks_written_total", "Chunks in the packs that this node has made.", written, labels)
			counter("shard_reads_total", "Reads of this node's shards.", reads.Count, labels)
			counter("shard_read_bytes_total", "Bytes that reads of this node's shards spanned.", reads.Bytes, labels)
		}
		part("data", traffic.Writes.DataChunks, traffic.Reads.Data)
		part("metadata", traffic.Writes.ManifestNodes, traffic.Reads.Metadata)
	}
}
