package kv

// Ahead tells a Reader what is about to be read. It may call read on another goroutine, with the state as it was before
// any write of a Tx, and so have those rows in memory in time. read must have no effect, and share nothing that changes.
func Ahead(r Reader, read func(Getter)) {
	if warmer, ok := r.(interface{ Ahead(func(Getter)) }); ok {
		warmer.Ahead(read)
	}
}

// Getter is the part of a Reader that reads single rows.
type Getter interface {
	Get(key []byte) ([]byte, bool)
}
