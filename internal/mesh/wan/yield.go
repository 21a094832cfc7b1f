package wan

import (
	"slices"
	"time"
)

// A backlog makes way as LEDBAT does: it keeps the link's queue short, and so gives up whatever
// flows that react only to loss will take. Alone, it fills the link, since the queue is not empty.
// journal/changing-links.md has the measurements behind these.
const (
	// The queue that it aims for is a part in targetShare of the round trip, and at least leastTarget.
	targetShare, leastTarget = 6, 15 * time.Millisecond
	// Rates are set in steps of the round trip, or of leastStep if that is longer.
	leastStep = 150 * time.Millisecond
	// The limit comes into force once the queue has been above the target for onsetSteps,
	// which is longer than BBR's own probing lasts, and the rate has stopped growing.
	onsetSteps = 6
	// That queue must also be above a part in onsetShare of the round trip, which a connection that is alone does not keep.
	onsetShare = 3
	// For each step's worth of queue above the target, the limit is cut by proportionalGain
	// while it lasts, and by integralGain in each step for good.
	proportionalGain, integralGain = 0.4, 0.1
	// While there is no queue to speak of, it rises by idleGain a step.
	idleGain = 0.04
	// floorShare of the highest rate is never given up, so that greedy flows can't stop replication.
	floorShare = 0.3
	// Nor does the limit fall below trailShare of what is being sent. A queue that
	// replies which don't yield have made says nothing of other traffic.
	trailShare = 0.9
	// The limit is lifted once the sender has used under unusedShare of it for onsetSteps.
	unusedShare = 0.8
	// filterProbes probes in a row must see a queue, since a lost packet or a busy node delays some.
	filterProbes = 3

	// A buffer that is too shallow for the onset shows by overflowing: a part in lossShare of what is sent
	// is lost, beside a mean queue of leastQueue. Loss alone may be the line's, which sending less would not cure.
	lossShare, leastQueue = 500, 6 * time.Millisecond
	// The aim is then a part in depthShare of the buffer, and the limit rises by only shallowGain a step, or it would overflow again.
	depthShare, shallowGain = 3, 0.004
)

// reading is the state of the link when a probe came back.
type reading struct {
	at       time.Time
	queueing time.Duration
	// sent counts the bytes of all large replies, and resent those that were lost on the way.
	sent, resent int64
}

// yielder sets a backlog's rate from the delays of probes. It does no I/O.
type yielder struct {
	recent []reading // oldest first, over about onsetSteps
	// level is the limit before the proportional cut, in bytes a second, or zero for none.
	level float64
	// peak is the highest rate so far, and is halved when the limit is lifted. grew is when it last rose by much.
	peak float64
	grew time.Time
	// depth is that of the link's buffer, if the limit is in force because that has overflowed.
	depth time.Duration
}

// update returns the limit in bytes a second, or zero for none.
func (y *yielder) update(now reading, roundTrip time.Duration) float64 {
	step, target := max(roundTrip, leastStep), max(roundTrip/targetShare, leastTarget)
	y.recent = append(y.recent, now)
	for len(y.recent) > filterProbes && now.at.Sub(y.recent[1].at) >= onsetSteps*step {
		y.recent = y.recent[1:]
	}
	span := now.at.Sub(y.recent[0].at)
	if len(y.recent) < filterProbes || span < onsetSteps*step {
		return y.level
	}
	rate := float64(now.sent-y.recent[0].sent) / span.Seconds()
	if rate > y.peak*(1+idleGain) {
		y.peak, y.grew = rate, now.at
	}
	steps := min(1, now.at.Sub(y.recent[len(y.recent)-2].at).Seconds()/step.Seconds())
	queue := shortest(y.recent[len(y.recent)-filterProbes:])
	standing, steady := shortest(y.recent) > max(target, roundTrip/onsetShare), now.at.Sub(y.grew) > onsetSteps*step/2
	if deepest := longest(y.recent); standing || deepest > max(roundTrip/2, 2*leastTarget) {
		y.depth = 0
	} else if y.level == 0 && steady && overflows(y.recent) {
		y.depth = max(deepest, 2*leastQueue)
	}
	gain := idleGain
	if y.depth > 0 {
		target, gain = min(target, y.depth/depthShare), shallowGain
	}
	excess := min(1, (queue-target).Seconds()/step.Seconds())

	switch {
	case y.level == 0 && steady && (standing || y.depth > 0):
		y.level = max(rate, y.peak/2)
	case y.level == 0:
	case rate < unusedShare*y.level && longest(y.recent) < target:
		y.level, y.peak, y.depth = 0, max(rate, y.peak/2), 0
	case longest(y.recent) < target/2:
		y.level *= 1 + gain*steps
	default:
		y.level *= 1 - integralGain*excess*steps
	}
	if y.level == 0 {
		return 0
	}
	floor := floorShare * y.peak
	y.level = max(y.level, floor, trailShare*rate)
	return max(y.level*(1-proportionalGain*excess), floor)
}

// overflows reports whether packets were lost while the link had a queue.
func overflows(rs []reading) bool {
	var queues time.Duration
	for _, r := range rs {
		queues += r.queueing
	}
	first, last := rs[0], rs[len(rs)-1]
	return (last.resent-first.resent)*lossShare > last.sent-first.sent && queues >= leastQueue*time.Duration(len(rs))
}

func byQueueing(a, b reading) int { return int(a.queueing - b.queueing) }

func shortest(rs []reading) time.Duration { return slices.MinFunc(rs, byQueueing).queueing }

// longest leaves out delays that fewer than filterProbes saw.
func longest(rs []reading) (queue time.Duration) {
	for i := filterProbes; i <= len(rs); i++ {
		queue = max(queue, shortest(rs[i-filterProbes:i]))
	}
	return queue
}
