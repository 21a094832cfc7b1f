package shard

import (
	"context"

	"github.com/meshvault/meshvault/internal/wait"
)

// destaging is the wait of some callers for what is on flash.
type destaging struct {
	// owed is the bytes that have yet to move. The oldest go first, so later shards don't make the wait longer.
	owed int64
	done chan struct{}
	err  error
}

// Destage returns once every shard that was stored before the call is on a disk, unless it is damaged.
func (s *Store) Destage(ctx context.Context) error {
	if err := s.awaitLoad(ctx); err != nil || s.flash.disk.live.Load() == 0 {
		return err
	}
	s.destageMu.Lock()
	if s.destaging == nil {
		s.destaging = &destaging{done: make(chan struct{})}
	}
	shared := s.destaging
	s.destageMu.Unlock()
	wait.Wake(s.wake)
	select {
	case <-shared.done:
		return shared.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// takeDestaging takes up the next callers' wait, unless the mover is still working for earlier ones.
func (m *mover) takeDestaging() {
	m.s.destageMu.Lock()
	defer m.s.destageMu.Unlock()
	if m.destaging == nil && m.s.destaging != nil {
		m.destaging, m.s.destaging = m.s.destaging, nil
		m.destaging.owed = m.s.flash.disk.live.Load()
	}
}

// noteMoved ends that wait once enough has moved, or nothing more can.
func (m *mover) noteMoved(bytes int64, err error) {
	d := m.destaging
	if d == nil {
		return
	}
	if d.owed -= bytes; d.owed <= 0 || bytes == 0 || err != nil {
		d.err, m.destaging = err, nil
		close(d.done)
	}
}
