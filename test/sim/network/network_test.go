package network

import (
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/meshvault/meshvault/test/lab/links"
)

// connect returns both ends of a connection inside a site. The tests use them from one goroutine, as the package requires.
func connect(t *testing.T) (n *Network, server *Host, near, far net.Conn) {
	t.Helper()
	n = New(links.Topology{{{}}})
	server = n.Host(0)
	listener, err := server.Listen(Address(0, 0))
	if err == nil {
		near, err = n.Host(0).Dial(t.Context(), server.Address)
	}
	if err == nil {
		far, err = listener.Accept()
	}
	if err != nil {
		t.Fatal(err)
	}
	return n, server, near, far
}

func TestAHeldMessageArrivesAfterItsSenderHasGone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, _, near, far := connect(t)
		heal := n.Cut(func(from, _ *Host) bool { return from.Address == "" })
		_, err := io.WriteString(near, "drop")
		if err = errors.Join(err, near.Close(), far.SetReadDeadline(time.Now().Add(5*time.Second))); err != nil {
			t.Fatal(err)
		}
		if _, err := io.ReadAll(far); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatalf("a read across a cut gave %v", err)
		}
		heal()
		_ = far.SetReadDeadline(time.Time{})
		if got, err := io.ReadAll(far); string(got) != "drop" || err != nil {
			t.Errorf("after the cut, read %q and %v", got, err)
		}
	})
}

func TestAPeerLearnsOfAKillAtOnceAndOfAPowerCutLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, server, near, _ := connect(t)
		server.Close()
		began := time.Now()
		_, readErr := near.Read(make([]byte, 1))
		_, dialErr := n.Host(0).Dial(t.Context(), server.Address)
		if !errors.Is(readErr, io.EOF) || !errors.Is(dialErr, syscall.ECONNREFUSED) || time.Since(began) > time.Millisecond {
			t.Errorf("%v after a kill: %v and %v", time.Since(began), readErr, dialErr)
		}

		_, server, near, _ = connect(t)
		server.Vanish()
		began = time.Now()
		if _, err := near.Read(make([]byte, 1)); !errors.Is(err, syscall.ECONNRESET) || time.Since(began) < time.Second {
			t.Errorf("%v after a power cut: %v", time.Since(began), err)
		}
	})
}

func TestOtherTrafficTakesHalfOfALinkAndWhatIsLeft(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := New(links.Topology{{{}}})
		l := n.links[0][0]
		l.shape = links.Shape{Mbit: 8, RoundTrip: 100 * time.Millisecond}
		stop := n.Compete(0, 0)
		if rate, delay := l.ownRate(), l.delay(); rate != 500e3 || delay < 70*time.Millisecond || delay > 150*time.Millisecond {
			t.Errorf("a shared link gives %v bytes a second after %v", rate, delay)
		}
		l.carried += 300e3
		time.Sleep(2 * time.Second)
		stop()
		time.Sleep(time.Second)
		if got := n.Counters(0, 0); got != (links.Counters{Bytes: 300e3, Other: 1700e3}) || l.ownRate() != 1e6 || l.delay() != 50*time.Millisecond {
			t.Errorf("afterwards it has counted %+v, and gives %v bytes a second after %v", got, l.ownRate(), l.delay())
		}
	})
}
