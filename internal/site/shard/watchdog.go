package shard

import (
	"errors"
	"sync"
)

// errHung says that a disk was not waited for. What was asked of it may still be done.
var errHung = errors.New("the disk has stopped answering")

// watchdog notices operations that hang. It counts beats and not time, so that a pause of the whole process is no hang.
type watchdog struct {
	// limit is the age, in beats, at which an operation hangs.
	limit int

	mu   sync.Mutex
	ages map[*int]bool
	// overdue counts the operations that hang, and alarm is closed while there are any.
	overdue int
	alarm   chan struct{}
}

func newWatchdog(limit int) *watchdog {
	return &watchdog{limit: limit, ages: map[*int]bool{}, alarm: make(chan struct{})}
}

func (w *watchdog) watch(operation func() error) error {
	age := new(int)
	w.mu.Lock()
	w.ages[age] = true
	w.mu.Unlock()
	defer func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		delete(w.ages, age)
		if *age >= w.limit {
			if w.overdue--; w.overdue == 0 {
				w.alarm = make(chan struct{})
			}
		}
	}()
	return operation()
}

func (w *watchdog) beat() {
	w.mu.Lock()
	defer w.mu.Unlock()
	for age := range w.ages {
		if *age++; *age == w.limit {
			if w.overdue++; w.overdue == 1 {
				close(w.alarm)
			}
		}
	}
}

// hung returns a channel that is closed once something hangs.
func (w *watchdog) hung() <-chan struct{} {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.alarm
}

func (w *watchdog) hangs() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.overdue > 0
}
