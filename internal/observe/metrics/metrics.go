// Package metrics serves a node's figures to Prometheus. Each node has a
// registry of its own, so that several can run in one process.
package metrics

import (
	"cmp"
	"context"
	"net/http"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/trust"
)

const (
	namespace = "meshvault"
	// scrapePatience is within Prometheus's default timeout of 10 s.
	scrapePatience = 8 * time.Second
	maxScrapes     = 4
	// maxAge is how old the news of the other sites may be.
	maxAge = 10 * time.Second
)

// Config is where a node's figures come from.
type Config struct {
	Site string
	Mux  *rpc.Mux
	// Status refuses a caller who has been revoked.
	Status func(context.Context) (*api.SiteStatus, error)
	Hosts  func(ctx context.Context, maxAge time.Duration) *api.HostReport
	// Traffic and S3 may be nil.
	Traffic Traffic
	S3      *S3Requests
}

// Serve adds /metrics to config.Mux, for any operator's credential.
func Serve(config Config) {
	labels := prometheus.Labels{"site": config.Site}
	node := prometheus.NewRegistry()
	node.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	observeCalls(config.Mux, prometheus.WrapRegistererWith(labels, node))
	prometheus.WrapRegistererWith(labels, node).MustRegister(prometheus.CollectorFunc(config.Traffic.collect))
	if config.S3 != nil {
		prometheus.WrapRegistererWith(labels, node).MustRegister(config.S3)
	}

	scrapes := make(chan struct{}, maxScrapes)
	config.Mux.HandlePage("GET /metrics", http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		const refusal = "metrics need an operator's certificate, with no scope; see `meshvault credential export --help`"
		if caller := rpc.Caller(r.Context()); !caller.MayReadFiles() && caller.Role != trust.Viewer || caller.Scoped() {
			http.Error(w, refusal, http.StatusForbidden)
			return
		}
		select {
		case scrapes <- struct{}{}:
			defer func() { <-scrapes }()
		default:
			http.Error(w, "too many scrapes at once", http.StatusServiceUnavailable)
			return
		}
		_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(2 * scrapePatience)) // Writing reports a closed connection.
		found, err := config.survey(r.Context())
		if err != nil {
			http.Error(w, refusal, http.StatusForbidden)
			return
		}
		site := prometheus.NewRegistry()
		prometheus.WrapRegistererWith(labels, site).MustRegister(found)
		all := prometheus.Gatherers{site}
		if found.status.Leader != "" { // Or else nobody who is up to date has checked the caller.
			all = append(all, node)
		}
		promhttp.HandlerFor(all, promhttp.HandlerOpts{}).ServeHTTP(w, r)
	}))
}

// observeCalls counts the calls that mux serves. No label takes a value that a
// caller chose, so the number of series is bounded.
func observeCalls(mux *rpc.Mux, registry prometheus.Registerer) {
	counter := func(name, help string, labels ...string) *prometheus.CounterVec {
		c := prometheus.NewCounterVec(prometheus.CounterOpts{Namespace: namespace, Name: name, Help: help}, labels)
		registry.MustRegister(c)
		return c
	}
	calls := counter("calls_total", "Calls that this node has answered.", "method", "code")
	received := counter("call_received_bytes_total", "Bytes of requests.", "method")
	sent := counter("call_sent_bytes_total", "Bytes of replies.", "method")
	queued := counter("call_queued_seconds_total", "Time that calls waited for their turn.", "method")
	took := prometheus.NewHistogramVec(prometheus.HistogramOpts{
		Namespace: namespace, Name: "call_duration_seconds", Help: "Time from a call's arrival to its reply.",
		Buckets: prometheus.ExponentialBuckets(0.001, 4, 9),
	}, []string{"method"})
	registry.MustRegister(took)

	type kind struct{ method, code string }
	var mu sync.Mutex
	observers := map[kind]func(rpc.Outcome){} // Finding series by their labels would cost as much as a small call.
	observerOf := func(k kind) func(rpc.Outcome) {
		mu.Lock()
		defer mu.Unlock()
		if observers[k] == nil {
			calls, took := calls.WithLabelValues(k.method, k.code), took.WithLabelValues(k.method)
			received, sent, queued := received.WithLabelValues(k.method), sent.WithLabelValues(k.method), queued.WithLabelValues(k.method)
			observers[k] = func(o rpc.Outcome) {
				calls.Inc()
				received.Add(float64(o.Received))
				sent.Add(float64(o.Sent))
				queued.Add(o.Queued.Seconds())
				took.Observe(o.Took.Seconds())
			}
		}
		return observers[k]
	}
	mux.Observe(func(o rpc.Outcome) {
		k := kind{cmp.Or(o.Path, "unknown"), "ok"}
		if o.Err != nil {
			k.code = string(rpc.CodeOf(o.Err))
		}
		observerOf(k)(o)
	})
}
