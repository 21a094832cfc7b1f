package s3

import (
	"io"
	"sync"
	"time"

	"github.com/meshvault/meshvault/internal/s3/bucket"
)

// applySlow is apply for a change that names old bytes, which the store may take minutes to check.
// Like Amazon, it meanwhile begins the answer and sends spaces, so that the client waits. An error then breaks the connection.
func (r *request) applySlow(change bucket.Change) (bucket.Edit, error) {
	done := make(chan struct{})
	var filling sync.WaitGroup
	defer filling.Wait()
	defer close(done)
	filling.Go(func() {
		for {
			select {
			case <-done:
				return
			case <-time.After(r.keepAlive):
			}
			if r.beginXML() != nil {
				return
			}
			if _, err := io.WriteString(r.conn, " "); err != nil || r.conn.control.Flush() != nil {
				return
			}
		}
	})
	return r.apply(change)
}
