package point

// The nodes call these, at the places that overlay/hooks.toml names. Some
// arguments are untyped, since the packages that define them import this one.
var (
	// Applied is given the kv.Reader of a site's state after an entry of its log, and the kind of the entry's command.
	Applied = func(_ any, _, _ uint64, _ []byte, _ string) {}
	// Opened is given a node's *consensus.Group.
	Opened = func(any) {}
	// Named is given a chunk that has been hashed. It must not keep the bytes.
	Named = func([32]byte, []byte) {}
	// Sealed is given a pack's ID and its []pack.Entry.
	Sealed = func([16]byte, any) {}
	// Uploading is given a backup's key as one of its uploads begins. What it returns is given the []chunk.Name of the receipt.
	Uploading = func([16]byte) func(any) { return func(any) {} }
)

// LongRepairs has a site take any repair for a long one, as a store of real size would.
var LongRepairs bool

// Window takes the place of schedule.Window, unless it is zero.
var Window int
