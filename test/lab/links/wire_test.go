package links

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"pgregory.net/rapid"
)

const testHeader, testPayload = 40, MTU - 40

// newTrain returns a train of full packets, but for the last, whose first byte has sequence number seq.
func newTrain(seq uint32, payload []byte) train {
	t := append(make(train, virtioHeader+testHeader), payload...)
	t[1] = 1
	binary.NativeEndian.PutUint16(t[4:], testPayload)
	ip := t.ip()
	ip[0], ip[20+12], ip[20+13] = 0x45, 5<<4, tcpFIN
	binary.BigEndian.PutUint16(ip[2:], uint16(len(ip)))
	binary.BigEndian.PutUint16(ip[10:], checksum(ip[:20]))
	binary.BigEndian.PutUint32(ip[20+4:], seq)
	return t
}

func newWire(shape Shape) *wire { return &wire{shape: shape, rng: rand.New(rand.NewPCG(1, 1))} }

func TestWhatSurvivesOfATrainIsValidTCP(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		payload := make([]byte, rapid.IntRange(1, 65000).Draw(t, "size"))
		_, _ = rand.NewChaCha8([32]byte{}).Read(payload)
		seq := rapid.Uint32().Draw(t, "seq")
		w := newWire(Shape{Mbit: 10, RoundTrip: 30 * time.Millisecond, Loss: rapid.Float64Range(0, 1).Draw(t, "loss")})
		sent := newTrain(seq, payload)
		w.send(0, sent, nil)
		for f, ok := w.receive(time.Hour); ok; f, ok = w.receive(time.Hour) {
			ip := f.train.ip()
			offset, body := int(binary.BigEndian.Uint32(ip[20+4:])-seq), ip[testHeader:]
			if checksum(ip[:20]) != 0 || int(binary.BigEndian.Uint16(ip[2:])) != len(ip) || !bytes.HasPrefix(payload[offset:], body) {
				t.Fatalf("bad packet at offset %d", offset)
			}
			if fin, last := ip[20+13]&tcpFIN != 0, offset+len(body) == len(payload); fin != last {
				t.Fatalf("FIN is %v at offset %d", fin, offset)
			}
		}
		if c := w.counters; c.Packets+c.Lost+c.Overflowed != int64(sent.packets()) {
			t.Fatalf("%+v doesn't account for %d packets", c, sent.packets())
		}
	})
}

func TestRateDelayQueueAndLoss(t *testing.T) {
	w := newWire(Shape{Mbit: 120, RoundTrip: 100 * time.Millisecond, Loss: 0.05})
	ten := newTrain(0, make([]byte, 10*testPayload)) // takes 1 ms
	var first, last time.Duration
	for now := time.Duration(0); now < 11*time.Second; now += 500 * time.Microsecond {
		if now < 10*time.Second {
			w.send(now, ten, nil) // at twice the rate
		}
		for f, ok := w.receive(now); ok; f, ok = w.receive(now) {
			last = f.due
			if first == 0 {
				first = f.due
			}
		}
	}
	near := func(what string, got, want, tolerance float64) {
		if math.Abs(got-want) > tolerance {
			t.Errorf("%s is %g, not %g", what, got, want)
		}
	}
	c := w.counters
	near("the first arrival", first.Seconds(), 0.0505, 0.0006)
	near("the last arrival, after a full queue", last.Seconds(), 10.15, 0.002)
	near("the number of packets sent", float64(c.Packets+c.Lost), 101_000, 20)
	near("the loss", float64(c.Lost)/float64(c.Packets+c.Lost), 0.05, 0.003)
	near("the size of a packet", float64(c.Bytes)/float64(c.Packets), MTU, 0)
}

func TestCutLosesWhatIsOnItsWay(t *testing.T) {
	w := newWire(Standard(2)[0][1])
	w.send(0, newTrain(0, []byte("x")), nil)
	w.shape.Cut = true
	if _, ok := w.receive(time.Second); ok || w.counters != (Counters{Lost: 1}) {
		t.Errorf("delivered: %v, with %+v", ok, w.counters)
	}
}

func TestCompetitorsAreCountedApart(t *testing.T) {
	w := newWire(Shape{Mbit: 10, RoundTrip: time.Second})
	other := newTrain(0, make([]byte, 60))
	other.ip()[1] = competitorMark | 2 // It may carry a signal of congestion.
	w.send(0, other, nil)
	w.send(0, newTrain(0, make([]byte, 10)), nil)
	for more := true; more; {
		_, more = w.receive(time.Hour)
	}
	if w.counters != (Counters{Bytes: 50, Packets: 1, Other: 100}) {
		t.Errorf("the link counted %+v", w.counters)
	}
}
