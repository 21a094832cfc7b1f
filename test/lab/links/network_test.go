package links

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"sync"
	"syscall"
	"testing"
	"time"
)

func start(t testing.TB, cfg Config) *Network {
	t.Helper()
	n, err := New(cfg)
	if errors.Is(err, ErrNoPrivilege) {
		t.Skip(err)
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(n.Close)
	return n
}

// connect returns both ends of a TCP connection between two sites.
func connect(t testing.TB, n *Network, from, to int) (client, server net.Conn) {
	t.Helper()
	var l net.Listener
	err := n.At(to, func() (err error) {
		l, err = net.Listen("tcp", n.Address(to)+":0")
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	err = n.At(from, func() (err error) {
		client, err = net.Dial("tcp", l.Addr().String())
		return err
	})
	if err == nil {
		server, err = l.Accept()
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = client.Close(), server.Close() })
	return client, server
}

func pair(shape Shape) Config {
	return Config{Topology: Standard(2).With(func(_, _ int, s *Shape) { *s = shape })}
}

func TestStreamSurvivesLossAndIsCounted(t *testing.T) {
	n := start(t, pair(Shape{Mbit: 500, RoundTrip: 4 * time.Millisecond, Loss: 0.01}))
	client, server := connect(t, n, 0, 1)
	sent := make([]byte, 8<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(sent)
	go func() {
		_, _ = client.Write(sent)
		_ = client.Close()
	}()
	got, err := io.ReadAll(server)
	if err != nil || !bytes.Equal(got, sent) {
		t.Fatalf("received %d bytes, not those sent: %v", len(got), err)
	}
	c := n.Counters()[0][1]
	if c.Lost == 0 || c.Bytes < int64(len(sent))*MTU/1460 || c.Bytes > c.Packets*MTU {
		t.Errorf("counted %+v for %d bytes", c, len(sent))
	}
}

func TestOneWayCutAndHeal(t *testing.T) {
	n := start(t, pair(Shape{Mbit: 100, RoundTrip: 2 * time.Millisecond}))
	client, server := connect(t, n, 0, 1)
	arrives := func(from, to net.Conn, patience time.Duration) bool {
		_, _ = from.Write([]byte{1})
		_ = to.SetReadDeadline(time.Now().Add(patience))
		_, err := to.Read(make([]byte, 1))
		return err == nil
	}
	n.CutOneWay(0, 1)
	if !arrives(server, client, time.Minute) {
		t.Error("the direction that is not cut carries nothing")
	}
	if arrives(client, server, 300*time.Millisecond) {
		t.Error("a byte crossed the cut")
	}
	n.Heal()
	if !arrives(client, server, time.Minute) {
		t.Error("nothing crosses after the heal")
	}
}

func TestImpossibleShapeIsRefused(t *testing.T) {
	if _, err := New(pair(Shape{Mbit: 0})); err == nil || errors.Is(err, ErrNoPrivilege) {
		t.Errorf("a link without a rate gave %v", err)
	}
}

// BenchmarkStandardMesh fills all twelve directions at once, with eight flows each.
func BenchmarkStandardMesh(b *testing.B) {
	topology := Standard(4)
	n := start(b, Config{Topology: topology})
	var flows sync.WaitGroup
	b.Cleanup(flows.Wait)
	var capacity float64
	topology.With(func(from, to int, s *Shape) {
		capacity += s.BytesPerSecond()
		for range 8 {
			client, server := connect(b, n, from, to)
			flows.Go(func() {
				for buf, err := make([]byte, 256<<10), error(nil); err == nil; {
					_, err = client.Write(buf)
				}
			})
			flows.Go(func() {
				for buf, err := make([]byte, 256<<10), error(nil); err == nil; {
					_, err = server.Read(buf)
				}
			})
		}
	})
	time.Sleep(3 * time.Second)
	before, cpu, all := n.Counters(), n.CPU(), processCPU()
	for b.Loop() {
		time.Sleep(time.Second)
	}
	var carried int64
	for from, row := range n.Counters() {
		for to, c := range row {
			carried += c.Since(before[from][to]).Bytes
		}
	}
	b.ReportMetric(100*float64(carried)/capacity/b.Elapsed().Seconds(), "%rate")
	b.ReportMetric((n.CPU()-cpu).Seconds()/b.Elapsed().Seconds(), "shaper-cores")
	b.ReportMetric((processCPU()-all).Seconds()/b.Elapsed().Seconds(), "all-cores")
}

func processCPU() time.Duration {
	var u syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &u)
	return time.Duration(u.Utime.Nano() + u.Stime.Nano())
}

// BenchmarkRoundTrip takes one round trip of an idle 80 ms link.
func BenchmarkRoundTrip(b *testing.B) {
	client, server := connect(b, start(b, Config{Topology: Standard(2)}), 0, 1)
	go func() { _, _ = io.Copy(server, server) }()
	for buf := []byte{0}; b.Loop(); {
		_, _ = client.Write(buf)
		if _, err := client.Read(buf); err != nil {
			b.Fatal(err)
		}
	}
}
