package record

import "crypto/ed25519"

// Body is what a record says. One field is set.
//
// A snapshot is kept for as long as it has a life. A life begins with a Commit
// or a Revive and is named by that record's position. An Expire ends it, and
// it is gone once every site has sent a Release for it.
type Body struct {
	// Commit is an encoded Snapshot that the site has confirmed, and so lists.
	Commit []byte `cbor:"1,keyasint,omitempty"`
	// Listed and Unlisted say that the site now has, or no longer has, the
	// whole of these snapshots.
	Listed   []ID     `cbor:"2,keyasint,omitempty"`
	Unlisted []ID     `cbor:"3,keyasint,omitempty"`
	Expire   []Expiry `cbor:"4,keyasint,omitempty"`
	Revive   *Revive  `cbor:"5,keyasint,omitempty"`
	// Unhold turns held lives into ordinary ones.
	Unhold []Dot `cbor:"6,keyasint,omitempty"`
	// Release promises never to revive a snapshot on the strength of these lives.
	Release []Dot `cbor:"7,keyasint,omitempty"`
	Seen    *Seen `cbor:"8,keyasint,omitempty"`
	// Introduce names sites that the site was configured with.
	Introduce []Site `cbor:"9,keyasint,omitempty"`
	Join      *Join  `cbor:"10,keyasint,omitempty"`
	// Retire names sites that are gone for good.
	Retire    []string   `cbor:"11,keyasint,omitempty"`
	Setting   *Setting   `cbor:"12,keyasint,omitempty"`
	Event     *Event     `cbor:"13,keyasint,omitempty"`
	Survivors *Survivors `cbor:"14,keyasint,omitempty"`
	// Checkpoint ends a series of Survivors that spans this much of the logs.
	Checkpoint Vector `cbor:"15,keyasint,omitempty"`
	// Verdicts are what the detector found. Any site that lists a snapshot may judge it.
	Verdicts []Judgement `cbor:"20,keyasint,omitempty"`
	// Lacks names records that the site's vector covers, and that it does not hold.
	Lacks []Span `cbor:"22,keyasint,omitzero" format:"5"`
	// Repeats is a Setting or Event record that another site Lacks. It keeps its author and its clock.
	Repeats Signed `cbor:"23,keyasint,omitzero" format:"5"`
	// SeenMore is a Seen record of a synced log that leaves out what has not changed.
	SeenMore *SeenMore `cbor:"24,keyasint,omitzero" format:"6"`
	// Covered names snapshots whose locks await their records.
	Covered *Covered `cbor:"25,keyasint,omitzero" format:"6"`
	// Spared names covered snapshots that have expired, and have proved to be older than the policy. Its lock brings none of them back.
	Spared *Covered `cbor:"28,keyasint,omitzero" format:"7"`

	// Added may accompany Commit.
	Added *Added `cbor:"16,keyasint,omitempty"`
	// Ran may accompany Added. It is the author's running time, in seconds.
	Ran uint32 `cbor:"26,keyasint,omitzero" format:"6"`
	// Damaged may accompany Unlisted. The site has had these snapshots, and keeps what is left of them.
	Damaged bool `cbor:"17,keyasint,omitempty"`
	// ForGood may accompany Damaged. None of the site's nodes or disks was away, so the rest will not return there.
	ForGood bool `cbor:"18,keyasint,omitempty"`
	// Knew may accompany Expire, Retire, or a Setting that changes the retention policies. It is what the author held when it decided.
	Knew Vector `cbor:"19,keyasint,omitempty"`
	// Lock may accompany Revive.
	Lock *Lock `cbor:"21,keyasint,omitempty"`
	// Reason may accompany a Revive that holds. Only a removal for the same reason ends that hold.
	Reason string `cbor:"27,keyasint,omitzero" format:"7"`
}

// Added is what a backup brought that its site lacked, in bytes.
type Added struct {
	_ struct{} `cbor:",toarray"`
	// Stored is its size on the disks before coding, and Wire its size on the way to one other site.
	Stored, Wire uint64
}

// Expiry ends one life of a snapshot.
type Expiry struct {
	Life Dot `cbor:"1,keyasint"`
	// Successor is the descendant that a retention policy keeps instead. It is
	// zero if an operator forgot the snapshot, or if it is Aged.
	Successor ID `cbor:"2,keyasint,omitzero"`
	// Aged says that an age limit or a host's retirement has ended the snapshot, so that it needs no successor.
	Aged bool `cbor:"3,keyasint,omitzero" format:"6"`
	// Age, unless zero, says that the snapshot was past all the limits that the author knew.
	// It is the snapshot's age in seconds, by both the author's date and its running time.
	Age uint32 `cbor:"4,keyasint,omitzero" format:"6"`
}

// Revive gives a snapshot a new life, which no earlier or concurrent expiry
// names. It repeats the snapshot for a site that has already freed it.
type Revive struct {
	_        struct{} `cbor:",toarray"`
	Snapshot []byte
	// Hold makes a life that cannot expire. Otherwise this is an undelete or a lock.
	Hold bool
}

// Covered says that some snapshots were committed apart from the start of a locking policy. Unlike a lock's record, it brings none back.
type Covered struct {
	_ struct{} `cbor:",toarray"`
	// Start is the position of the policy's record.
	Start     Dot
	Snapshots []ID
}

// Seen acknowledges everything that the site holds. It or a SeenMore is the first record of
// every log, and it closes the site's other logs that Vector mentions.
type Seen struct {
	_      struct{} `cbor:",toarray"`
	Vector Vector
	// Synced says that every member has acknowledged this log, so that the site
	// has learnt whatever they held of its older ones.
	Synced bool
}

// SeenMore stands for a Seen record that is Synced, and whose vector is that of Since, raised by Grown.
// A whole vector names a log for every election that any site has had.
type SeenMore struct {
	_ struct{} `cbor:",toarray"`
	// Since is the site's last Seen or SeenMore record. A site that has passed over that one passes over this one too.
	Since Dot
	Grown Vector
}

// Site is how to reach a site and check its records.
type Site struct {
	_     struct{} `cbor:",toarray"`
	Name  string
	Nodes []string
	Key   ed25519.PublicKey
}

// Join adds a site to the mesh. The record's author is its sponsor.
type Join struct {
	_    struct{} `cbor:",toarray"`
	Site Site
	// Inherits is what the sponsor held. The sponsor's releases in it bind the new site.
	Inherits Vector
}

// Setting assigns a value to a key, or removes it if Value is empty. Of two
// assignments the one with the higher Clock wins.
type Setting struct {
	_          struct{} `cbor:",toarray"`
	Topic, Key string
	Value      []byte
}

// Event is one line of a history, such as the audit log.
type Event struct {
	_     struct{} `cbor:",toarray"`
	Topic string
	Data  []byte
}

// Span is the positions From to To of Log, inclusive.
type Span struct {
	_        struct{} `cbor:",toarray"`
	Log      Log
	From, To uint64
}

// Survivors is one page of a checkpoint. Of the lives that began at positions
// From to To of Log, inclusive, it lists those that are not yet gone.
type Survivors struct {
	_        struct{} `cbor:",toarray"`
	Log      Log
	From, To uint64
	Lives    []Survivor
}

// Survivor is a life that a checkpoint keeps.
type Survivor struct {
	_   struct{} `cbor:",toarray"`
	Seq uint64
	// Ancestors are the snapshot's nearest remaining ancestors, other than its
	// parents. They stand in for the records of freed snapshots in between.
	Ancestors []ID
}
