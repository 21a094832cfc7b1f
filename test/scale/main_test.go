//go:build linux

// Package scale_test runs nights with a large firm's counts of hosts, chunks
// and snapshots against real nodes. Chunks are a few bytes long, so that the
// counts fit on one machine. Without flags it is a small test; docs/scale.md has
// the commands for the large runs.
package scale_test

import (
	"flag"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/meshvault/meshvault/test/harness"
)

// asCrowd makes the test binary stand in for a crowd of hosts.
const asCrowd = "MESHVAULT_TEST_AS_CROWD"

var (
	sites    = flag.Int("sites", 2, "sites in the mesh")
	nodes    = flag.Int("nodes", 3, "nodes at each site")
	trip     = flag.Duration("trip", 0, "round trip of every link, which needs root; 0 runs on loopback")
	mbit     = flag.Float64("mbit", 200, "rate of every link, in Mbit/s")
	hosts    = flag.Int("hosts", 24, "hosts, each with its own certificate and connections")
	atOnce   = flag.Int("at-once", 64, "hosts that back up at the same time")
	origins  = flag.Int("origins", 1, "sites that the hosts are spread over")
	chunks   = flag.Int("chunks", 24_000, "new chunks in each night, over all hosts")
	nights   = flag.Int("nights", 2, "nights, with a report each")
	day      = flag.Duration("day", 0, "quiet time before the last ten nights, in which the nodes merge their index")
	history  = flag.Int("history", 2, "snapshots of one chunk that each host makes before the nights")
	missed   = flag.Bool("missed", false, "cut the last site off during each night, and time its catching up; needs -trip")
	work     = flag.String("work", "", "where the nodes' data goes; the temporary folder if empty")
	logs     = flag.String("logs", "", "where to keep the nodes' logs")
	progress = flag.Duration("progress", 30*time.Second, "time between lines of progress")
)

func TestMain(m *testing.M) {
	if os.Getenv(asCrowd) == "" {
		harness.Main(m)
	}
	if err := runCrowd(os.Stdin); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}
