package links

import (
	"fmt"
	"time"
)

// MTU is the size of the largest packet on a link, headers included.
const MTU = 1500

// Shape describes one direction of a link.
type Shape struct {
	Mbit float64 // rate, counted over whole IP packets
	// RoundTrip is the link's round trip when both directions have this shape.
	// Packets are delayed by half of it.
	RoundTrip time.Duration
	Queue     float64 // the round trips that the queue holds, or one if this is zero
	Loss      float64 // chance that a packet is lost: 0.01 is 1%
	Cut       bool    // nothing arrives, not even what is already on its way
}

// BytesPerSecond returns the rate.
func (s Shape) BytesPerSecond() float64 { return s.Mbit * 1e6 / 8 }

func (s Shape) check() error {
	if !(s.Mbit >= 0.01 && s.Mbit <= 1e5) || s.RoundTrip < 0 || s.RoundTrip > time.Minute || !(s.Loss >= 0 && s.Loss <= 1) {
		return fmt.Errorf("a link needs 0.01 to 100,000 Mbit/s, a round trip of at most a minute and a loss of 0 to 100%%, not %g Mbit/s, %v and %g%%",
			s.Mbit, s.RoundTrip, s.Loss*100)
	} else if !(s.Queue >= 0 && s.Queue <= 100) {
		return fmt.Errorf("a link's queue holds at most 100 round trips, not %g", s.Queue)
	}
	return nil
}

// Topology holds the shape of every direction, as [from][to]. The diagonal is unused.
type Topology [][]Shape

// Standard returns the standard mesh. It defines four sites: fewer take the
// first ones, and a further site n lies where site n mod 4 does, 20 ms from it.
func Standard(sites int) Topology {
	mbit := [4][4]float64{{1000, 1000, 500, 200}, {1000, 1000, 500, 200}, {500, 500, 1000, 400}, {200, 200, 400, 1000}}
	ms := [4][4]int{{20, 80, 140, 250}, {80, 20, 100, 220}, {140, 100, 20, 160}, {250, 220, 160, 20}}
	t := make(Topology, sites)
	for a := range t {
		t[a] = make([]Shape, sites)
	}
	return t.With(func(from, to int, s *Shape) {
		*s = Shape{Mbit: mbit[from%4][to%4], RoundTrip: time.Duration(ms[from%4][to%4]) * time.Millisecond, Loss: 0.0001}
	})
}

// With returns a copy in which change has been applied to every direction.
func (t Topology) With(change func(from, to int, s *Shape)) Topology {
	out := make(Topology, len(t))
	for from := range t {
		out[from] = append([]Shape(nil), t[from]...)
		for to := range t[from] {
			if from != to {
				change(from, to, &out[from][to])
			}
		}
	}
	return out
}

// Counters counts the traffic of one direction, in whole IP packets of at most MTU bytes.
type Counters struct {
	Bytes      int64 `json:"bytes"`      // delivered
	Packets    int64 `json:"packets"`    // delivered
	Lost       int64 `json:"lost"`       // packets lost at random or to a cut
	Overflowed int64 `json:"overflowed"` // packets that found the queue full
	// Other is the delivered bytes of the flows that Compete starts. Bytes and Packets leave them out.
	Other int64 `json:"other_bytes,omitempty"`
}

// Since returns what has been counted since an earlier reading.
func (c Counters) Since(earlier Counters) Counters {
	return Counters{c.Bytes - earlier.Bytes, c.Packets - earlier.Packets, c.Lost - earlier.Lost, c.Overflowed - earlier.Overflowed, c.Other - earlier.Other}
}
