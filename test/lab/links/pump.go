package links

import (
	"runtime"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// tick is how long a busy pump sleeps between batches. Waking for each packet
	// would cost more than moving it.
	tick = 500 * time.Microsecond
	// idleWait bounds how long an idle pump takes to notice that it should stop.
	idleWait = 100 * time.Millisecond
	// batch bounds the reads between two rounds of deliveries.
	batch = 512

	bufferSize = 1 << 20
	// niceness lets the pumps run on time on a machine that the nodes saturate.
	niceness = -15
)

// A buffer holds consecutive trains. They leave in the order in which they came,
// so a buffer is free once a train from a later one has been delivered.
type buffer struct {
	bytes [bufferSize]byte
	used  int
}

// A pump moves packets from one TUN device through a wire to another, on a thread of its own.
type pump struct {
	in, out int // file descriptors, not blocking

	mu      sync.Mutex
	wire    wire
	cpu     time.Duration
	stopped bool

	filling, draining *buffer
	free              []*buffer
}

func (p *pump) run() {
	runtime.LockOSThread()                                           // never unlocked: the thread ends with its priority
	_ = unix.Setpriority(unix.PRIO_PROCESS, unix.Gettid(), niceness) // merely less punctual if refused
	epoch := time.Now()
	p.filling = new(buffer)
	var measured time.Duration
	for {
		p.mu.Lock()
		if p.stopped {
			p.mu.Unlock()
			return
		}
		now := time.Since(epoch)
		moved := p.read(now) + p.deliver(now)
		wait := idleWait
		if len(p.wire.flying) > 0 {
			wait = min(wait, p.wire.flying[0].due-now)
		}
		if now-measured > idleWait/4 {
			p.cpu, measured = threadCPU(), now
		}
		p.mu.Unlock()

		// An interrupted wait only makes the next round early.
		watch := []unix.PollFd{{Fd: int32(p.in), Events: unix.POLLIN}}
		if moved > 1 {
			watch, wait = nil, max(0, now+tick-time.Since(epoch))
		}
		timeout := unix.NsecToTimespec(int64(wait))
		_, _ = unix.Ppoll(watch, &timeout, nil)
	}
}

func (p *pump) read(now time.Duration) (trains int) {
	for ; trains < batch; trains++ {
		if bufferSize-p.filling.used < maxTrain {
			p.filling = p.emptyBuffer()
		}
		b := p.filling
		n, err := unix.Read(p.in, b.bytes[b.used:])
		if err != nil || n <= virtioHeader {
			break
		}
		p.wire.send(now, b.bytes[b.used:b.used+n], b)
		b.used += n
	}
	return trains
}

func (p *pump) deliver(now time.Duration) (trains int) {
	for ; ; trains++ {
		f, ok := p.wire.receive(now)
		if !ok {
			return trains
		}
		if _, err := unix.Write(p.out, f.train); err != nil {
			p.wire.counters.Lost += int64(f.train.packets())
		}
		if p.draining != nil && p.draining != f.buffer {
			p.free = append(p.free, p.draining)
		}
		p.draining = f.buffer
	}
}

func (p *pump) emptyBuffer() *buffer {
	if len(p.free) == 0 {
		return new(buffer)
	}
	b := p.free[len(p.free)-1]
	p.free, b.used = p.free[:len(p.free)-1], 0
	return b
}

func threadCPU() time.Duration {
	var t unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &t) // can't fail for this clock
	return time.Duration(t.Nano())
}
