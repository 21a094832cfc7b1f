package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"time"
)

// peer is another backup program. Its scripts run in the source and in the target.
type peer struct{ name, backup, restore string }

var (
	restic = peer{
		"restic",
		"restic --insecure-no-password init && restic --insecure-no-password backup .",
		"restic --insecure-no-password restore latest --target .",
	}
	borg = peer{"borg", "borg init --encryption repokey-blake2 && borg create --compression zstd ::night .", "borg extract ::night"}
)

func (b *bench) timePeers(ctx context.Context) (err error) {
	if b.restic {
		err = b.timePeer(ctx, restic)
	}
	if b.borg && err == nil {
		err = b.timePeer(ctx, borg)
	}
	return err
}

// timePeer includes a sync, since the peers leave their files in the page cache.
func (b *bench) timePeer(ctx context.Context, p peer) error {
	const host = "host0"
	store, target := b.path(p.name), filepath.Join(b.target, host)
	if err := os.Mkdir(target, 0o750); err != nil {
		return err
	}
	var took []float64
	for _, step := range [][2]string{{b.path(host), p.backup}, {target, "sync -f ."}, {target, p.restore}, {target, "sync -f ."}} {
		cmd := exec.CommandContext(ctx, "sh", "-c", step[1])
		cmd.Dir, cmd.Env = step[0], append(os.Environ(), "RESTIC_REPOSITORY="+store, "RESTIC_CACHE_DIR="+store+"-cache",
			"BORG_REPO="+store, "BORG_BASE_DIR="+store+"-cache", "BORG_PASSPHRASE=")
		began := time.Now()
		if out, err := cmd.CombinedOutput(); err != nil {
			return fmt.Errorf("%s: %w: %s", step[1], err, out)
		}
		took = append(took, time.Since(began).Seconds())
	}
	fmt.Printf("restore by %s: %.2f s, and %.2f s to sync\n", p.name, took[2], took[3])
	return b.compareAndRemove(host)
}
