package tools

import (
	"context"
	"os/exec"
	"path/filepath"
	"sync"

	"github.com/meshvault/meshvault/test/lab/mesh"
	"github.com/meshvault/meshvault/test/lab/workload"
)

// plainRsync has each host update a mirror of itself at all sites at once. It
// keeps no history and calls no fsync, so it does less than a backup tool must.
type plainRsync struct {
	*daemons
	arrivals sync.Map // by host name: []*event, one for each site
}

func startRsync(ctx context.Context, cfg mesh.Config) (Tool, error) {
	d, err := startDaemons(ctx, cfg)
	if err != nil {
		return nil, err
	}
	return &plainRsync{daemons: d}, nil
}

func (t *plainRsync) Backup(ctx context.Context, host workload.Host) (Snapshot, error) {
	arrivals := make([]*event, len(t.places))
	for site := range arrivals {
		args := []string{"--archive", "--delete-delay", "--modify-window=-1"}
		if site == host.Site {
			args = append(args, "--whole-file")
		} else {
			// The default block, the root of the file's size, is too coarse for scattered updates.
			args = append(args, "--compress", "--compress-choice=zstd", "--block-size=1024")
		}
		if site != host.Site && !host.HugeFolder { // there it would compare each new name with every old one
			args = append(args, "--fuzzy")
		}
		cmd := exec.Command("rsync", append(args, host.Dir+"/", t.url(site)+host.Name)...)
		arrivals[site] = newEvent()
		t.transfers.Go(func() { arrivals[site].fire(t.transfer(host.Site, cmd)) })
	}
	t.arrivals.Store(host.Name, arrivals)
	return Snapshot{Host: host}, arrivals[host.Site].wait(ctx)
}

func (t *plainRsync) Await(ctx context.Context, s Snapshot, site int) error {
	arrivals, _ := t.arrivals.Load(s.Host.Name)
	return arrivals.([]*event)[site].wait(ctx)
}

func (t *plainRsync) Restore(_ context.Context, s Snapshot, site int, _ string) (string, error) {
	return filepath.Join(t.store(site), s.Host.Name), nil
}
