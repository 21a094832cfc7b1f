//go:build linux

package main

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"time"

	"github.com/meshvault/meshvault/internal/wait"
)

// smallBackup is a line of probe's output.
type smallBackup struct {
	// Began is in Unix seconds. Seconds includes all tries.
	Began, Seconds float64
}

// probeCommand times one small backup after another, until it is stopped. Each is a new file of a new dataset.
func probeCommand(ctx context.Context, out io.Writer, flags *flag.FlagSet, args []string) error {
	o := &options{}
	o.addPlaces(flags)
	pause := flags.Duration("pause", time.Second/2, "the time between two backups")
	if err := flags.Parse(args); err != nil {
		return err
	}
	machines, err := o.machines()
	if err != nil {
		return err
	}
	m := machines[0]
	m.connectAll()
	defer m.disconnect()
	for wait.Sleep(ctx, *pause) {
		began := time.Now()
		if err = m.post(ctx, topic(fmt.Sprintf("probe-%d", began.UnixNano())), began); err == nil {
			err = json.NewEncoder(out).Encode(smallBackup{float64(began.UnixMilli()) / 1e3, time.Since(began).Seconds()})
		}
		if err != nil && ctx.Err() == nil {
			return err
		}
	}
	return nil
}
