package consensus

import (
	"errors"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
)

// Most rows that a large entry writes are new, and to prove that was a quarter of its time. So up
// to mostSettlers goroutines settle its rows, if each gets leastSettled. See journal/catching-up.md.
const mostSettlers, leastSettled = 4, 64

// settleRows notes the rows that the tx has written as hot from a position on, and returns what they add to the digest.
// keys are theirs, in order. It calls meanwhile, which must not change the tx.
func (t tx) settleRows(keys []string, at Position, meanwhile func()) uint64 {
	t.findFloors(keys)
	var sum atomic.Uint64
	// The rows of some tables are dear, and those of others cheap. So each goroutine takes a few at a time.
	shares := make(chan []string, len(keys)/leastSettled+1)
	for share := range slices.Chunk(keys, leastSettled) {
		shares <- share
	}
	close(shares)
	work := func() error {
		stored := seeker{from: t.disk.db}
		defer stored.close()
		for share := range shares {
			added, err := t.settleSome(&stored, share, at)
			if err != nil {
				return err
			}
			sum.Add(added)
		}
		return nil
	}
	var others errgroup.Group
	for range min(len(keys)/leastSettled, mostSettlers) - 1 {
		others.Go(work)
	}
	meanwhile()
	must(errors.Join(work(), others.Wait()))
	for _, key := range keys {
		t.hot.floors.lower(key, t.written[key].exists)
	}
	return sum.Load()
}

// findFloors finds those of the tables with a key whose old row the tx has not seen. Only the applier may do that.
func (t tx) findFloors(keys []string) {
	var found tableName
	for _, key := range keys {
		name, named := nameOf(key)
		if !named || name == found {
			continue
		}
		_, noted := t.old[key]
		if _, read := t.read[key]; !read && !noted {
			t.findFloor(key)
			found = name
		}
	}
}

func (t tx) settleSome(stored *seeker, keys []string, at Position) (added uint64, err error) {
	for _, key := range keys {
		old, err := t.hashBefore(stored, key)
		if err != nil {
			return 0, err
		}
		row := t.written[key]
		if added -= old; row.exists {
			added += hashRow([]byte(key), row.value)
		}
		row.since = at
		t.hot.put(key, row)
	}
	return added, nil
}

// hashBefore returns the hash of a row in the state that the tx began with, or zero if it had none.
func (t tx) hashBefore(stored *seeker, key string) (hash uint64, err error) {
	if hash, noted := t.old[key]; noted {
		return hash, nil
	}
	old, known := t.read[key]
	if !known {
		old, known = t.hot.get(key, t.before)
	}
	if !known {
		old.value, old.exists, err = stored.peek([]byte(key))
	}
	if !old.exists {
		return 0, err
	}
	return hashRow([]byte(key), old.value), nil
}
