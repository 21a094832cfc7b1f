package usage

import (
	"context"
	"time"

	"github.com/meshvault/meshvault/internal/site/kv"
)

const QuotaTopic = quotaTopic

// BePatient keeps a slow machine from passing for a site that does not answer.
func (s *Service) BePatient() { s.panel.Patience = time.Minute }

// Forget leaves the book only what the site has stored, as a change of leader does.
func (s *Service) Forget() {
	l := s.book.Load()
	l.mu.Lock()
	defer l.mu.Unlock()
	for host := range l.attempts {
		l.touched[host] = true
	}
	clear(l.attempts)
}

// KeptBytes returns the size of a host's last entry in the log.
func (s *Service) KeptBytes(host string) (size int) {
	s.Group.Look(func(r kv.Reader) {
		row, _ := r.Get([]byte(keptPrefix + host))
		size = len(row)
	})
	return size
}

// Sweep does what the leader does every few minutes.
func (s *Service) Sweep(ctx context.Context) { s.book.Load().dropKept(ctx) }
