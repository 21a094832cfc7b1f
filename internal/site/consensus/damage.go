package consensus

import (
	"errors"
	"fmt"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2"

	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/vfsutil"
)

// ErrDamaged means that the files of a member do not hold what it wrote. The node can only come back on an empty disk.
var ErrDamaged = errors.New("this node's copy of the site's state is damaged")

// openFolder opens a member's state and its log. It fails with ErrDamaged unless both are whole, and fit each other.
func openFolder(cfg *Config) (*disk, *raftLog, error) {
	d, err := openDisk(cfg.FS, cfg.Dir, cfg.ExtraCache, cfg.Log, cfg.Damaged)
	if err != nil {
		return nil, nil, err
	}
	entries, applied := openLog(d), appliedOf(reader{d.db})
	if term, err := entries.Term(applied.Index); err != nil || term != applied.Term {
		return nil, nil, errors.Join(asDamage(fmt.Errorf("its log lacks entry %d, which it has applied", applied.Index)), d.db.Close())
	}
	return d, entries, nil
}

// proveWhole reads a whole database, and fails unless that is as it was at some moment. Pebble does not
// promise so: it takes a rotten record of its manifest for a torn end, and replays its last writes on top of the hole.
func proveWhole(files *pebble.DB) (err error) {
	defer func() {
		if p := recover(); p != nil {
			failure, ok := p.(diskError)
			if !ok {
				panic(p)
			}
			err = failure.error
		}
	}()
	db := reader{files}
	db.Get([]byte(identityKey))
	db.Get([]byte(pledgesKey))
	truncated, _ := kv.Load[entryID](db, []byte(truncatedKey))
	last := truncated.Index
	for _, value := range kv.Prefix(db, []byte(entryPrefix)) {
		if last++; decodeEntry(value).GetIndex() != last {
			return fmt.Errorf("its log lacks entry %d", last)
		}
	}
	return digestOf(files).matchStored(db)
}

// asDamage marks an error that comes from what a database's files hold, or from the lack of one.
// What the system refuses, as for lack of rights or memory, says nothing about them.
func asDamage(err error) error {
	if errno, refused := errors.AsType[syscall.Errno](err); refused && errno != syscall.ENOENT {
		return err
	}
	return fmt.Errorf("%w: %w", ErrDamaged, err)
}

// reportDamage has a database tell damaged of bad sectors in its files, and of rot once it is proven. Until then, rot only fails the read.
func reportDamage(options *pebble.Options, proven *atomic.Bool, damaged func(error)) {
	if damaged == nil {
		damaged = must
	} else {
		options.FS = vfsutil.GuardReads(options.FS, damaged)
	}
	options.EventListener.DataCorruption = func(info pebble.DataCorruptionInfo) {
		if proven.Load() {
			damaged(fmt.Errorf("%s is damaged: %w", info.Path, info.Details))
		}
	}
}
