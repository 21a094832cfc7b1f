package schedule

// Transfers returns about how many backups and snapshots are on their way.
func (s *Scheduler) Transfers() int { return max(len(s.busy), len(s.uncommitted)) }
