package replicate

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/budget"
	"github.com/meshvault/meshvault/internal/format/archive"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/segment"
	"github.com/meshvault/meshvault/internal/format/zstandard"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
)

// Any node opens a segment's compressed files, but one node surveys all of a long file (see package archive).
//
//	gateway --export--> opening node --survey--> the file's node

const (
	// openingBytes is the memory for opening a segment or making it again, and zstdBytes that for one of zstd.
	// That includes the program, which takes up to 130 MB.
	openingBytes, zstdBytes = 64 << 20, 320 << 20
	// maxOpenTries is how often a segment may fail before it is asked for as it is.
	maxOpenTries = 3
	// A request waits openWait for its files, and is then told that they are being prepared. Release 0.5
	// does not know that answer. It waits impatientWait, and then gets the chunks as they are.
	openWait, impatientWait = 500 * time.Millisecond, 15 * time.Second
)

var (
	doSurvey = rpc.Method[archive.Span, archive.Route]{Path: "/v1/replicate/survey", Allow: rpc.SiteNodes, MaxBytes: maxMessage}
	// doOpen is how a node of release 0.5 has a segment served by the node that keeps track of its first compressed file.
	doOpen = rpc.Method[segmentRequest, segmentReply]{Path: "/v1/replicate/open", Allow: rpc.SiteNodes, MaxBytes: maxMessage, Reserve: 2 << 20}
)

func (r *Replicator) source() archive.Source {
	return archive.Source{Nodes: r.Store.Lenient.Nodes(), Data: r.Store.Lenient}
}

// serveSegment returns a body that this node has at hand, or else has it encoded.
func (r *Replicator) serveSegment(ctx context.Context, req *segmentRequest) (*segmentReply, error) {
	if req.Old {
		r.served.segments.Add(1)
	}
	if req.Segment == nil || req.Segment.Validate() != nil || len(req.Segment.Spans) == 0 {
		return r.serveHere(ctx, req)
	}
	s, narrowed := *req.Segment, *req
	narrowed.Segment = &s
	switch {
	case !req.Effort.Has(segment.Open):
		s.Spans = nil
	case req.Snapshot == nil && r.bodies.get(s.ID()) != nil: // Only a site that lists the snapshot has its files from their beginning.
	default:
		s.Spans = r.opener.Compressed(ctx, r.source(), s.Spans)
	}
	return r.serveHere(ctx, &narrowed)
}

// bodyFor makes the body that a request spells out. It returns nil if that is being prepared, and will be announced.
func (r *Replicator) bodyFor(ctx context.Context, req *segmentRequest) (*body, error) {
	s := *req.Segment
	if len(s.Spans) > 0 {
		patience := openWait
		if req.Awaits == nil {
			patience = impatientWait
		}
		b, err := r.prepare(ctx, s.ID(), req.Awaits, patience, func(ctx context.Context) (*body, error) { return r.encodeOpened(ctx, s, req) })
		if !errors.Is(err, errTooManyPreparations) && (b != nil || err != nil || req.Awaits != nil) {
			return b, err
		}
	}
	r.preparations.forgo(s.ID(), req.Site)
	closed := segment.Segment{Names: s.Names, Bases: s.Bases}
	return r.shared(ctx, s.ID(), "encode", func(ctx context.Context) (*body, error) {
		return r.encodeStored(ctx, closed, s.Names, archive.Opened{}, segment.Quick, req.Old)
	})
}

// encodeOpened makes the body of a segment with as many of its chunks as it can in their opened form.
func (r *Replicator) encodeOpened(ctx context.Context, s segment.Segment, req *segmentRequest) (*body, error) {
	order := archive.Order{Spans: s.Spans, Wanted: map[chunk.Name]bool{}, Thorough: req.Effort.Has(segment.Strong)}
	order.Basic = req.Awaits == nil
	for _, name := range s.Names {
		order.Wanted[name] = true
	}
	if len(req.Encoders) > 0 {
		order.Encoders = slices.DeleteFunc(r.zstdEncoders(), func(e zstandard.Encoder) bool { return !slices.Contains(req.Encoders, e.ID) })
	}
	routes, release, err := r.awaitOpening(ctx, s)
	if err != nil {
		return nil, err
	}
	defer release()
	order.Routes = routes
	opened := r.opener.Encode(ctx, archive.Prefetch(ctx, r.source(), s.Spans), order)
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	rest := slices.DeleteFunc(slices.Clone(s.Names), func(name chunk.Name) bool { return !order.Wanted[name] })
	b, err := r.encodeStored(ctx, s, rest, opened, segment.Open, req.Old)
	if err != nil || !b.opened() || !b.couldShrink() {
		return b, err
	}
	return r.recoded(b) // That costs little beside the opening.
}

// awaitOpening returns the routes of a segment's long files, and takes the memory for opening it.
func (r *Replicator) awaitOpening(ctx context.Context, s segment.Segment) (routes map[int]archive.Route, release func(), err error) {
	// This may wait for a whole file to be read, and so must hold nothing that other segments need.
	routes, weight := r.routesOf(ctx, s)
	if free := r.Mux.Memory.Pool(budget.Routes).TryAcquire("", weight); free != nil {
		defer free()
	} else {
		routes = nil
	}
	release, err = r.Mux.Memory.Line(budget.Opening).Acquire(ctx, "", openingCost(s))
	if err == nil && routes == nil {
		routes, _ = r.routesOf(ctx, s) // Their files have been read this far.
	}
	return routes, release, err
}

func (r *Replicator) routesOf(ctx context.Context, s segment.Segment) (routes map[int]archive.Route, weight int64) {
	routes = map[int]archive.Route{}
	for i, span := range s.Spans {
		if span.File.Long() || slices.ContainsFunc(span.Old, archive.File.Long) {
			routes[i] = r.routeOf(ctx, span)
			weight += routes[i].Weight()
		}
	}
	return routes, weight
}

func openingCost(s segment.Segment) int64 {
	if s.Zstd {
		return zstdBytes
	}
	return openingBytes
}

// zstdEncoders returns those that this node can run.
func (r *Replicator) zstdEncoders() []zstandard.Encoder {
	all := r.givenEncoders.Load()
	if all == nil {
		all = new(zstandard.Encoders())
	}
	return slices.DeleteFunc(slices.Clone(*all), zstandard.Encoder.Dropped)
}

// routeOf has a span surveyed by the node of its file. If that fails, this one takes its place.
func (r *Replicator) routeOf(ctx context.Context, span archive.Span) archive.Route {
	if node := r.nodeOf(span.File.Key()); node.ID != r.Group.Self().ID {
		if route, err := consensus.CallMember(ctx, r.Group, r.Client, node, doSurvey, &span); err == nil {
			return *route
		}
	}
	route, _ := r.opener.Survey(ctx, r.source(), span) // It fails only when ctx ends.
	return route
}

func (r *Replicator) survey(ctx context.Context, span *archive.Span) (*archive.Route, error) {
	route, err := r.opener.Survey(ctx, r.source(), *span)
	return &route, err
}

// strideOf returns how many bytes of a file a segment should have if the file will be opened, and otherwise zero, and whether it is of zstd.
// It judges by the old version, which every site that asks has.
func (r *Replicator) strideOf(ctx context.Context, file *manifest.Versions) (stride int, zstd bool) {
	if len(file.Old) == 0 {
		return 0, false
	}
	return r.opener.Stride(ctx, r.source(), file.Entry, archive.FileOf(file.Old[0].Content))
}

// nodeOf returns the node that surveys a file. It stays the same when other nodes come and go, or take the lead.
func (r *Replicator) nodeOf(file chunk.Name) consensus.Member {
	live := r.Group.Current()
	if len(live) == 0 {
		return r.Group.Self()
	}
	draw := func(m consensus.Member) chunk.Name { return chunk.Sum(append(file[:], m.Name...)) }
	return slices.MaxFunc(live, func(a, b consensus.Member) int { return draw(a).Compare(draw(b)) })
}
