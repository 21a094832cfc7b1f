// Package s3 serves the S3 protocol in front of a [bucket.Store]. Package bucket says what a store must guarantee.
//
// A request is authenticated, matched to an operation, admitted, and only then read. A header, query parameter or XML element
// that asks for something unsupported is refused.
//
// A write has two steps. The store stages the body, which shows nothing. The handler then checks the body's length, signature
// and checksums, and only if all hold does it ask the store for a change that names the staged bytes.
//
// Give the handler to an http.Server directly: an http.ServeMux would clean paths, and so change keys. The server must bound
// connections, the size of headers and the time to send them. The handler bounds the rest.
package s3

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/xml"
	"errors"
	"log/slog"
	"net/http"
	"net/url"
	"time"

	"github.com/meshvault/meshvault/internal/budget"
	"github.com/meshvault/meshvault/internal/s3/bucket"
	"github.com/meshvault/meshvault/internal/s3/s3err"
	"github.com/meshvault/meshvault/internal/s3/sigv4"
)

// Region is the region of every bucket. It is most clients' default, and they may sign for any other.
const Region = "us-east-1"

// Key is what an access key stands for.
type Key struct{ Owner, Secret string }

// Config sets up a handler. Store and Keys are required.
type Config struct {
	Store bucket.Store
	// Keys looks up an access key. It returns s3err.InvalidAccessKeyID for one that is unknown.
	Keys func(ctx context.Context, accessKey string) (Key, error)
	// Authorize can refuse a request whose signature holds. Work that strangers must not cause belongs here, and not in Keys.
	// The request goes on under the context that it returns, or at another server if the error is a Relay.
	Authorize func(ctx context.Context, accessKey, owner string) (context.Context, error)
	// Recheck can end an authorized request. It is called every second or so while a body is sent or received.
	Recheck func(ctx context.Context) error
	// Waited, if set, says how long a request had been at this machine, or been held up by it, before the handler was called.
	Waited func(ctx context.Context) time.Duration
	// Connection, if set, returns that of a request over HTTP/1.1, and a time before which its client can't have sent it.
	Connection func(ctx context.Context) (_ *Connection, awaited time.Time)
	// Domains are the lowercase names under which BUCKET.DOMAIN is served in host style. All other hosts are served in path style.
	Domains []string
	// Relayed, if set, reports whether the caller is another server with a Relay. The request is then read by that server's Domains.
	Relayed func(ctx context.Context) bool
	// Memory is what running requests are charged to, at least 10 MiB. One owner may use a quarter. By default it belongs to no budget.
	Memory budget.Pool
	// IdleTimeout is how long a client may pause while it sends or receives a body, a minute by default.
	IdleTimeout time.Duration
	// KeepAlive is how long a client hears nothing during a slow change, 40 s by default.
	// Most clients wait for a minute, and a site that has no leader refuses the change before then.
	KeepAlive time.Duration
	// Observe, if set, is told of each answer. The method is empty unless the request reached an operation, and the code unless it failed.
	Observe func(method, code string)
	// Log receives the errors that clients see only as InternalError.
	Log *slog.Logger
}

type handler struct {
	Config
	admission admission
}

// NewHandler returns a handler of S3 requests.
func NewHandler(config Config) http.Handler {
	config.IdleTimeout = cmp.Or(config.IdleTimeout, time.Minute)
	config.KeepAlive = cmp.Or(config.KeepAlive, 40*time.Second)
	config.Log = cmp.Or(config.Log, slog.Default())
	if config.Observe == nil {
		config.Observe = func(string, string) {}
	}
	pool := cmp.Or(config.Memory, budget.PoolApart(budget.S3Requests.Most()))
	return &handler{config, admission{pool: pool, byOwner: map[string]*account{}}}
}

// request is one request and its response.
type request struct {
	ctx     context.Context
	store   bucket.Store
	conn    *conn
	id      string
	arrived time.Time
	delay   delay
	method  string
	url     url.URL
	header  http.Header
	query   url.Values

	keepAlive time.Duration

	signature *sigv4.Verified
	region    string // that the client signed for
	bucket    bucket.ID
	key       string
	versionID string
	operation operation
	// relayed says that the answer is another server's, which has observed it.
	relayed bool
}

func (h *handler) ServeHTTP(w http.ResponseWriter, raw *http.Request) {
	r := &request{
		ctx: raw.Context(), store: h.Store, conn: newConn(w, raw, h.IdleTimeout), id: rand.Text(), arrived: time.Now(), keepAlive: h.KeepAlive,
		method: raw.Method, url: url.URL{Scheme: "https", Host: raw.Host, Path: raw.URL.Path}, header: raw.Header.Clone(),
	}
	w.Header().Set("X-Amz-Request-Id", r.id)
	w.Header().Set("X-Content-Type-Options", "nosniff")
	err := h.serve(r, raw)
	if err == nil && r.relayed {
		return
	} else if err == nil {
		h.Observe(r.operation.method, "")
		r.conn.start()
		return
	}
	answer, known := errors.AsType[*s3err.Error](s3err.OrCause(r.ctx, err))
	if !known {
		answer = s3err.InternalError
		if r.ctx.Err() == nil {
			h.Log.Error("S3 request failed", "request", r.id, "method", r.method, "owner", r.bucket.Owner, "bucket", r.bucket.Name, "key", r.key, "error", err)
		}
	}
	h.Observe(r.operation.method, answer.Code)
	if r.conn.started {
		panic(http.ErrAbortHandler) // Only a broken connection can still tell the client.
	}
	if r.signature != nil {
		r.conn.drain()
	}
	r.sendError(answer)
}

func (h *handler) serve(r *request, raw *http.Request) (err error) {
	// An object must be dated before its client read the file, and after all that the client did earlier. So the time
	// that its request has waited here counts, but not back beyond its signature. No wrong clock can date it any earlier.
	var waited time.Duration
	if h.Waited != nil {
		waited = h.Waited(r.ctx)
	}
	if r.query, err = url.ParseQuery(raw.URL.RawQuery); err != nil {
		return s3err.InvalidURI
	}
	claim, err := sigv4.Parse(raw, r.query)
	if err != nil {
		return err
	}
	key, err := h.Keys(r.ctx, claim.AccessKey)
	if err != nil {
		return err
	}
	if r.signature, err = claim.Verify(key.Secret, time.Now()); err != nil {
		return err
	}
	if h.Connection != nil {
		connection, awaited := h.Connection(r.ctx)
		r.delay = connection.delayOf(claim, awaited, r.arrived)
	}
	writes := r.method != http.MethodGet && r.method != http.MethodHead
	if writes && r.delay.byDate-waited >= longDelay {
		return errLongDelay
	}
	r.arrived = r.arrived.Add(-min(waited, max(r.arrived.Sub(claim.Signed()), 0)))
	if h.Authorize != nil {
		authorized, err := h.Authorize(r.ctx, claim.AccessKey, key.Owner)
		if other, ok := errors.AsType[*Relay](err); ok {
			return h.relay(r, raw, key.Owner, other)
		} else if err != nil {
			return err
		}
		r.ctx = authorized
	}
	if h.Recheck != nil {
		r.conn.recheck, r.conn.checked = func() error { return h.Recheck(r.ctx) }, time.Now()
	}
	r.bucket.Owner, r.region = key.Owner, claim.Region
	domains := h.atFirstServer(r, raw)
	r.bucket.Name, r.key = address(raw.Host, raw.URL.Path, domains)
	op, err := r.route()
	if err != nil {
		return err
	}
	r.operation = *op
	leave := h.admission.enter(key.Owner, op.memory, r.conn)
	if leave == nil {
		return s3err.Overloaded
	}
	defer leave()
	if store, ok := h.Store.(bucket.Expecter); ok && writes {
		var arrived func(bucket.Delay)
		r.ctx, arrived = store.Expect(r.ctx, r.bucket, r.changedKey(op))
		if r.conn.onEnd = func() { arrived(r.delay.with(r.conn.silence)) }; raw.ContentLength == 0 {
			r.conn.onEnd()
		}
	}
	return op.serve(r)
}

func (r *request) sendError(e *s3err.Error) {
	r.conn.status = e.Status
	clear(r.conn.onSuccess)
	if e.Status == http.StatusServiceUnavailable {
		r.conn.Header().Set("Retry-After", "1")
	}
	// The next try then connects anew. It may reach a node that can serve, and ends no silence.
	if errors.Is(e, s3err.Rebuilding) {
		r.conn.Header().Set("Connection", "close")
	}
	if r.method == http.MethodHead || e.Status == http.StatusNotModified {
		r.conn.start()
		return
	}
	// If the answer cannot be sent, the client has gone.
	_ = r.sendElement(xml.Name{Local: "Error"}, struct {
		Code, Message string
		RequestID     string `xml:"RequestId"`
	}{e.Code, e.Message, r.id})
}

// set sets a header of a successful response, unless the value is empty.
func (r *request) set(name, value string) {
	if value != "" {
		r.conn.onSuccess.Set(name, value)
	}
}

// read returns what f finds in the request's bucket.
func read[T any](r *request, f func(bucket.State) (T, error)) (result T, err error) {
	err = r.store.Read(r.ctx, r.bucket, func(v bucket.View) (err error) {
		result, err = f(v)
		return err
	})
	return result, err
}

// apply makes one change to the request's bucket.
func (r *request) apply(change bucket.Change) (bucket.Edit, error) {
	results, err := r.store.Apply(r.ctx, r.bucket, change)
	if err != nil {
		return bucket.Edit{}, err
	}
	return results[0].Edit, results[0].Err
}
