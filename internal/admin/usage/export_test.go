package usage

import "time"

const QuotaTopic = quotaTopic

// BePatient keeps a slow machine from passing for a site that does not answer.
func (s *Service) BePatient() { s.panel.Patience = time.Minute }

// Forget leaves the book only what the site has stored, as a change of leader does.
func (s *Service) Forget() {
	l := s.book.Load()
	l.mu.Lock()
	defer l.mu.Unlock()
	clear(l.attempts)
}
