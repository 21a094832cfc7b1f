package replicate

import (
	"time"

	"meshvault/internal/api"
	"meshvault/internal/format/chunk"
	"meshvault/internal/format/record"
	"meshvault/internal/format/segment"
	"meshvault/internal/mesh/gate"
	"meshvault/internal/rpc"
	"meshvault/internal/site/consensus"
)

// maxMessage bounds a request that lists chunks: a batch of news, or one segment's names and bases.
const maxMessage = 16 << 20

// Calls between sites.
var (
	tellNews   = rpc.Method[news, rpc.Empty]{Path: "/v1/mesh/news", Allow: rpc.MeshNodes, MaxBytes: maxMessage}
	getSegment = rpc.Method[segmentRequest, segmentReply]{Path: "/v1/mesh/segment", Allow: rpc.MeshNodes, MaxBytes: maxMessage, Reserve: 2 << 20, Serial: true, Lends: true}
	getPlan    = rpc.Method[planRequest, planReply]{Path: "/v1/mesh/plan", Allow: rpc.MeshNodes, Reserve: planPage}
	getRunUp   = rpc.Method[rpc.Empty, rpc.Bulk]{Path: "/v1/mesh/run-up", Allow: rpc.MeshNodes, Reserve: runUpBytes}
)

// Calls to the leader of this site.
var (
	passNews  = rpc.Method[passedNews, rpc.Empty]{Path: "/v1/replicate/news", Allow: rpc.SiteNodes, MaxBytes: maxMessage + 1024}
	askReport = rpc.Method[rpc.Empty, api.Replication]{Path: "/v1/replicate/report", Allow: rpc.SiteNodes}
	askHurry  = rpc.Method[record.ID, rpc.Empty]{Path: "/v1/replicate/hurry", Allow: rpc.SiteNodes}
)

// Calls between a link's gateway and the other nodes of its site.
var (
	doImport = rpc.Method[importOrder, segmentReply]{Path: "/v1/replicate/import", Allow: rpc.SiteNodes, MaxBytes: maxMessage + 1024, Reserve: 2 << 20}
	doExport = rpc.Method[segmentRequest, segmentReply]{Path: "/v1/replicate/export", Allow: rpc.SiteNodes, MaxBytes: maxMessage, Reserve: 2 << 20, Lends: true}
)

// Calls by which the leader hands work to the site's nodes.
var (
	doFetch  = rpc.Method[fetchOrder, fetchResult]{Path: "/v1/replicate/fetch", Allow: rpc.SiteNodes, MaxBytes: maxMessage}
	doUnpack = rpc.Method[parcel, rpc.Empty]{Path: "/v1/replicate/unpack", Allow: rpc.SiteNodes, Reserve: 8 << 20}
	doSettle = rpc.Method[settleOrder, settleResult]{Path: "/v1/replicate/settle", Allow: rpc.SiteNodes, Reserve: 8 << 20}
	doPlan   = rpc.Method[planOrder, fetchResult]{Path: "/v1/replicate/plan", Allow: rpc.SiteNodes, Reserve: planPage}
)

// news is what one site tells another about segments.
type news struct {
	// Offers come from the site at which a backup runs.
	Offers []offer `cbor:"1,keyasint,omitempty"`
	// Coming are segments that the sender has begun to fetch, and Held those that it can pass on.
	Coming []segment.ID `cbor:"2,keyasint,omitempty"`
	Held   []holding    `cbor:"3,keyasint,omitempty"`
}

// offer announces a segment of a running backup. One without names only says that the backup runs.
type offer struct {
	Backup  record.Key      `cbor:"1,keyasint"`
	Segment segment.Segment `cbor:"2,keyasint"`
	// Size is that of the body, and an estimate unless Ready.
	Size int `cbor:"3,keyasint,omitempty"`
	// Node is the address to fetch from. Ready says that it has the body at hand.
	Node  string `cbor:"4,keyasint,omitempty"`
	Ready bool   `cbor:"5,keyasint,omitempty"`
	// Body comes along when it is too small to be worth a round trip.
	Body []byte `cbor:"6,keyasint,omitempty"`
}

type holding struct {
	ID   segment.ID `cbor:"1,keyasint"`
	Node string     `cbor:"2,keyasint"`
}

// weight is roughly the encoded size of the news.
func (n *news) weight() int {
	size := (len(n.Coming) + 2*len(n.Held)) * chunk.NameSize
	for _, o := range n.Offers {
		size += 64 + (len(o.Segment.Names)+len(o.Segment.Bases))*(chunk.NameSize+2) + len(o.Body)
	}
	return size
}

type passedNews struct {
	From string
	News news
}

// segmentRequest names a segment by ID if the node is thought to have its body
// at hand, and otherwise spells it out.
type segmentRequest struct {
	ID      *segment.ID      `cbor:"1,keyasint,omitempty"`
	Segment *segment.Segment `cbor:"2,keyasint,omitempty"`
	// Effort is higher when the asking site has far more to fetch than its link will soon carry.
	Effort segment.Effort `cbor:"3,keyasint,omitempty"`
	// Node is the address of the node that announced the segment, if one did.
	Node string `cbor:"4,keyasint,omitempty"`
	// Old lets fresh segments that are asked for later pass this one.
	Old bool `cbor:"5,keyasint,omitempty"`
}

type segmentReply struct {
	// Reach is the sender's rpc.Reach.
	Reach int `cbor:"1,keyasint,omitempty"`
	// Idle says that the link had nothing as urgent to send when the segment was ready.
	Idle bool `cbor:"2,keyasint,omitempty"`
	rpc.Bulk
}

// importOrder has a gateway make a request of another site.
type importOrder struct {
	From     source
	Request  segmentRequest
	Size     int // an estimate of the reply
	Patience time.Duration
}

// planRequest asks for the manifest nodes by which Root differs from Base, after the first Skip.
type planRequest struct {
	Root chunk.Name `cbor:"1,keyasint"`
	Base chunk.Name `cbor:"2,keyasint"`
	Skip int        `cbor:"3,keyasint,omitempty"`
}

// planReply has the parts' bodies back to back in its bulk.
type planReply struct {
	Parts []planPart `cbor:"1,keyasint"`
	// Next is the Skip of the following page, or zero after the last.
	Next int `cbor:"2,keyasint,omitempty"`
	rpc.Bulk
}

type planPart struct {
	Bases []chunk.Name `cbor:"1,keyasint,omitempty"`
	Size  int          `cbor:"2,keyasint"`
}

// source is a node of another site.
type source struct {
	Site, Node string
	// Ready says that the node announced the segment, so it probably has the body at hand.
	Ready bool
	// Turn counts failed tries. Each is made through other nodes.
	Turn int
}

type fetchOrder struct {
	want
	From source
	// Body, if it came with the offer, saves the fetch.
	Body []byte
	// Claimed marks the names that are already on their way in other segments.
	Claimed []bool
	// Offered says that no snapshot has asked for the segment, so it may be passed over.
	Offered bool
	// Plain forbids deltas.
	Plain  bool
	Effort segment.Effort
	Old    bool
	// After is the position as of which the site's own chunks count.
	After    consensus.Position
	Patience time.Duration
}

type fetchResult struct {
	// Moved is the bytes that crossed the link.
	Moved int
	// Idle is that of the segmentReply.
	Idle bool
	// Parcel is nil if nothing was needed.
	Parcel *parcel
	// Failure is what went wrong at the other site or on the way, if anything did.
	Failure *failure
}

// parcel names a fetched body that waits on a node to be unpacked.
type parcel struct {
	// ID is the ordered segment's if the whole of that came.
	ID segment.ID
	// Surplus says that the site has some of its chunks already.
	Surplus bool
}

type failure struct{ Message string }

func (f *failure) Error() string { return f.Message }

func failed(err error) *fetchResult { return &fetchResult{Failure: &failure{err.Error()}} }

type planOrder struct {
	Root, Base chunk.Name
	From       source
	// Reserved lets the plan use the disks' reserve, without which a full site could not be collected.
	Reserved bool
}

type settleOrder struct {
	Base  record.ID
	Root  chunk.Name
	After consensus.Position
}

// settleResult says that the snapshot is whole, or what it needs next.
type settleResult struct {
	Proof     *gate.Proof
	NeedsPlan bool
	Wants     []want
	// More says that Wants is only the first part of what is missing.
	More bool
}

type want struct {
	Segment segment.Segment
	Size    int // an estimate of the body
}
