package buffer

import "sync"

// Loan gathers the buffers of one piece of work, to put them back together. It is
// safe for concurrent use. A nil Loan leaves all buffers to the garbage collector.
type Loan struct {
	mu   sync.Mutex
	held [][]byte
}

// Get returns size bytes, which may hold anything, and are valid until End.
func (l *Loan) Get(size int) []byte {
	if l == nil {
		return make([]byte, size)
	}
	b := Get(size)
	l.Add(b)
	return b
}

// Add has End put back buffers that came from Get.
func (l *Loan) Add(buffers ...[]byte) {
	if l != nil {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.held = append(l.held, buffers...)
	}
}

// Pass returns the buffers so far, which the caller is then to put back. l must not be nil.
func (l *Loan) Pass() [][]byte {
	l.mu.Lock()
	defer l.mu.Unlock()
	held := l.held
	l.held = nil
	return held
}

// End puts back the buffers so far, to which nothing may refer any more. l must not be nil.
func (l *Loan) End() {
	for _, b := range l.Pass() {
		Put(b)
	}
}
