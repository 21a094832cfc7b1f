package keeper

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/meshvault/meshvault/internal/site/shard"
	"github.com/meshvault/meshvault/internal/site/vfsutil"
	"github.com/meshvault/meshvault/internal/wait"
)

const (
	// scrubFile is in the node's data folder.
	scrubFile = "scrub.json"
	// saveScrubEvery bounds the running time that a crash takes off the ages.
	saveScrubEvery = time.Minute
)

// scrubRecord is what the scrub keeps across restarts. Its times count how long
// the node has run, so no wrong date can make a page seem older or younger.
type scrubRecord struct {
	Ran time.Duration `json:"ran_ns"`
	// Checked is when the last complete read of each part began.
	Checked [shard.Buckets]time.Duration `json:"checked_ns"`
	// Next is the part whose turn it is, and Rested is when the last turn ended.
	Next   uint          `json:"next_part"`
	Rested time.Duration `json:"rested_ns"`
}

// scrubState is the record of a running node.
type scrubState struct {
	mu     sync.Mutex
	record scrubRecord
	// counted is the moment up to which record.Ran counts.
	counted time.Time
}

// with brings the record's clock up to date, and lets use read or change the record.
func (s *scrubState) with(use func(*scrubRecord)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	s.record.Ran += now.Sub(s.counted)
	s.counted = now
	use(&s.record)
}

// oldestUnchecked returns the longest that any page can have gone unread.
func (s *scrubState) oldestUnchecked() (age time.Duration) {
	s.with(func(r *scrubRecord) { age = r.Ran - slices.Min(r.Checked[:]) })
	return age
}

// loadScrub reads the record. Without one, the ages count from now.
func (k *Keeper) loadScrub() {
	var record scrubRecord
	data, err := vfsutil.ReadFile(k.FS, k.FS.PathJoin(k.Dir, scrubFile))
	if err == nil {
		err = json.Unmarshal(data, &record)
	}
	if err != nil {
		record = scrubRecord{Next: uint(rand.IntN(shard.Buckets))} // Nodes that start together read different packs.
		if !errors.Is(err, fs.ErrNotExist) {
			k.Log.Warn("can't tell how far the scrub had got, so it starts again", "error", err)
		}
	}
	k.scrubState.record, k.scrubState.counted = record, time.Now()
}

// saveScrubForever saves the record now and then, and when ctx ends.
func (k *Keeper) saveScrubForever(ctx context.Context) {
	for running := true; running; {
		running = wait.Sleep(ctx, saveScrubEvery)
		var data []byte
		var err error
		k.scrubState.with(func(r *scrubRecord) { data, err = json.Marshal(r) })
		if err == nil {
			err = vfsutil.WriteFile(k.FS, k.FS.PathJoin(k.Dir, scrubFile), data)
		}
		if err != nil {
			k.Log.Warn("can't note how far the scrub has got", "error", err)
		}
	}
}
