package scan

import "time"

const (
	// maxRecent bounds each of a nameLog's two generations of events.
	maxRecent = 1 << 14
	// longestSwap is how long a program that deletes a file to rename its next version into place may leave the name empty.
	longestSwap = time.Second
)

// nameLog is what a watcher has heard of names. The zero value is empty.
type nameLog struct {
	vacated, created, deleted LinkSet
	// refilled and swapped have the names onto which a file was renamed after a deletion. It was made after that, or before.
	refilled, swapped LinkSet
	// recent and older have the last event at a name, by its hash.
	recent, older map[uint64]nameEvent
	events        uint64
}

type nameEvent struct {
	number uint64
	heard  time.Time
	kind   eventKind
}

type eventKind uint8

const (
	forgotten eventKind = iota
	creation
	deletion
	arrival
)

func (l *nameLog) note(name Link, kind eventKind) {
	if l.recent == nil || len(l.recent) == maxRecent {
		l.recent, l.older = map[uint64]nameEvent{}, l.recent
	}
	l.events++
	l.recent[name.hash()] = nameEvent{l.events, time.Now(), kind}
}

func (l *nameLog) last(name Link) nameEvent {
	if e, known := l.recent[name.hash()]; known {
		return e
	}
	return l.older[name.hash()]
}

func (l *nameLog) noteCreation(name Link) {
	l.created.Add(name)
	l.note(name, creation)
}

func (l *nameLog) noteDeletion(name Link) {
	l.vacated.Add(name)
	l.deleted.Add(name)
	l.note(name, deletion)
}

func (l *nameLog) noteArrival(from, to Link) {
	if !l.deleted.MayHave(to) {
		return
	}
	made, emptied := l.last(from), l.last(to)
	madeSince := made.number > emptied.number
	if made.kind != creation {
		madeSince = time.Since(emptied.heard) > longestSwap
	}
	switch {
	case emptied.kind == deletion && !madeSince:
		l.swapped.Add(to)
	case emptied.kind == deletion, emptied.kind == forgotten && !l.swapped.MayHave(to):
		l.refilled.Add(to)
	}
	l.note(to, arrival)
}
