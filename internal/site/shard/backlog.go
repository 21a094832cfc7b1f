package shard

import "time"

// Backlog returns about how long the node's busiest spindle needs for the reads and writes that wait for it.
func (s *Store) Backlog() time.Duration {
	var most int64
	for _, d := range s.disks.all() {
		if d.queue.slow() {
			most = max(most, d.queue.unread()+d.writing.Load())
		}
	}
	return time.Duration(float64(most) / spindleRate * float64(time.Second))
}

// unread returns the bytes that the waiting requests want.
func (q *queue) unread() (bytes int64) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, r := range q.waiting {
		bytes += int64(len(r.buf))
	}
	return bytes
}
