package s3load

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/anishathalye/porcupine"
)

// A folder is left once it has so many operations that run or got no answer, or so many in all. Each of the former can double the checker's work.
const mostOpen, mostOperations = 8, 1000

// Load is the clients of one bucket, at any number of sites. Each site writes only under its own name. So the history
// of its keys is linearizable by itself, however the sites' writes are merged. A Load is safe for concurrent use.
type Load struct {
	*Client
	// Wiped reports whether a site has been rolled back or emptied since a time, and when the first such fault began.
	// From then on the site may lack what it had written or shown.
	Wiped func(site string, since time.Time) (began time.Time, wiped bool)
	// Destroyed, unless it is zero, is when every site was first empty at once, so that the bucket itself may be gone.
	Destroyed time.Time

	ticks atomic.Int64
	// gone says that the bucket has vanished.
	gone bool

	mu      sync.Mutex
	folders []*folder
	current map[string]*folder
	refused []object // whose bytes are garbage at their site
	// chains has the writer of each chain, and reached what each site has shown of them.
	chains   map[string]writer
	reached  map[string]*progress
	problems []Problem
}

// Problem is a broken promise.
type Problem struct{ Promise, Detail string }

// writer is a site from some time on.
type writer struct {
	site  string
	since time.Time
}

func (l *Load) forgot(w writer) bool {
	_, wiped := l.Wiped(w.site, w.since)
	return wiped
}

func neverWiped(string, time.Time) (time.Time, bool) { return time.Time{}, false }

// operation is a request with the clock's times, by which it can be placed among the faults.
type operation struct {
	porcupine.Operation
	began, ended time.Time
}

// folder is a few keys of one site, and all that was done to them.
type folder struct {
	writer
	prefix              string
	history             []operation
	running, unanswered int
	// lately has ETags that the keys have had.
	lately contents
}

// object stands for its bytes.
type object struct {
	seed uint64
	size int
}

func (o object) bytes() []byte {
	var seed [32]byte
	copy(seed[:], fmt.Sprint(o.seed))
	data := make([]byte, o.size)
	_, _ = rand.NewChaCha8(seed).Read(data) // It never fails.
	return data
}

// NewLoad returns the load of a bucket that is empty.
func NewLoad(c *Client) *Load {
	return &Load{Client: c, Wiped: neverWiped, current: map[string]*folder{}, chains: map[string]writer{}, reached: map[string]*progress{}}
}

func (l *Load) complain(promise, format string, args ...any) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.problems = append(l.problems, Problem{promise, fmt.Sprintf(format, args...)})
}

func (l *Load) anyNode(rng *rand.Rand, site string) string {
	return l.Endpoints[site][rng.IntN(len(l.Endpoints[site]))]
}

// Create makes the bucket at a site, unless it is there.
func (l *Load) Create(ctx context.Context, rng *rand.Rand, site string) error {
	return l.Must(ctx, l.anyNode(rng, site), http.MethodPut, "", nil, nil)
}

// Move makes one random operation at a random node of a site that has the bucket.
func (l *Load) Move(ctx context.Context, rng *rand.Rand, site string) error {
	in := input{verb: []string{"LIST", "GET", "GET", "DELETE", "PUT", "PUT", "PUT", "PUT"}[rng.IntN(8)], key: rng.IntN(folderKeys)}
	o := object{rng.Uint64(), 16 + rng.IntN(4000)}
	if rng.IntN(30) == 0 {
		o.size *= 200 // Some have so many chunks that they need a tree.
	}
	l.mu.Lock()
	f := l.current[site]
	if f == nil || f.running+f.unanswered >= mostOpen || len(f.history) >= mostOperations || l.forgot(f.writer) {
		f = &folder{writer: writer{site, time.Now()}, prefix: fmt.Sprintf("folders/%s/%d/", site, len(l.folders))}
		l.current[site], l.folders = f, append(l.folders, f)
	}
	f.running++
	if in.verb == http.MethodPut {
		in.ifMatch = []string{"", "none", f.lately[in.key]}[rng.IntN(3)]
		if recent := min(len(l.refused), 16); recent > 0 && rng.IntN(2) == 0 { // Collection may be about to free those bytes.
			o = l.refused[len(l.refused)-1-rng.IntN(recent)]
		}
	}
	l.mu.Unlock()
	return l.record(ctx, l.anyNode(rng, site), f, in, o, rng.IntN(6) == 0)
}

func (in input) writes() bool { return in.verb == http.MethodPut || in.verb == http.MethodDelete }

// record makes an operation, and adds it to a folder's history if it may have had an effect or has seen anything.
func (l *Load) record(ctx context.Context, node string, f *folder, in input, o object, inParts bool) error {
	op := operation{Operation: porcupine.Operation{Call: l.ticks.Add(1)}, began: time.Now()}
	out, err := l.perform(ctx, node, f.prefix, &in, o, inParts)
	op.Input, op.Output, op.Return, op.ended = in, out, l.ticks.Add(1), time.Now()
	l.mu.Lock()
	defer l.mu.Unlock()
	f.running--
	switch {
	case err == nil && in.verb == http.MethodPut && out.status == http.StatusOK:
		f.lately[in.key] = in.etag
	case err == nil && in.verb == http.MethodPut:
		l.refused = append(l.refused, o)
	case errors.Is(err, errUnsent) || err != nil && !in.writes():
		return err
	case err != nil:
		op.Output, op.Return = output{}, math.MaxInt64
		f.unanswered++
	}
	f.history = append(f.history, op)
	return err
}

func (l *Load) perform(ctx context.Context, node, prefix string, in *input, o object, inParts bool) (out output, err error) {
	key := fmt.Sprint(prefix, in.key)
	var reply Reply
	switch in.verb {
	case "LIST":
		listed, err := l.List(ctx, node, prefix, "")
		for _, item := range listed {
			out.saw[item.Key[len(prefix)]-'0'] = item.ETag
		}
		out.status = http.StatusOK
		return out, err
	case http.MethodGet:
		reply, err = l.get(ctx, node, key)
		out.saw[in.key] = reply.ETag
	case http.MethodDelete:
		reply, err = l.Do(ctx, node, in.verb, key, nil)
	default:
		reply, err = l.put(ctx, node, key, in, o.bytes(), inParts)
	}
	if err == nil && strings.Contains(string(reply.Body), "<Code>QuotaExceeded<") {
		err = reply.refusal()
	}
	out.status = reply.Status
	return out, err
}

// get reads an object, and checks its bytes against its ETag.
func (l *Load) get(ctx context.Context, node, key string) (Reply, error) {
	reply, err := l.Do(ctx, node, http.MethodGet, key, nil)
	if err == nil && reply.Status == http.StatusOK && reply.ETag != ETagOf(reply.Body) && reply.ETag != partsETagOf(reply.Body) {
		l.complain("same", "%s gave %d bytes for %s that do not have its ETag %s", node, len(reply.Body), key, reply.ETag)
	}
	return reply, err
}

func (l *Load) put(ctx context.Context, node, key string, in *input, data []byte, inParts bool) (Reply, error) {
	var condition []string
	if in.ifMatch == "none" {
		condition = []string{"If-None-Match", "*"}
	} else if in.ifMatch != "" {
		condition = []string{"If-Match", in.ifMatch}
	}
	if in.etag = ETagOf(data); !inParts {
		return l.Do(ctx, node, http.MethodPut, key, data, condition...)
	}
	var begun struct {
		ID string `xml:"UploadId"`
	}
	err := l.Must(ctx, node, http.MethodPost, key+"?uploads", nil, &begun)
	if key += "?uploadId=" + begun.ID; err == nil {
		err = l.Must(ctx, node, http.MethodPut, key+"&partNumber=1", data, nil)
	}
	if err != nil {
		return Reply{}, fmt.Errorf("%w for the completion: %w", errUnsent, err)
	}
	parts := "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>" + in.etag + "</ETag></Part></CompleteMultipartUpload>"
	in.etag = partsETagOf(data)
	reply, err := l.Do(ctx, node, http.MethodPost, key, []byte(parts), condition...)
	if err == nil && reply.Status == http.StatusOK && strings.Contains(string(reply.Body), "<Error>") { // A slow completion sends its status early.
		err = reply.refusal()
	}
	return reply, err
}
