package fleet

import (
	"cmp"
	"context"
	"encoding/gob"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"slices"

	"github.com/meshvault/meshvault/test/lab/demand"
	"github.com/meshvault/meshvault/test/lab/inventory"
	"github.com/meshvault/meshvault/test/lab/workload"
)

// state is what one step on a machine leaves for the next.
type state struct {
	Config string // that the files were made with
	Nights int    // made so far
	Hosts  []workload.Host
	Files  []inventory.Inventory // of each host, after the last night
}

func (m *Machine) stateFile() string { return filepath.Join(m.Dir, "state") }

func (m *Machine) load() (s state, err error) {
	f, err := os.Open(m.stateFile())
	if errors.Is(err, fs.ErrNotExist) {
		return s, nil
	} else if err != nil {
		return s, err
	}
	defer f.Close()
	return s, gob.NewDecoder(f).Decode(&s)
}

func (m *Machine) save(s state) error {
	f, err := os.Create(m.stateFile())
	if err != nil {
		return err
	}
	return errors.Join(gob.NewEncoder(f).Encode(s), f.Close())
}

func (m *Machine) profile(h workload.Host) string { return filepath.Join(m.Dir, h.Name+".profile") }

// plays deals each site's hosts out to its machines in turn.
func (m *Machine) plays(hosts []workload.Host, index int) bool {
	site, rank := slices.Index(m.Sites, m.Site), 0
	for _, h := range hosts[:index] {
		if h.Site == site {
			rank++
		}
	}
	return hosts[index].Site == site && rank%m.Parts == m.Part
}

// Make brings this machine's hosts to their next night. Before the first it gives each a profile.
func (m *Machine) Make(ctx context.Context, cfg workload.Config) error {
	s, err := m.load()
	if err != nil {
		return err
	}
	config := fmt.Sprintf("%s at scale %g with seed %d, part %d of %d at %s", cfg.Kind, cfg.Scale, cfg.Seed, m.Part, m.Parts, m.Site)
	if s.Nights > 0 && s.Config != config {
		return fmt.Errorf("%s holds %s, not %s: give the same options, or another folder", m.Dir, s.Config, config)
	}
	cfg.Dir, cfg.Sites, cfg.Only = m.Dir, len(m.Sites), m.plays
	w, err := workload.New(ctx, cfg)
	if err != nil {
		return err
	}
	if s.Nights == 0 {
		s = state{Config: config, Hosts: w.Hosts, Files: make([]inventory.Inventory, len(w.Hosts))}
		if err := m.enrol(ctx, w.Hosts); err != nil {
			return err
		}
	}
	if err := w.Resume(s.Nights); err != nil {
		return err
	}
	changes, err := w.Next(ctx)
	if err != nil {
		return err
	}
	var needed demand.Demand
	if len(m.Sites) > 1 {
		if needed, err = demand.Weigh(ctx, changes); err != nil {
			return err
		}
	}
	err = each(len(s.Hosts), runtime.GOMAXPROCS(0), func(i int) (err error) {
		s.Files[i], err = inventory.Take(ctx, s.Hosts[i].Dir, s.Files[i])
		return err
	})
	s.Nights++
	return m.note(Event{Kind: Made, Night: s.Nights - 1, Demand: &needed}, cmp.Or(err, m.save(s)))
}

func (m *Machine) enrol(ctx context.Context, hosts []workload.Host) error {
	if err := os.MkdirAll(m.Dir, 0o700); err != nil {
		return err
	}
	return each(len(hosts), m.AtOnce, func(i int) error {
		_ = os.Remove(m.profile(hosts[i])) // It is there only if an earlier try failed.
		_, err := m.operate(ctx, "host", "add", hosts[i].Name, "--out", m.profile(hosts[i]))
		return err
	})
}

// Backup backs up the night that was made last. Each host uses its own profile, so it may fail over.
func (m *Machine) Backup(ctx context.Context) error {
	s, err := m.load()
	if err != nil || s.Nights == 0 {
		return cmp.Or(err, fmt.Errorf("%s has no hosts: make a night first", m.Dir))
	}
	return each(len(s.Hosts), m.AtOnce, func(i int) error {
		h, night := s.Hosts[i], s.Nights-1
		r, err := m.run(ctx, h.Name, "--profile", m.profile(h), "backup", h.Dir, "--tag", nightTag(night)+","+sourceTag+s.Files[i].Fingerprint())
		var saved snapshot
		if err == nil {
			err = json.Unmarshal(r.LastLine(), &saved)
		}
		return m.note(Event{
			Kind: Saved, Site: saved.Origin, Night: night, Host: h.Name, Home: m.Site, ID: saved.ID,
			Start: r.Start, End: r.End, Bytes: saved.Bytes, Sent: saved.Sent,
		}, err)
	})
}
