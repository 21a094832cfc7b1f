package checker

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"
)

// A history file is JSON lines: the Header, then each event twice, when it
// starts and when it ends. The later line replaces the earlier one of the same
// Seq, so a file that was cut short still shows what was under way.

// Recorder writes a history as it happens. It is safe for concurrent use.
type Recorder struct {
	began time.Time

	mu      sync.Mutex
	out     *json.Encoder
	history History // Events[i].Seq == i+1
	last    time.Duration
	err     error
}

// NewRecorder starts a history, and its clock unless the header says when that began.
func NewRecorder(w io.Writer, h Header) *Recorder {
	h.Version, h.Began = Version, cmp.Or(h.Began, time.Now())
	r := &Recorder{began: h.Began, out: json.NewEncoder(w), history: History{Header: h}}
	r.err = r.out.Encode(h)
	return r
}

// Now reads the history's clock.
// No two readings are the same, even on virtual time, so they keep the order of events.
func (r *Recorder) Now() time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.now()
}

func (r *Recorder) now() time.Duration {
	r.last = max(r.last+1, time.Since(r.began))
	return r.last
}

// Begin records that e starts now, and sets its Seq and Start.
func (r *Recorder) Begin(e *Event) {
	r.mu.Lock()
	defer r.mu.Unlock()
	e.Seq, e.Start = len(r.history.Events)+1, r.now()
	r.history.Events = append(r.history.Events, unfinished(*e))
	r.err = errors.Join(r.err, r.write(e))
}

// End records that e, which has begun, ends now with the outcome that it holds.
func (r *Recorder) End(e *Event) {
	r.mu.Lock()
	defer r.mu.Unlock()
	e.End = r.now()
	r.history.Events[e.Seq-1] = *e
	r.err = errors.Join(r.err, r.write(e))
}

func (r *Recorder) write(e *Event) error {
	if r.err != nil {
		return nil
	}
	return r.out.Encode(e)
}

// History returns what has been recorded so far.
func (r *Recorder) History() History {
	r.mu.Lock()
	defer r.mu.Unlock()
	return History{Header: r.history.Header, Events: slices.Clone(r.history.Events)}
}

// Err returns the first error in writing the file.
func (r *Recorder) Err() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.err
}

func unfinished(e Event) Event {
	e.End, e.Exit = Forever, ExitUnknown
	return e
}

// Read parses a history file. A last line that was cut short is ignored.
func Read(r io.Reader) (History, error) {
	var h History
	in := json.NewDecoder(r)
	in.DisallowUnknownFields()
	if err := in.Decode(&h.Header); err != nil {
		return h, fmt.Errorf("not a drill's history: %w", err)
	}
	if h.Version != Version {
		return h, fmt.Errorf("the history has version %d, and this program reads version %d", h.Version, Version)
	}
	bySeq := map[int]int{}
	for line := 2; ; line++ {
		var e Event
		if err := in.Decode(&e); errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return h, nil
		} else if err != nil {
			return h, fmt.Errorf("line %d of the history: %w", line, err)
		}
		if e.End == 0 {
			e = unfinished(e)
		}
		if i, ok := bySeq[e.Seq]; ok {
			h.Events[i] = e
			continue
		}
		bySeq[e.Seq] = len(h.Events)
		h.Events = append(h.Events, e)
	}
}
