package pool

import "sync/atomic"

// Budget counts the bytes that many holders have between them. Nobody waits for it: one
// that is refused makes do with less. It is safe for concurrent use.
type Budget struct {
	// Limit is set before the first use.
	Limit int64
	lent  atomic.Int64
}

// Has reports whether so many bytes are left.
func (b *Budget) Has(bytes int) bool { return b.lent.Load()+int64(bytes) <= b.Limit }

// Loan is what one holder has of a Budget.
type Loan struct {
	From *Budget
	// Free is how many more bytes it gets whatever others hold, so that it can always go on.
	Free  int
	bytes int64
}

// Take adds bytes to the loan, and reports whether they were to be had.
func (l *Loan) Take(bytes int) bool {
	if bytes <= l.Free {
		l.Free -= bytes
		return true
	}
	if l.From.lent.Add(int64(bytes)) > l.From.Limit {
		l.From.lent.Add(-int64(bytes))
		return false
	}
	l.bytes += int64(bytes)
	return true
}

// Return gives back all that was taken.
func (l *Loan) Return() {
	if l.bytes > 0 {
		l.From.lent.Add(-l.bytes)
		l.bytes = 0
	}
}
