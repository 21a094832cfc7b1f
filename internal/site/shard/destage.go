package shard

import (
	"context"
	"errors"

	"github.com/meshvault/meshvault/internal/wait"
)

// errOnFlash says that some shards may be on flash alone.
var errOnFlash = errors.New("no disk has taken the shards that are on flash")

// destaging is the wait of some callers for what is on flash.
type destaging struct {
	// owed is the bytes that have yet to move. The oldest go first, so later shards don't make the wait longer.
	owed int64
	done chan struct{}
	err  error
}

// Destage returns once every shard that was stored before the call is on a disk, unless it is damaged.
// If it fails, OnFlash says which are not.
func (s *Store) Destage(ctx context.Context) error {
	if err := s.awaitLoad(ctx); err != nil || s.flash.disk.live.Load() == 0 {
		return err
	}
	s.destageMu.Lock()
	if s.resting {
		s.destageMu.Unlock()
		return errOnFlash
	}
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
	if bytes == 0 && m.s.Stuck() > 0 {
		err = errors.Join(err, errOnFlash)
	}
	if d.owed -= bytes; d.owed <= 0 || bytes == 0 || err != nil {
		d.err, m.destaging = err, nil
		close(d.done)
	}
}

// rest waits after a failure. Nothing moves meanwhile, so nobody waits for that.
func (m *mover) rest(ctx context.Context) {
	s := m.s
	s.destageMu.Lock()
	s.resting = true
	if waiting := s.destaging; waiting != nil {
		waiting.err, s.destaging = errOnFlash, nil
		close(waiting.done)
	}
	s.destageMu.Unlock()
	wait.Sleep(ctx, failingFor)
	s.destageMu.Lock()
	s.resting = false
	s.destageMu.Unlock()
}

// noteStuck records what Stuck returns, after a turn in which the disks took shards or did not.
func (m *mover) noteStuck(refused bool) {
	var stuck int64
	if refused {
		left, err := m.s.onFlash()
		for _, r := range left {
			stuck += FileSize(r.size)
		}
		if err != nil {
			stuck = m.s.flash.disk.live.Load()
		}
	}
	m.s.stuck.Store(stuck)
}

// Stuck returns the bytes of the shards that no disk took from flash at the last try.
func (s *Store) Stuck() int64 { return s.stuck.Load() }

// OnFlash returns the shards that are on flash and on no disk, but for those that are dropped.
func (s *Store) OnFlash(ctx context.Context) (names []Name, _ error) {
	if err := s.awaitLoad(ctx); err != nil {
		return nil, err
	}
	left, err := s.onFlash()
	for _, r := range left {
		names = append(names, r.name)
	}
	return names, err
}

func (s *Store) onFlash() (left []resident, _ error) {
	for _, v := range s.volumes.where(func(v *volume) bool { return v.Flash && v.Live > 0 }) {
		residents, err := s.volumes.locations.residents(v.id)
		if err != nil {
			return nil, err
		}
		for _, r := range residents {
			if found, err := s.volumes.locations.find(r.name); err != nil {
				return nil, err
			} else if found != nil && found.Dropped == 0 {
				left = append(left, r)
			}
		}
	}
	return left, nil
}
