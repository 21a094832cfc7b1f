//go:build linux

package main

import (
	"encoding/json"
	"errors"
	"os"
	"strings"
	"time"

	"github.com/prometheus/procfs"

	"github.com/meshvault/meshvault/internal/api"
)

const (
	samplePeriod = 2 * time.Second
	// hostsMachine is the name of the machine that runs measure.
	hostsMachine = "hosts"
)

// event is a line of a timeline, with one of its three parts. The machines' clocks must agree to within a second.
type event struct {
	// At is in Unix seconds.
	At      float64
	Machine *machineSample `json:",omitempty"`
	Site    *siteSample    `json:",omitempty"`
	Phase   *phase         `json:",omitempty"`
}

// machineSample has a machine's counters. Its times are seconds of one processor.
type machineSample struct {
	Name string
	// Own is that of the node or of the hosts. Busy is that of all programs and of the kernel.
	Own, Busy, Disk, Stolen, Idle float64
	// Sent leaves out the loopback.
	Sent, Memory uint64
	Elections    int `json:",omitempty"`
}

// siteSample is a part of a site's status.
type siteSample struct {
	Name, Leader            string
	Listed, Pending, Unread int64
	Chunks, Packs           uint64
	// Fetched is the bytes that have come from other sites under this leader.
	Fetched    int64
	Applied    map[string]uint64
	Collection string
	Problems   []string `json:",omitempty"`
}

// phase is a night or an act that has ended.
type phase struct {
	Name  string
	Began float64
	// Committed has the seconds after which half, 90% and all of a night's hosts had their backups.
	Committed []float64 `json:",omitempty"`
	// Commits has the median and the 99th percentile of the commits' seconds.
	Commits []float64 `json:",omitempty"`
}

func unixSeconds(t time.Time) float64 { return float64(t.UnixMilli()) / 1e3 }

// appendLine dates an event, and adds it to a file with one write.
func appendLine(name string, e event) error {
	file, err := os.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	e.At = unixSeconds(time.Now())
	return errors.Join(json.NewEncoder(file).Encode(e), file.Close())
}

func sampleMachine(name string, pid int) (*machineSample, error) {
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return nil, err
	}
	stat, err := fs.Stat()
	if err != nil {
		return nil, err
	}
	devices, err := fs.NetDev()
	if err != nil {
		return nil, err
	}
	c := stat.CPUTotal
	s := &machineSample{Name: name, Own: cpuOf(pid), Busy: c.User + c.Nice + c.System + c.IRQ + c.SoftIRQ, Disk: c.Iowait, Stolen: c.Steal, Idle: c.Idle}
	for _, device := range devices {
		if !strings.HasPrefix(device.Name, "lo") {
			s.Sent = max(s.Sent, device.TxBytes) // A tunnel's bytes are also its carrier's.
		}
	}
	if process, err := fs.Proc(pid); err == nil {
		stat, _ := process.Stat() // It is zero if the process has just ended.
		s.Memory = uint64(stat.ResidentMemory())
	}
	return s, nil
}

func sampleSite(status *api.SiteStatus) *siteSample {
	s := &siteSample{
		Name: status.Site, Leader: status.Leader, Listed: status.Snapshots.Listed, Pending: status.Snapshots.Pending,
		Chunks: status.Storage.Chunks, Packs: status.Storage.Packs, Fetched: fetched(status),
		Applied: map[string]uint64{}, Collection: summarize(status.Collection), Problems: status.Problems,
	}
	for _, peer := range status.Peers {
		s.Unread = max(s.Unread, peer.Unread)
	}
	for _, n := range status.Nodes {
		s.Applied[n.Name] = n.Applied
	}
	return s
}
