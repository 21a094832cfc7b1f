package objects

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/meshvault/meshvault/test/lab/mesh"
)

// nightHosts is how many hosts of each site back up. Each has a tenth of what those before it have left.
const nightHosts = 30

// night starts backups of noise at every site. Its result waits until they are everywhere, and notes how long that took.
func (r *run) night(ctx context.Context) (wait func() error, _ error) {
	if r.Night <= 0 {
		return func() error { return nil }, nil
	}
	if r.store.sites == nil {
		return nil, errors.New("only Meshvault can take a night's backups")
	}
	var sites errgroup.Group
	began := time.Now()
	for i, site := range r.store.sites {
		sites.Go(func() error { return r.backUp(ctx, site, byte(i)) })
	}
	took := make(chan time.Duration, 1)
	go func() {
		_ = sites.Wait() // The result reports the error.
		took <- time.Since(began)
	}()
	return func() error {
		r.figures["night_s"] = (<-took).Seconds()
		return sites.Wait()
	}, nil
}

// backUp backs up a site's hosts, and waits until it lists those of all sites.
func (r *run) backUp(ctx context.Context, site *mesh.Site, number byte) error {
	noise, left := rand.NewChaCha8([32]byte{byte(r.Seed), byte(r.Seed >> 8), number, 1}), int64(r.Night)
	for host := range nightHosts {
		cmd := site.Command(nil, "--site", site.Name, "backup", "--host", fmt.Sprint(site.Name, "-", host), "--stdin", "--stdin-filename", "data")
		cmd.Stdin, left = io.LimitReader(noise, left/10), left-left/10
		if _, err := site.Place.Succeed(ctx, cmd); err != nil {
			return err
		}
	}
	for ; ; time.Sleep(time.Second) {
		var listed []struct{}
		if err := site.Ask(ctx, &listed, "snapshots"); err != nil || len(listed) == nightHosts*len(r.store.sites) {
			return err
		}
	}
}
