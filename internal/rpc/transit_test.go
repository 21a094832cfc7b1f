package rpc

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/meshvault/meshvault/internal/budget"
	"github.com/meshvault/meshvault/internal/rpc/spool"
	"github.com/meshvault/meshvault/internal/trust"
	"github.com/meshvault/meshvault/test/openbug"
)

const transferBytes = 2 << 20

var (
	testUpload = Method[Bulk, bool]{Path: "/upload", Allow: Hosts, MaxBytes: 20 << 20, Reserve: 8 << 20, Work: Transfer, Borrows: true}
	testRead   = Method[Empty, Bulk]{Path: "/read", Allow: Hosts, Reserve: 16 << 20, Work: Transfer}
	testSmall  = Method[Empty, Empty]{Path: "/small", Allow: Hosts}
)

// serveTransfers starts a node whose budget has only its floors, so that a few dozen transfers fill it. It returns what they all carry.
func serveTransfers(t *testing.T) (pipeNode, []byte) {
	n, data := servePipes(t), make([]byte, transferBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	n.Memory.Resize(0)
	testUpload.Handle(n.Mux, func(_ context.Context, req *Bulk) (*bool, error) { return new(bytes.Equal(req.Bytes(), data)), nil })
	testRead.Handle(n.Mux, func(context.Context, *Empty) (*Bulk, error) { return &Bulk{Parts: [][]byte{bytes.Clone(data)}}, nil })
	testSmall.Handle(n.Mux, func(context.Context, *Empty) (*Empty, error) { return nil, nil })
	return n, data
}

// throttled moves one piece after each pause.
type throttled struct {
	io.ReadWriter
	pause time.Duration
}

func (c throttled) Read(p []byte) (int, error) {
	time.Sleep(c.pause)
	return c.ReadWriter.Read(p[:min(len(p), recordBytes)])
}

// uploadSlowly and readSlowly pause after each record, and report whether the data came whole.
func uploadSlowly(c *pooled, data []byte, pause time.Duration) bool {
	body := bytes.Join(must(encode(&Bulk{Parts: [][]byte{data}})), nil)
	go func() {
		_, _ = c.Write(frame{requestFrame, testUpload.Path, int64(len(body))}.append(nil)) // The answer shows a failure.
		_, _ = io.CopyN(c.conn, throttled{bytes.NewBuffer(body), pause}, int64(len(body)))
	}()
	answer, _, err := c.awaitAnswer(nil, nil)
	if err != nil {
		return false
	}
	reply, _, err := c.readAnswer(answer, newRoom)
	var same bool
	return err == nil && decode(reply, &same) == nil && same
}

func readSlowly(c *pooled, data []byte, pause time.Duration) bool {
	_ = c.writeFrame(requestFrame, testRead.Path, must(encode(&Empty{}))) // The answer shows a failure.
	answer, _, err := c.awaitAnswer(nil, nil)
	reply := make([]byte, answer.size)
	if err == nil {
		_, err = io.ReadFull(throttled{c, pause}, reply)
	}
	return err == nil && bytes.HasSuffix(reply, data)
}

// crowd starts many slow uploads and reads, and returns what waits for them all and counts those that failed.
func crowd(t *testing.T, n pipeNode, data []byte, pause time.Duration) (failures func() int) {
	const hosts = 60
	results := make(chan bool, hosts)
	for i := range hosts {
		c, transfer := n.connect(t, fmt.Sprint("slow-", i)), uploadSlowly
		if i%2 == 0 {
			transfer = readSlowly
		}
		go func() { results <- transfer(c, data, pause) }()
	}
	return func() (failed int) {
		for range hosts {
			if !<-results {
				failed++
			}
		}
		return failed
	}
}

func callWhole(t *testing.T, c *pooled, path string, request any) {
	t.Helper()
	ctx := WithTrace(t.Context(), &Trace{Received: func(time.Duration, uint64) {}, Heartbeat: func(bool) {}})
	if _, _, err := c.call(ctx, path, must(encode(request)), newRoom); err != nil {
		t.Errorf("%s: %v", path, err)
	}
}

func expectNoDelay(t *testing.T, n pipeNode, data []byte) {
	t.Helper()
	began, c := time.Now(), n.connect(t, "quick")
	callWhole(t, c, testSmall.Path, &Empty{})
	callWhole(t, c, testUpload.Path, &Bulk{Parts: [][]byte{data}})
	callWhole(t, c, testRead.Path, &Empty{})
	if took := time.Since(began); took > 0 {
		t.Errorf("another host waited for %v", took)
	}
}

func expectNothingHeld(t *testing.T, n pipeNode) {
	t.Helper()
	synctest.Wait()
	if held := n.Memory.Usage().Held["calls"]; held != 0 || n.Spool.Used() != 0 {
		t.Errorf("calls still hold %d bytes of memory, and %d of the spool", held, n.Spool.Used())
	}
}

func TestSlowHostsDelayNobodyAndAllFinish(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, data := serveTransfers(t)
		failures := crowd(t, n, data, time.Second)
		time.Sleep(time.Second)
		expectNoDelay(t, n, data)
		synctest.Wait()
		pools := budget.SlowRequests.Floor() + budget.Replies.Floor()
		if held := n.Memory.Usage().Held["calls"]; held > pools || n.Spool.Used() == 0 {
			t.Errorf("they hold %d bytes of memory, and %d of the spool", held, n.Spool.Used())
		}
		if failed := failures(); failed > 0 {
			t.Errorf("%d slow transfers failed", failed)
		}
		expectNothingHeld(t, n)
	})
}

func TestFrozenHostsDelayNobodyAndAreDropped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, data := serveTransfers(t)
		failures := crowd(t, n, data, time.Hour)
		time.Sleep(time.Second)
		expectNoDelay(t, n, data)
		time.Sleep(3 * stallTimeout)
		expectNothingHeld(t, n)
		failures()
		time.Sleep(time.Hour)
	})
}

func TestWithoutRoomInTheSpoolSlowHostsAllFinishAndSmallCallsPass(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, data := serveTransfers(t)
		n.Spool = spool.New(t.TempDir(), func() int64 { return 0 })
		failures := crowd(t, n, data, 100*time.Millisecond)
		time.Sleep(time.Second)
		began := time.Now()
		callWhole(t, n.connect(t, "quick"), testSmall.Path, &Empty{})
		if _, waiting := n.Load(); waiting == 0 || time.Since(began) > 0 {
			t.Errorf("beside %d waiting calls, a small one took %v", waiting, time.Since(began))
		}
		callWhole(t, n.connect(t, "quick"), testUpload.Path, &Bulk{Parts: [][]byte{data}})
		openbug.Report(t, true, time.Since(began) > 0, "another host's upload waited for %v", time.Since(began))
		if failed := failures(); failed > 0 {
			t.Errorf("%d slow transfers failed", failed)
		}
		expectNothingHeld(t, n)
	})
}

func TestNoKindOfCallWaitsForAnother(t *testing.T) {
	large := &Bulk{Parts: [][]byte{make([]byte, transferBytes)}}
	kinds := []struct {
		method  Method[Bulk, Empty]
		request *Bulk
	}{
		{Method[Bulk, Empty]{Path: "/transfer", Reserve: 16 << 20, Work: Transfer}, large},
		{Method[Bulk, Empty]{Path: "/commit"}, large},
		{Method[Bulk, Empty]{Path: "/report", Reserve: 32 << 20}, large},
		{Method[Bulk, Empty]{Path: "/trial", Reserve: 16 << 20, Work: Trial}, large},
		{Method[Bulk, Empty]{Path: "/status"}, &Bulk{}},
	}
	for _, stuck := range kinds {
		synctest.Test(t, func(t *testing.T) {
			n, proceed := servePipes(t), make(chan struct{})
			n.Memory.Resize(0)
			for _, kind := range kinds {
				m := kind.method
				m.Allow, m.MaxBytes = Admins, 2*transferBytes
				m.Handle(n.Mux, func(context.Context, *Bulk) (*Empty, error) {
					if m.Path == stuck.method.Path {
						<-proceed
					}
					return nil, nil
				})
			}
			var calls sync.WaitGroup
			for i := range 30 {
				c := n.connectAs(t, trust.Admin, fmt.Sprint("admin-", i))
				calls.Go(func() { callWhole(t, c, stuck.method.Path, stuck.request) })
			}
			time.AfterFunc(time.Minute, func() { close(proceed) })
			time.Sleep(time.Second)
			for _, kind := range kinds {
				began := time.Now()
				if kind.method != stuck.method {
					callWhole(t, n.connectAs(t, trust.Admin, "admin-0"), kind.method.Path, kind.request)
				}
				if time.Since(began) > 0 {
					t.Errorf("%s waited for %s", kind.method.Path, stuck.method.Path)
				}
			}
			calls.Wait()
		})
	}
}

func TestAHandlerThatTakesLinesOutOfOrderFailsItsTest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := servePipes(t)
		testRead.Handle(n.Mux, func(ctx context.Context, _ *Empty) (*Bulk, error) {
			_, err := n.Memory.Line(budget.Receiving).Acquire(ctx, "", 1)
			return nil, err
		})
		if _, _, err := n.connect(t, "web").call(t.Context(), testRead.Path, must(encode(&Empty{})), newRoom); CodeOf(err) != Internal {
			t.Errorf("it got %v", err)
		}
	})
}

func TestCallsThatWaitForAnotherSiteLeaveTheirLine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, began := servePipes(t), time.Now()
		runs := Method[Empty, Empty]{Path: "/runs", Allow: Admins, Reserve: 32 << 20}
		runs.Handle(n.Mux, func(ctx context.Context, _ *Empty) (*Empty, error) {
			Aside(ctx, func() { time.Sleep(5 * time.Second) })
			if running, _ := n.Memory.Line(budget.Reports).Load(); running == 0 {
				t.Error("a call went on without its memory")
			}
			return nil, nil
		})
		var calls sync.WaitGroup
		for range 50 {
			c := n.connectAs(t, trust.Admin, "monitor")
			calls.Go(func() { callWhole(t, c, runs.Path, &Empty{}) })
		}
		calls.Wait()
		if took := time.Since(began); took > 5*time.Second {
			t.Errorf("they took %v", took)
		}
		expectNothingHeld(t, n)
	})
}

// unwoken is a socket whose line carries a little while a writer waits, and too little to wake it.
type unwoken struct {
	net.Conn
	deadline time.Time
	room     int
}

func (c *unwoken) SetWriteDeadline(at time.Time) error {
	c.deadline = at
	return nil
}

func (c *unwoken) Write(p []byte) (int, error) {
	n := min(len(p), c.room)
	c.room -= n
	if n == len(p) {
		return n, nil
	}
	time.Sleep(time.Until(c.deadline))
	c.room += 1000
	return n, os.ErrDeadlineExceeded
}

func TestALineTooSlowToWakeItsWriterIsNoStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &socket{Conn: &unwoken{}, patience: stallTimeout}
		if n, err := s.Write(make([]byte, 5000)); n != 5000 || err != nil {
			t.Errorf("it wrote %d bytes: %v", n, err)
		}
	})
}
