package links

import (
	"cmp"
	"math/rand/v2"
	"time"
)

// A wire models one direction of a link, without I/O: a tail-drop queue, a
// transmitter of a fixed rate, random loss and a delay.
type wire struct {
	shape    Shape
	rng      *rand.Rand
	counters Counters
	idleAt   time.Duration // when the transmitter will have sent all that it accepted
	flying   []flight      // in order of arrival; bounded by the queue plus the delay
}

type flight struct {
	train  train
	due    time.Duration
	buffer *buffer // the memory that the train was read into
}

// minQueue keeps a link with a very short round trip usable.
const minQueue = 8 * MTU

// send offers a train to the link at the given time.
func (w *wire) send(now time.Duration, t train, b *buffer) {
	total := t.packets()
	if w.shape.Cut {
		w.counters.Lost += int64(total)
		return
	}
	perByte := float64(time.Second) / w.shape.BytesPerSecond()
	start := max(now, w.idleAt)
	sentAt := func(packets int) time.Duration { return start + time.Duration(float64(t.wireBytes(packets))*perByte) }

	queue := max(time.Duration(cmp.Or(w.shape.Queue, 1)*float64(w.shape.RoundTrip)), time.Duration(minQueue*perByte))
	accepted := total
	for accepted > 0 && sentAt(accepted)-now > queue {
		accepted--
	}
	w.counters.Overflowed += int64(total - accepted)
	w.idleAt = sentAt(accepted)

	first := 0
	for i := 0; i <= accepted; i++ {
		if i < accepted {
			if w.rng.Float64() >= w.shape.Loss {
				continue
			}
			w.counters.Lost++
		}
		if i > first {
			w.flying = append(w.flying, flight{t.part(first, i), sentAt(i) + w.shape.RoundTrip/2, b})
		}
		first = i + 1
	}
}

// receive returns the next train that has arrived by the given time.
func (w *wire) receive(now time.Duration) (flight, bool) {
	for len(w.flying) > 0 && w.flying[0].due <= now {
		f := w.flying[0]
		w.flying[0] = flight{}
		w.flying = w.flying[1:]
		n := f.train.packets()
		if w.shape.Cut {
			w.counters.Lost += int64(n)
			continue
		}
		if f.train.serviceType() == competitorMark {
			w.counters.Other += int64(f.train.wireBytes(n))
		} else {
			w.counters.Packets += int64(n)
			w.counters.Bytes += int64(f.train.wireBytes(n))
		}
		return f, true
	}
	return flight{}, false
}
