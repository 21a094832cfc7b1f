//go:build linux

package main

import (
	"context"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"
)

// trafficSeries finds the name, the part, the purpose and the value of a node's counters of storage traffic.
var trafficSeries = regexp.MustCompile(`(?m)^meshvault_(\w+)_total\{(?:part="(\w+)",)?purpose="(\w+)".*\} (\S+)$`)

// counters has keys such as "upkeep shard_reads data".
type counters map[string]float64

// meter follows a node's counters across its restarts.
type meter struct {
	// last are the counters of the process pid, and gained what has been added since the last reading.
	pid          int
	last, gained counters
	cpu          float64
}

// reading is what one node has used since the reading before.
type reading struct {
	Counters counters
	// CPU and Scrape are in seconds.
	CPU, Scrape float64
	PeakMemory  uint64
	Disk        map[string]int64
}

func (m *machine) takeReading(ctx context.Context) (*reading, error) {
	began := time.Now()
	if m.node.pid() != 0 {
		if err := persist(ctx, func() error { return m.readCounters(ctx) }); err != nil {
			return nil, err
		}
	}
	cpu := m.node.cpu()
	r := &reading{Counters: m.meter.gained, CPU: cpu - m.meter.cpu, Scrape: time.Since(began).Seconds(), PeakMemory: m.node.takePeak(), Disk: m.node.diskUse(m.disks)}
	m.meter.gained, m.meter.cpu = nil, cpu
	return r, nil
}

func (m *machine) readCounters(ctx context.Context) error {
	page, err := m.scrape(ctx, m.site, m.node)
	if err != nil {
		return err
	}
	now := counters{}
	for _, match := range trafficSeries.FindAllStringSubmatch(page, -1) {
		if now[strings.TrimSpace(match[3]+" "+match[1]+" "+match[2])], err = strconv.ParseFloat(match[4], 64); err != nil {
			return err
		}
	}
	if len(now) == 0 {
		return fmt.Errorf("the metrics of %s have no counters", m.node.name)
	}
	if pid := m.node.pid(); pid != m.meter.pid {
		m.meter.pid, m.meter.last = pid, nil
	}
	gained := counters{}
	for name, value := range now {
		gained[name] = m.meter.gained[name] + value - m.meter.last[name]
	}
	m.meter.last, m.meter.gained = now, gained
	return nil
}
