package kv

// Ahead tells a Reader what is about to be read. It may call read on another goroutine, with the state as it was before
// any write of a Tx, and so have those rows in memory in time. read must have no effect, and share nothing that changes.
func Ahead(r Reader, read func(Scout)) {
	if warmer, ok := r.(interface{ Ahead(func(Scout)) }); ok {
		warmer.Ahead(read)
	}
}

// Scout reads ahead.
type Scout interface {
	Get(key []byte) ([]byte, bool)
	// Probe prepares for a Scan between the same bounds that will probably yield nothing.
	Probe(lo, hi []byte)
}
