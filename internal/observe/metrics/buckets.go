package metrics

import (
	"cmp"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/meshvault/meshvault/internal/api"
)

// S3Requests counts the S3 requests that a node has answered.
type S3Requests struct{ *prometheus.CounterVec }

// NewS3Requests returns a counter for Config.S3.
func NewS3Requests() *S3Requests {
	options := prometheus.CounterOpts{Namespace: namespace, Name: "s3_requests_total", Help: "S3 requests that this node has answered."}
	return &S3Requests{prometheus.NewCounterVec(options, []string{"method", "code"})}
}

// Observe is an s3.Config.Observe.
func (s *S3Requests) Observe(method, code string) {
	s.WithLabelValues(cmp.Or(method, "unknown"), cmp.Or(code, "ok")).Inc()
}

// buckets labels no series with a bucket's name, since hosts choose those.
func (g gauges) buckets(b api.BucketTotals) {
	g.set("buckets", "Buckets that the site shows.", float64(b.Count))
	g.set("bucket_objects", "Objects in all buckets, with their old versions.", float64(b.Objects))
	g.set("bucket_bytes", "The size of those objects, before deduplication.", float64(b.Bytes))
	g.set("bucket_clashes", "Clashes that have not been dismissed.", float64(b.Clashes))
	for peer, seconds := range b.Behind {
		g.with("peer", peer).set("bucket_behind_seconds", "The age of this site's oldest write to a bucket that the peer does not show yet.", seconds)
	}
}
