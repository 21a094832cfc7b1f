package s3

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/meshvault/meshvault/internal/budget"
)

// waitingFor returns a request whose client sends a byte after each pause, until the test ends.
func waitingFor(t *testing.T, pause time.Duration) *conn {
	body, client := io.Pipe()
	c := newConn(httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), http.MethodPut, "/", body), time.Minute)
	go func() { _, _ = io.Copy(io.Discard, c) }()
	go func() {
		defer client.Close()
		defer body.Close()
		for {
			select {
			case <-time.After(pause):
				go func() { _, _ = client.Write([]byte{0}) }()
			case <-t.Context().Done():
				return
			}
		}
	}()
	return c
}

// crowded returns an admission whose memory is all with many owners' requests, and those requests.
func crowded(t *testing.T, pause time.Duration) (*admission, [][]*conn) {
	a, owners := &admission{pool: budget.PoolApart(400 * streamMemory), byOwner: map[string]*account{}}, make([][]*conn, 100)
	for i := range owners {
		for range 8 {
			if c := waitingFor(t, pause); a.enter(fmt.Sprint(i), streamMemory, c) != nil {
				owners[i] = append(owners[i], c)
			}
		}
	}
	if free := a.pool.Free(); free > 0 {
		t.Fatalf("%d bytes are left", free)
	}
	return a, owners
}

func TestSlowOwnersGiveWayButKeepTheirOldestRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, owners := crowded(t, 300*time.Millisecond)
		time.Sleep(2 * time.Second)
		for _, memory := range []int64{listMemory, streamMemory, streamMemory, batchMemory} {
			if a.enter("quick", memory, &conn{}) == nil {
				t.Errorf("a request for %d bytes was refused", memory)
			}
		}
		if a.enter("quick", batchMemory, &conn{}) != nil {
			t.Error("an owner with much memory took the places of others")
		}
		for i := range 500 {
			a.enter(fmt.Sprint("late-", i), streamMemory, &conn{})
		}
		for i, requests := range owners {
			for j, c := range requests {
				if c.isCutOff != (j > 0) {
					t.Fatalf("request %d of owner %d: cut off is %v", j, i, c.isCutOff)
				}
			}
		}
	})
}

func TestSilentOwnersGiveWayAltogether(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, _ := crowded(t, time.Hour)
		if a.enter("early", streamMemory, &conn{}) != nil {
			t.Error("a request gave way before it had kept the node waiting")
		}
		time.Sleep(silentAfter)
		var leaves []func()
		for i := range 400 {
			leave := a.enter(fmt.Sprint("late-", i), streamMemory, &conn{})
			if leave == nil {
				t.Fatalf("owner %d was refused", i)
			}
			leaves = append(leaves, leave)
		}
		for _, leave := range leaves {
			leave()
		}
		if free := a.pool.Free(); free != 400*streamMemory || len(a.byOwner) > 0 {
			t.Errorf("%d bytes are free, and %d owners are known", free, len(a.byOwner))
		}
	})
}

func TestNobodyIsCutOffWhileThereIsMemoryToSpare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := &admission{pool: budget.PoolApart(100*streamMemory + 2*batchMemory), byOwner: map[string]*account{}}
		var silent []*conn
		for i := range 100 {
			silent = append(silent, waitingFor(t, time.Hour))
			a.enter(fmt.Sprint(i), streamMemory, silent[i])
		}
		time.Sleep(silentAfter)
		if a.enter("pruner", listMemory, &conn{}) == nil || a.enter("pruner", batchMemory, &conn{}) == nil {
			t.Error("an owner was refused its first requests")
		}
		for range 16 {
			a.enter("pruner", batchMemory, &conn{})
		}
		for i, c := range silent {
			if c.isCutOff {
				t.Fatalf("request %d was cut off", i)
			}
		}
	})
}
