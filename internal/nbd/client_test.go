package nbd

import (
	"context"
	"errors"
	"net"
	"testing"
	"testing/synctest"
	"time"
)

// stuck is a disk of which only the start can be read.
type stuck struct{ Disk }

func (stuck) Size() int64 { return 1 << 20 }

func (stuck) ReadAt(ctx context.Context, _ []byte, offset int64) error {
	if offset > 0 {
		<-ctx.Done()
	}
	return ctx.Err()
}

func TestASilentServerFailsARequestButNotAnIdleClient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 10*patience)
		defer cancel()
		near, far := net.Pipe()
		go func() { _ = (&Server{Disk: stuck{}}).serveConn(ctx, far) }()
		c, err := Open(ctx, near, "")
		if err != nil {
			t.Fatal(err)
		}
		for range 2 {
			if _, err := c.ReadAt(make([]byte, 512), 0); err != nil {
				t.Fatal(err)
			}
			time.Sleep(2 * patience)
		}
		if _, err := c.ReadAt(make([]byte, 512), 512); !errors.Is(err, errSilent) {
			t.Error(err)
		}
	})
}
