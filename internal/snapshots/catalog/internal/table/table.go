// Package table lays out the catalog's rows in a site's replicated state. It lists the tables of all the
// catalog's packages, so that no two take the same letter, and has the two rows that they share.
//
// Letters, keys and the names of stored fields are a stored format: add to them, and change none.
package table

// Table is the second byte of a key. The first is 'c'. Numbers are big-endian,
// names end in a zero byte, and a dot is its log and then its position.
type Table byte

// The rows that several packages share.
const (
	StateRow   Table = '0' // -> State
	RebuildRow Table = '1' // -> Rebuild, while there is one
)

// The tables of package ledger.
const (
	Heads   Table = 'v' // log -> Head
	Records Table = 'j' // dot -> arrival count, signed record
	Spanned Table = 'Y' // log -> how much of it complete checkpoints span. Format 6
)

// The tables of package settings.
const (
	Settings         Table = 'o' // topic key -> Stamped
	RecordedSettings Table = 'q' // topic key -> Stamped, by the records, where a summary has overridden it
)

// The tables of package events.
const (
	Events Table = 'e' // topic clock log -> Event
	Topics Table = 'n' // topic -> topic
)

// The tables of package members.
const (
	Sites      Table = 'm' // site -> Standing
	HeardSites Table = 'x' // site -> Standing, from a summary or the configuration
	Acks       Table = 'a' // log -> Ack, for logs that are not closed
	AckVectors Table = 'I' // log -> the vector of its Ack, Packed. Format 6
	IntentRow  Table = '3' // -> intent, while this site is about to retire running ones
)

// The rows of packages rebuild and machines.
const (
	AssumedRow      Table = '2' // -> nothing, if only the mark of a first start has ended a rebuild
	InstallationRow Table = '7' // -> the number of the latest installation that these machines were part of
	SupersededRow   Table = '8' // -> Former, while a rebuild has superseded these machines
)

// The tables that package catalog has for buckets.
const (
	Buckets       Table = 'K' // host bucket -> bucketRow
	BucketChanges Table = 'N' // number of a bucket's last change -> BucketName
	SealIndex     Table = 'Q' // host dataset order ID, until the seal expires
	SealListings  Table = 'J' // host dataset site order ID, while that site also lists it
	OwnSealIndex  Table = 'O' // host dataset order ID, if this site also sealed it from its journal
	SpentIndex    Table = 'X' // dot -> ID, in place of TrashIndex for a seal that has given way to another
	ClashIndex    Table = 'Z' // host dataset order ID -> commit key, while a clash's restore point is held
	FreedPoints   Table = 'P' // host bucket -> the newest restore point that has been freed, encoded. Format 5
)

// The tables of package catalog.
const (
	Snapshots      Table = 's' // ID -> stored
	DatasetIndex   Table = 'd' // host dataset order ID -> 1 if visible, 2 if elsewhere, else 0
	HeadIndex      Table = 'h' // host dataset order ID
	KeyIndex       Table = 'k' // commit key, ID
	PendingIndex   Table = 'p' // sequence number -> ID. Its top bit is set for a snapshot that is elsewhere
	LifeIndex      Table = 'l' // dot -> ID
	TrashIndex     Table = 'w' // time of expiry, dot -> ID, until this site releases the life
	ReleasedIndex  Table = 'r' // dot -> ID, from then until it is gone
	DisplaceIndex  Table = 'u' // successor, ID
	Tallies        Table = 'T' // shape -> total of the unlisted or trashed snapshots that have it
	Costs          Table = 'b' // host date ID -> Cost
	FreedCosts     Table = 'F' // date ID -> FreedCost
	FreedCostIndex Table = 'B' // host date ID
	Damage         Table = 'g' // ID site, while that site's claim is that it is damaged there
	Gone           Table = 't' // dot, from then until a checkpoint says so
	Verdicts       Table = 'V' // ID -> record.Verdict, merged from all sites
	UnjudgedIndex  Table = 'U' // host dataset order ID, while it is visible and its verdict is pending
	PolicyExpiries Table = 'y' // ID dot -> the position of a policy's expiry of that life
	Doubts         Table = 'z' // ID dot -> State.Arrived, from when that expiry was put in doubt until it is judged again
	Forgets        Table = 'f' // ID dot -> the position of this site's forget of that life
	PolicyChanges  Table = 'i' // log -> the position of its last change of the policies
	Locks          Table = 'L' // ID -> lock, while it is in force here
	LockIndex      Table = 'M' // stage, when that ends, ID
	Prolonged      Table = 'W' // dot -> when the life's first trash period began, if it has had another
	Guests         Table = 'G' // ID -> when the server of an expired snapshot's disk was last heard. Format 5
	Exposed        Table = 'E' // ID dot -> nothing, if the members may have freed that life unjudged; no parts for all lives
	Unanswered     Table = 'A' // dot of a Lacks record -> its holes, until the site is synced and has answered. Format 5
	StandIns       Table = 'R' // dot -> the life that another site Lacks, and for which this site has begun that one. Format 5
	OwedLocks      Table = 'D' // ID -> the length of the lock that a policy gives it, until the replay has ended. Format 5
	LockTerms      Table = 'H' // dot of a locking policy's start -> lockTerm. Format 6
	Covers         Table = 'C' // stage, dot of a locking policy's start, ID -> the lock that is yet to be recorded. Format 6
	ShortCuts      Table = 'S' // host dataset ID -> a snapshot further along its chain of successors. Format 5
)
