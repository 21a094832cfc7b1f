package fleet

import (
	"bytes"
	"context"
	"encoding/json"
	"go/build"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/meshvault/meshvault/test/lab/mesh"
	"github.com/meshvault/meshvault/test/lab/workload"
)

// record gathers the events of all machines.
type record struct {
	mu     sync.Mutex
	events []Event
}

func (r *record) Write(line []byte) (int, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.events = append(r.events, Event{})
	return len(line), json.NewDecoder(bytes.NewReader(line)).Decode(&r.events[len(r.events)-1])
}

func (r *record) summary(sites []string) *Summary {
	r.mu.Lock()
	defer r.mu.Unlock()
	return Summarize(sites, slices.Clone(r.events))
}

func TestMachinesShareANightAndCheckEachOthers(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	program := filepath.Join(t.TempDir(), "meshvault")
	check(exec.Command("go", "build", "-o", program, "github.com/meshvault/meshvault/cmd/meshvault").Run())
	lab, err := mesh.Start(t.Context(), mesh.Config{Program: program, Dir: t.TempDir(), Sites: 2})
	check(err)
	defer lab.Close()

	sites, all := []string{"hamburg", "newark"}, &record{}
	machines := []*Machine{{Site: "hamburg", Parts: 2}, {Site: "hamburg", Part: 1, Parts: 2}, {Site: "newark", Parts: 1}}
	ctx, stop := context.WithTimeout(t.Context(), 3*time.Minute)
	var watching sync.WaitGroup
	defer watching.Wait()
	defer stop()
	for _, m := range machines {
		m.Program, m.Profile, m.Sites, m.Dir, m.AtOnce, m.Record = program, lab.Profile, sites, t.TempDir(), 4, all
		if m.Part == 0 {
			watching.Go(func() { _ = m.Watch(ctx) })
		}
	}
	const hosts = 6
	cfg := workload.Config{Kind: "small-hosts", Scale: hosts / 1200.0, Corpus: []string{filepath.Join(build.Default.GOROOT, "src", "net")}}
	cfg.Corpus = append(cfg.Corpus, filepath.Join(build.Default.GOROOT, "src", "runtime"))
	for range 2 {
		for _, m := range machines {
			check(m.Make(ctx, cfg))
			check(m.Backup(ctx))
		}
	}
	for s := all.summary(sites); len(s.Failures) > 0 || slices.Min(s.Nights[1].Listed) < 0; s = all.summary(sites) {
		time.Sleep(watchEvery)
		if ctx.Err() != nil {
			t.Fatal(s)
		}
	}
	check(machines[2].Forget(ctx, 0))
	for _, m := range machines {
		check(m.Restore(ctx, 1, t.TempDir(), m.Part == 1))
	}
	s := all.summary(sites)
	if len(s.Failures) > 0 || s.Nights[1].Snapshots != hosts || s.Nights[1].Bound == 0 || len(s.Restores) != 2 || s.Restores[0].Count != hosts || s.Restores[1].Count != hosts {
		t.Fatal(s)
	}

	// A file that appears after the inventory makes the snapshot differ from its tag.
	m := machines[2]
	check(m.Make(ctx, cfg))
	state, err := m.load()
	check(err)
	check(os.WriteFile(filepath.Join(state.Hosts[0].Dir, "stray"), nil, 0o600))
	check(m.Backup(ctx))
	if err := m.Restore(ctx, 2, t.TempDir(), false); err == nil || !strings.Contains(all.summary(sites).String(), "differs from its source") {
		t.Errorf("a wrong restore passed: %v", err)
	}
	cfg.Seed++
	if m.Make(ctx, cfg) == nil {
		t.Error("another seed was let into the same folder")
	}
}

func TestASnapshotThatASiteLosesIsAFailure(t *testing.T) {
	events := []Event{
		{Kind: Saved, Site: "a", Home: "a", ID: "1"},
		{Kind: Listed, Site: "a", ID: "1"},
		{Kind: Listed, Site: "b", ID: "1"},
		{Kind: Unlisted, Site: "b", ID: "1"},
		{Kind: Forgot, Site: "a", ID: "1"},
	}
	for count, want := range map[int]int{3: 0, 4: 1, 5: 0} {
		if s := Summarize([]string{"a", "b"}, events[:count]); len(s.Failures) != want {
			t.Errorf("after %d events:\n%v", count, s)
		}
	}
}
