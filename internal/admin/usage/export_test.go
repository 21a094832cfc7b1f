package usage

import "time"

const QuotaTopic = quotaTopic

// BePatient keeps a slow machine from passing for a site that does not answer.
func (s *Service) BePatient() { s.panel.Patience = time.Minute }
