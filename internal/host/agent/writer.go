package agent

import (
	"sync"
	"time"
)

// folderPatience is how long the folder of the agent's state may hold anything up. A hook may have left its file system frozen.
const folderPatience = 10 * time.Second

// stateWriter writes the latest of the texts that it is given, one at a time.
type stateWriter struct {
	write func([]byte)

	mu      sync.Mutex
	next    []byte
	writing bool
}

// put reports whether the text was written in time. While an earlier one hangs, it does not wait.
func (w *stateWriter) put(text []byte) bool {
	w.mu.Lock()
	behind := w.writing
	w.next, w.writing = text, true
	w.mu.Unlock()
	if behind {
		return false
	}
	written := make(chan struct{})
	go func() {
		defer close(written)
		for text := w.take(); text != nil; text = w.take() {
			w.write(text)
		}
	}()
	select {
	case <-written:
		return true
	case <-time.After(folderPatience):
		return false
	}
}

// take returns the next text, or nil if the writing is over.
func (w *stateWriter) take() []byte {
	w.mu.Lock()
	defer w.mu.Unlock()
	text := w.next
	w.next, w.writing = nil, text != nil
	return text
}
