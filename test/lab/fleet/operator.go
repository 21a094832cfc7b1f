package fleet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/meshvault/meshvault/test/lab/inventory"
)

const watchEvery, watchTimeout = 250 * time.Millisecond, 10 * time.Second

// Watch records when the site begins and ceases to list each snapshot, until ctx ends.
func (m *Machine) Watch(ctx context.Context) (err error) {
	known := map[string]bool{}
	for ticks := time.Tick(watchEvery); ctx.Err() == nil && err == nil; <-ticks {
		attempt, cancel := context.WithTimeout(ctx, watchTimeout)
		listed, unanswered := m.list(attempt)
		cancel()
		if unanswered != nil {
			continue // A site that doesn't answer makes its snapshots late.
		}
		now := map[string]bool{}
		for _, s := range listed {
			now[s.ID] = true
			if !known[s.ID] {
				err = cmp.Or(err, m.note(Event{Kind: Listed, ID: s.ID}, nil))
			}
		}
		for id := range known {
			if !now[id] {
				err = cmp.Or(err, m.note(Event{Kind: Unlisted, ID: id}, nil))
			}
		}
		known = now
	}
	return err
}

// night returns what the site lists of a night, in an order that all its machines agree on.
func (m *Machine) night(ctx context.Context, night int) ([]snapshot, error) {
	listed, err := m.list(ctx, "--tag", nightTag(night))
	if err == nil && len(listed) == 0 {
		err = fmt.Errorf("%s lists nothing of night %d", m.Site, night)
	}
	slices.SortFunc(listed, func(a, b snapshot) int { return cmp.Or(cmp.Compare(a.Host, b.Host), cmp.Compare(a.ID, b.ID)) })
	return listed, err
}

// Forget forgets all that the site lists of a night.
func (m *Machine) Forget(ctx context.Context, night int) error {
	listed, err := m.night(ctx, night)
	if err != nil {
		return err
	}
	args := []string{"forget"}
	for _, s := range listed {
		args = append(args, s.ID)
	}
	_, failure := m.operate(ctx, args...)
	for _, s := range listed {
		err = cmp.Or(err, m.note(Event{Kind: Forgot, Night: night, ID: s.ID}, failure))
	}
	return err
}

// Restore restores this machine's part of a night into scratch, whichever site it came
// from, and compares it. If together is set, no comparison takes time from a restore.
func (m *Machine) Restore(ctx context.Context, night int, scratch string, together bool) error {
	listed, err := m.night(ctx, night)
	if err != nil {
		return err
	}
	var own []snapshot
	for i := m.Part; i < len(listed); i += m.Parts {
		own = append(own, listed[i])
	}
	later := make([]func() error, len(own))
	err = each(len(own), m.AtOnce, func(i int) error {
		s, dir := own[i], filepath.Join(scratch, own[i].ID)
		r, err := m.operate(ctx, "restore", s.ID+":"+s.Paths[0], "--target", dir)
		compare := func() error {
			if err == nil {
				err = matches(ctx, dir, s.source())
			}
			return m.note(Event{Kind: Restored, Night: night, Host: s.Host, ID: s.ID, Start: r.Start, End: r.End, Bytes: s.Bytes}, err)
		}
		later[i] = compare
		if together {
			return nil
		}
		return compare()
	})
	if together {
		return each(len(own), m.AtOnce, func(i int) error { return later[i]() })
	}
	return err
}

// matches compares a restore with its source, and removes it if they are equal.
func matches(ctx context.Context, dir, source string) error {
	got, err := inventory.Take(ctx, dir, nil)
	if err == nil && got.Fingerprint() != source {
		err = errors.New(dir + " differs from its source")
	}
	if err != nil {
		return err
	}
	return os.RemoveAll(dir)
}
