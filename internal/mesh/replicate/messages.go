package replicate

import (
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/format/segment"
	"github.com/meshvault/meshvault/internal/format/zstandard"
	"github.com/meshvault/meshvault/internal/mesh/schedule"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/store"
	"github.com/meshvault/meshvault/internal/snapshots/gate"
)

// maxMessage bounds a request that lists chunks: a batch of news, or one segment's names and bases.
const maxMessage = 16 << 20

// Calls between sites.
var (
	tellNews   = rpc.Method[news, newsReply]{Path: "/v1/mesh/news", Allow: rpc.MeshNodes, MaxBytes: maxMessage}
	getSegment = rpc.Method[segmentRequest, segmentReply]{Path: "/v1/mesh/segment", Allow: rpc.MeshNodes, MaxBytes: maxMessage, Reserve: 2 << 20, Serial: true, Lends: true}
	getPlan    = rpc.Method[planRequest, planReply]{Path: "/v1/mesh/plan", Allow: rpc.MeshNodes, Reserve: 8 << 20}
	getRemains = rpc.Method[[]chunk.Name, remainsReply]{Path: "/v1/mesh/remains", Allow: rpc.MeshNodes, Reserve: 8 << 20}
)

// Calls to the leader of this site.
var (
	passNews   = rpc.Method[passedNews, newsReply]{Path: "/v1/replicate/news", Allow: rpc.SiteNodes, MaxBytes: maxMessage + 1024}
	askReport  = rpc.Method[rpc.Empty, api.Replication]{Path: "/v1/replicate/report", Allow: rpc.SiteNodes}
	askRecheck = rpc.Method[rpc.Empty, rpc.Empty]{Path: "/v1/replicate/recheck", Allow: rpc.SiteNodes}
	askHurry   = rpc.Method[record.ID, rpc.Empty]{Path: "/v1/replicate/hurry", Allow: rpc.SiteNodes}
)

// Calls between a link's gateway and the other nodes of its site.
var (
	doImport = rpc.Method[importOrder, segmentReply]{Path: "/v1/replicate/import", Allow: rpc.SiteNodes, MaxBytes: maxMessage + 1024, Reserve: 2 << 20, Lends: true}
	doTell   = rpc.Method[passedNews, newsReply]{Path: "/v1/replicate/tell", Allow: rpc.SiteNodes, MaxBytes: maxMessage + 1024}
	doExport = rpc.Method[segmentRequest, segmentReply]{Path: "/v1/replicate/export", Allow: rpc.SiteNodes, MaxBytes: maxMessage, Reserve: 2 << 20, Lends: true}
)

// Calls by which the leader hands work to the site's nodes.
var (
	doFetch  = rpc.Method[fetchOrder, fetchResult]{Path: "/v1/replicate/fetch", Allow: rpc.SiteNodes, MaxBytes: maxMessage}
	doUnpack = rpc.Method[unpackOrder, rpc.Empty]{Path: "/v1/replicate/unpack", Allow: rpc.SiteNodes, Reserve: 8 << 20}
	doFlush  = rpc.Method[flushOrder, rpc.Empty]{Path: "/v1/replicate/flush", Allow: rpc.SiteNodes}
	doSettle = rpc.Method[settleOrder, settleResult]{Path: "/v1/replicate/settle", Allow: rpc.SiteNodes, Reserve: 8 << 20}
	doPlan   = rpc.Method[planOrder, planResult]{Path: "/v1/replicate/plan", Allow: rpc.SiteNodes, Reserve: segmentSize}
)

// news is what one site tells another about segments.
type news struct {
	// Offers come from the Node that has taken their uploads. Running are the backups of its earlier offers that still run.
	Node    string       `cbor:"1,keyasint,omitempty"`
	Offers  []offer      `cbor:"2,keyasint,omitempty"`
	Running []record.Key `cbor:"3,keyasint,omitempty"`
	// Cap is the link's rate cap as the sender knows it, since offers can overtake the record that sets it.
	Cap float64 `cbor:"7,keyasint,omitempty"`
	announcements
}

// announcements come from a leader. Coming are segments that its site has begun to fetch, and Held those that it can pass on.
type announcements struct {
	Coming []segment.ID `cbor:"4,keyasint,omitempty"`
	Held   []holding    `cbor:"5,keyasint,omitempty"`
	// Ending, which any node may send, are backups whose hosts have asked to commit. They may yet fail.
	Ending []record.Key `cbor:"9,keyasint,omitempty"`
}

type newsReply struct {
	// Epoch changes when the site has forgotten offers, as at a change of leader.
	Epoch uint64 `cbor:"1,keyasint,omitzero"`
	// Full asks for no more offers for now.
	Full bool `cbor:"2,keyasint,omitzero"`
	// MaxSegment is the size of the largest segment that its links would carry briskly.
	MaxSegment int `cbor:"3,keyasint,omitzero"`
	// LinkBound says that the site's links end its nights, so that every saving is worth making.
	LinkBound bool `cbor:"4,keyasint,omitzero"`
}

// offer announces a segment of a running backup.
type offer struct {
	Backup  record.Key      `cbor:"1,keyasint"`
	Segment segment.Segment `cbor:"2,keyasint"`
	// Size is that of the body, and an estimate unless the node has that Ready.
	Size  int  `cbor:"3,keyasint,omitempty"`
	Ready bool `cbor:"4,keyasint,omitempty"`
	// Run names the upload, and is larger for later ones. Part is the segment's place in it.
	Run  uint64 `cbor:"5,keyasint,omitempty"`
	Part int    `cbor:"6,keyasint,omitempty"`
	// Body comes along when it is too small to be worth a round trip.
	Body []byte `cbor:"7,keyasint,omitempty"`
	// Later says that the chunks may travel as far fewer bytes after the commit.
	Later bool `cbor:"8,keyasint,omitempty"`
	// Ticket says that the body has been pushed to the site that is told. tickets are those of all sites.
	Ticket  ticket `cbor:"9,keyasint,omitempty"`
	tickets map[string]ticket
	// PushedTo are the other sites that it has been pushed to.
	PushedTo []string `cbor:"10,keyasint,omitempty"`
	// host is not sent. Only its keepers are told.
	host string
}

// weight is roughly the offer's size, in memory and on the wire.
func (o *offer) weight() int { return 128 + namesWeight(o.Segment) + len(o.Body) }

func namesWeight(s segment.Segment) int { return (len(s.Names) + len(s.Bases)) * (chunk.NameSize + 2) }

type holding struct {
	_    struct{} `cbor:",toarray"`
	ID   segment.ID
	Node string
}

// passedNews is from another site on its way to the leader, or for one on its way to a gateway.
type passedNews struct {
	Site string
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
	// Old marks a backlog, which should make way for other traffic.
	Old bool `cbor:"5,keyasint,omitempty"`
	// Snapshot, unless nil, is one that the site is thought to list, and that has the chunks.
	Snapshot *record.ID `cbor:"6,keyasint,omitempty"`
	// PushRate is the link's in bytes a second, if the asking site takes pushes.
	PushRate int64 `cbor:"7,keyasint,omitempty"`
	// Awaits, unless nil, allows the answer that the segment is being prepared.
	Awaits *waiter `cbor:"8,keyasint,omitzero"`
	// Encoders are those of zstd that the node has which will unpack the segment.
	Encoders []zstandard.ID `cbor:"9,keyasint,omitzero"`
	// TakesFound allows the answer that bases have been found by content. The sender looks for some if the Effort is Strong.
	TakesFound bool `cbor:"10,keyasint,omitzero"`
	// Held, unless nil, follows such an answer.
	Held *heldBases `cbor:"12,keyasint,omitzero"`
	// Site is the one that asks. The node that the request reaches fills it in.
	Site string `cbor:"11,keyasint,omitzero"`
	// Others are further snapshots of which the segment may have chunks, one of each host. Only format 7 has them.
	Others []record.ID `cbor:"14,keyasint,omitzero"`
	// pushed says that the sending site has made the request itself.
	pushed bool
}

// waiter is a site that will ask for a segment again once it is announced under that ID.
type waiter struct {
	// Site is filled in by the node that the request reaches.
	Site string     `cbor:"1,keyasint,omitzero"`
	ID   segment.ID `cbor:"2,keyasint"`
}

// heldBases says which of the bases that were found the asking site has.
type heldBases struct {
	// List is the hash of their names, and Bits has one for each.
	List chunk.Name `cbor:"1,keyasint"`
	Bits []byte     `cbor:"2,keyasint"`
}

type segmentReply struct {
	// Work is how long the sender took to have the body ready.
	Work time.Duration `cbor:"2,keyasint,omitempty"`
	// Preparing says that there is no body yet.
	Preparing bool `cbor:"3,keyasint,omitzero"`
	// Found takes the place of the body. It names further bases, of which the Node must be told which the site holds.
	Found []chunk.Name `cbor:"4,keyasint,omitzero"`
	Node  string       `cbor:"5,keyasint,omitzero"`
	// OnFound says that the body has those bases after the segment's own.
	OnFound bool `cbor:"6,keyasint,omitzero"`
	rpc.Bulk
}

// importOrder has a gateway make a request of another site.
type importOrder struct {
	From     source
	Request  segmentRequest
	Size     int // an estimate of the reply
	Patience time.Duration
}

// planRequest asks for a page of the manifest nodes by which Root differs from Base, which begins with the node From.
type planRequest struct {
	Root chunk.Name `cbor:"1,keyasint"`
	Base chunk.Name `cbor:"2,keyasint"`
	// Skip is that of the last page's reply, by which the holder finds the walk that it has kept.
	Skip int `cbor:"3,keyasint,omitempty"`
	// Snapshot is the one that has Root.
	Snapshot record.ID  `cbor:"4,keyasint"`
	From     chunk.Name `cbor:"5,keyasint"`
	// Old marks a backlog, which should make way for other work.
	Old bool `cbor:"6,keyasint,omitzero"`
	// Chains, unless nil, take the place of the snapshot and its trees. Only format 7 has them.
	Chains *[]schedule.Chain `cbor:"9,keyasint,omitzero"`
}

// planReply names the segments in which to ask for those nodes.
type planReply struct {
	Wants []want `cbor:"1,keyasint"`
	// Skip and Next are the Skip and From of the following page. Skip is zero after the last.
	Skip int        `cbor:"2,keyasint,omitempty"`
	Next chunk.Name `cbor:"3,keyasint"`
	// Body is that of the only segment, if it is too small to be worth a round trip.
	Body []byte `cbor:"4,keyasint,omitempty"`
	// Data is the expected bytes of the chunks that the nodes add to the files.
	Data int64 `cbor:"5,keyasint,omitempty"`
	// Work is how long the sender took to have the page ready.
	Work time.Duration `cbor:"6,keyasint,omitempty"`
}

// source is a node of another site.
type source struct {
	Site, Node string
	// Ready says that the node announced the segment, so it probably has the body at hand.
	Ready bool
	// Turn counts failed tries. Each is made through other nodes.
	Turn int
	// Ticket is the offer's, and PushRate the segmentRequest's.
	Ticket   ticket
	PushRate int64
}

type fetchOrder struct {
	want
	From source
	// Body, if it came with the offer, saves the fetch.
	Body []byte
	// Unneeded marks the names that are already on their way in other segments,
	// and if the leader has LookedUp the names also those that the site holds.
	Unneeded []bool
	LookedUp bool
	// Run is where the chunks belong. It is nil if they must wait for an unpackOrder.
	Run *store.Run
	// Drop names earlier bodies that no site will ask for.
	Drop []segment.ID
	// Offered says that no snapshot has asked for the segment, so it may be passed over.
	Offered bool
	// Awaits says that the leader understands a result that is Preparing.
	Awaits bool `cbor:",omitzero"`
	// Plain forbids deltas.
	Plain  bool
	Effort segment.Effort
	Old    bool
	// Snapshot and Others are those of the segmentRequest.
	Snapshot *record.ID
	Others   []record.ID `cbor:",omitzero"`
	// After is the position as of which the site's own chunks count.
	After    consensus.Position
	Patience time.Duration
}

type fetchResult struct {
	// Moved is the bytes that crossed the link.
	Moved int
	// OnLink is the time that they and their request spent on it.
	OnLink time.Duration
	// Relayable says that the whole of the ordered segment came, and that the node keeps its body.
	Relayable bool
	// Needed says that the site lacked nearly all that came.
	Needed bool
	// Opened says that they were of compressed files, and Recoded that they have been through the strong coder.
	Opened  bool
	Recoded bool
	// OnFound says that they were made from bases that were found by content.
	OnFound bool `cbor:",omitzero"`
	// Preparing says that nothing came, and that the other site will announce the segment.
	Preparing bool `cbor:",omitzero"`
	// Unpack is nil if nothing was needed. Unpacked says that it has been carried out already.
	Unpack   *unpackOrder
	Unpacked bool
	// Failure is what went wrong at the other site or on the way, if anything did.
	Failure *failure
}

// unpackOrder names a fetched body that waits on a node to be unpacked.
type unpackOrder struct {
	// ID is the ordered segment's if the whole of that came.
	ID segment.ID
	// Surplus says that the site has some of its chunks already.
	Surplus bool
	Run     store.Run
	// Flush has it written at once, for an errand or to find out whether a full site has room again.
	Flush bool
	// Old marks a backlog.
	Old bool `cbor:",omitzero"`
}

type failure struct{ Message string }

func (f *failure) Error() string { return f.Message }

func failed(err error) *fetchResult { return &fetchResult{Failure: &failure{err.Error()}} }

type planOrder struct {
	Request  planRequest
	From     source
	Patience time.Duration
	// Avoided is the address of the holder's node that last failed such a call.
	Avoided string `cbor:"Shunned"`
}

// planResult has a Page unless it has a Failure, and then Avoided is the next order's. The other fields are those of a fetchResult.
type planResult struct {
	Page    planReply
	OnLink  time.Duration
	Avoided string `cbor:"Shunned"`
	Failure *failure
}

// diff is the comparison of a tree with a listed snapshot, from after its first Skip items.
type diff struct {
	Root chunk.Name
	Base record.ID
	// Beside, unless zero, is the root of another listed snapshot, which gives further delta bases.
	Beside chunk.Name
	Skip   int
}

type settleOrder struct {
	diff
	// Bucket says that the tree is a bucket's.
	Bucket bool `cbor:",omitempty"`
	// Candidates are roots of other datasets, of which one may stand in for Beside.
	Candidates []chunk.Name
	After      consensus.Position
	// Chains, unless nil, are a batch's, and take the place of the diff. Only format 7 has them.
	Chains []gate.Chain `cbor:",omitzero"`
	// Hosts has the host of each, and Room is about the most bytes that they should ask for.
	Hosts []string `cbor:",omitzero"`
	Room  int64    `cbor:",omitzero"`
}

// settleResult says that the snapshot is whole, or what it needs next.
type settleResult struct {
	Proof *gate.Proof
	// Absent, unless zero, is the first node of the manifest that the site lacks.
	Absent chunk.Name
	Wants  []want
	// Next is the Skip of the following page of wants, or zero after the last.
	Next int
	// Chains has one for each of the order's. The Wants are then those of them all.
	Chains []chainResult `cbor:",omitzero"`
}

type want struct {
	Segment segment.Segment
	Size    int // an estimate of the body
}

// flushOrder names runs whose open packs are to be written.
type flushOrder struct {
	Runs []store.RunID
	All  bool
}
