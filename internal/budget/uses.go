package budget

// Node is the size of a node's budget, besides its cache. The rest of the node's 2 GB is for the program and for garbage.
const Node = 1600 * mib

const (
	mib = 1 << 20
	// hostsRoom is the part of the common memory that background work leaves to hosts.
	hostsRoom = 128 * mib
)

// Use is one of the things for which a node takes much memory.
type Use uint8

// The uses that have a Line, in the order in which work may take them. The pools, the fixed uses and the caches follow.
const (
	Receiving Use = iota
	LargeRequests
	ReportRequests
	TrialRequests
	Working
	LargeCalls
	Reports
	Trials
	Bases
	Expanding
	S3Reading
	S3Writing
	Opening
	Closing
	Surveying
	Packing

	SlowRequests
	Replies
	Aside
	S3Requests
	S3WritingAhead
	S3ReadingAhead
	Routes

	NodeCalls
	Collection
	Filters
	Segments
	Prepared
	Offers
	Samples
	ShortIndexes
	LongIndexes
	Trees
	Windows
	Arenas
	Buffers
	useCount
)

const firstPool = SlowRequests

func (u Use) isPool() bool { return u >= firstPool && u < NodeCalls }

type kind uint8

const (
	// Work waits in a Line. Hosts wait for the first kind.
	foreground kind = iota
	background
	// What is fixed can neither wait nor be given up, so the others make room for it.
	fixed
	// A cache fills what the others leave, and can be given up.
	cache
)

// terms are those on which a use gets memory.
type terms struct {
	// group is the name under which status shows it.
	group string
	kind  kind
	// floor is set aside for the use. Beyond most, more memory would gain it nothing.
	floor, most int64
	// share, unless it is zero, is the most for one caller, who then also gets at most half of the floor.
	share int64
}

// TestTheFloorsFitBesideWhatIsFixed adds uses up.
var uses = [useCount]terms{
	// Each kind of call has one line for the bytes of its request, and one for the time in which its handler runs.
	Receiving:      {"calls", foreground, 24 * mib, 128 * mib, 64 * mib}, // uploads and reads
	Working:        {"calls", foreground, 48 * mib, 256 * mib, 128 * mib},
	LargeRequests:  {"calls", foreground, 4 * mib, 128 * mib, 64 * mib}, // commits and long lists
	LargeCalls:     {"calls", foreground, 16 * mib, 256 * mib, 128 * mib},
	ReportRequests: {"calls", background, 2 * mib, 8 * mib, 4 * mib},
	Reports:        {"calls", background, 8 * mib, 256 * mib, 128 * mib},
	TrialRequests:  {"calls", background, 2 * mib, 8 * mib, 4 * mib}, // test restores
	Trials:         {"calls", background, 2 * mib, 256 * mib, 128 * mib},
	// These spare a slow host's bytes the way through the spool.
	SlowRequests: {"calls", background, 8 * mib, 128 * mib, 0},
	Replies:      {"calls", background, 16 * mib, 128 * mib, 0},
	Aside:        {"calls", background, 4 * mib, 256 * mib, 0}, // the requests of calls that wait for another site

	Bases:     {"ingest", foreground, 8 * mib, 192 * mib, 96 * mib},   // the old chunks that hosts' patches build on
	Expanding: {"ingest", foreground, 16 * mib, 64 * mib, 0},          // the bytes by which uploads have grown
	Packing:   {"ingest", foreground, 64 * mib, 256 * mib, 256 * mib}, // packs that are being filled and written

	S3Requests:     {"s3", foreground, 16 * mib, 1024 * mib, 0},
	S3Writing:      {"s3", foreground, 8 * mib, 128 * mib, 4 * mib},
	S3WritingAhead: {"s3", background, 0, 128 * mib, 0},
	S3Reading:      {"s3", foreground, 8 * mib, 128 * mib, 4 * mib},
	S3ReadingAhead: {"s3", background, 0, 128 * mib, 0},

	Opening:   {"compressed_files", background, 32 * mib, 640 * mib, 0}, // segments that are opened for sending
	Closing:   {"compressed_files", background, 32 * mib, 640 * mib, 0}, // and those that are made again
	Surveying: {"compressed_files", background, 8 * mib, 336 * mib, 0},  // long files that are read for their routes
	Routes:    {"compressed_files", background, 0, 96 * mib, 0},         // and those routes, while their segments wait to be opened

	NodeCalls:  {"node_calls", fixed, 0, 0, 0},
	Collection: {"collection", fixed, 0, 512 * mib, 0},    // Its marks keep to that, and its tallies come on top.
	Filters:    {"index_filters", fixed, 0, 320 * mib, 0}, // 10 bits a name at 270 million. A large cache adds to that.

	Segments:     {"transfers", cache, 16 * mib, 256 * mib, 0},
	Prepared:     {"transfers", cache, 16 * mib, 128 * mib, 0},
	Offers:       {"transfers", cache, 16 * mib, 256 * mib, 0}, // at most those of some 300 GB of changed chunks
	Samples:      {"transfers", cache, 16 * mib, 192 * mib, 0}, // at most a million chunks, which is a night of a node of the largest sites
	ShortIndexes: {"compressed_files", cache, 8 * mib, 96 * mib, 0},
	LongIndexes:  {"compressed_files", cache, 8 * mib, 192 * mib, 0},
	Trees:        {"restores", cache, 16 * mib, 320 * mib, 0},
	Windows:      {"disks", cache, 16 * mib, 256 * mib, 0},
	Arenas:       {"disks", cache, 16 * mib, 96 * mib, 0},
	Buffers:      {"spare_buffers", cache, 16 * mib, 256 * mib, 0},
}

// Floor returns the bytes that the use has whatever the others take.
func (u Use) Floor() int64 { return uses[u].floor }

// Most returns the bytes that the use has while memory is plentiful.
func (u Use) Most() int64 { return uses[u].most }

// floors adds up the floors of all uses and of the caches. cacheRange is what the caches would take beyond theirs.
var floors, cacheFloors, cacheRange = func() (all, caches, beyond int64) {
	for _, u := range uses {
		all += u.floor
		if u.kind == cache {
			caches, beyond = caches+u.floor, beyond+u.most-u.floor
		}
	}
	return all, caches, beyond
}()
