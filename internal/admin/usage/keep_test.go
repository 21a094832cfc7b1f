package usage_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/admin/usage"
	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/rebuild"
	"github.com/meshvault/meshvault/test/virtual"
)

// metered is one backup of the host "h".
type metered struct {
	t    *testing.T
	site *meshtest.Site
	usage.Ending
	saved record.ID
}

func begin(t *testing.T, s *meshtest.Site) *metered {
	return &metered{t: t, site: s, Ending: usage.Ending{Backup: usage.Backup{Host: "h", Key: record.NewKey()}, Try: record.NewKey()}}
}

func (b *metered) upload(sent, added uint64) error {
	names := record.NewKey()
	b.Changed += sent
	return b.site.Lead().Meter.Charge(b.t.Context(), usage.Upload{Backup: b.Backup, Sent: sent, Plain: sent, Added: added, Names: chunk.Sum(names[:])})
}

func (b *metered) commit() error {
	s := b.site
	added, err := s.Lead().Meter.Settle(b.t.Context(), b.Ending)
	if err == nil {
		snapshot := record.Snapshot{Host: "h", Dataset: "d", Key: b.Key, Time: time.Now()}
		b.saved, err = s.Lead().Commit(b.t.Context(), snapshot, s.Prove(s.Upload(meshtest.Build(nil)), record.ID{}), added)
	}
	return err
}

func (b *metered) save(bytes uint64) *metered {
	meshtest.Must(b.t, b.upload(bytes, bytes))
	meshtest.Must(b.t, b.commit())
	return b
}

// free returns once the leader has had the time to tell of it.
func (b *metered) free() {
	meshtest.Ask(b.site, api.Forget, api.IDs{IDs: []record.ID{b.saved}})
	b.site.Eventually("the snapshot to be freed", func() bool { _, known := b.site.Lookup(b.saved); return !known })
	time.Sleep(10 * time.Second)
}

func usageAt(s *meshtest.Site) (u api.HostUsage) {
	if all := *meshtest.Ask(s, api.Usage, api.UsageRequest{}); len(all) > 0 {
		u = all[0]
	}
	return u
}

func restartAll(s *meshtest.Site) {
	s.Kill(0, 1, 2)
	s.Restart(0, 1, 2)
	s.Settle()
}

func TestSavedBackupsLeaveTheLogAndStillCount(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		const small, count = 1000, 40
		_, sites := underQuota(t, meshtest.Options{Sites: 1})
		s := sites[0]
		first := begin(t, s).save(small)
		one := s.Lead().Meter.KeptBytes("h")
		for range count - 1 {
			begin(t, s).save(small)
		}
		if all := s.Lead().Meter.KeptBytes("h"); all > 2*one {
			t.Errorf("the log has %d bytes for %d backups, and had %d for one", all, count, one)
		}
		restartAll(s)
		first.free()
		if u := usageAt(s); u.AddedBytes != small*count || u.UnsavedBytes != 0 {
			t.Errorf("the next leader says %+v", u)
		}
		const left = 5*mib - small*count
		if err := begin(t, s).upload(left+1, left+1); rpc.CodeOf(err) != rpc.Conflict {
			t.Errorf("a byte past the quota got %v", err)
		}
		begin(t, s).save(left)
	})
}

func TestUploadsUnderTheKeyOfASavedBackupCount(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		_, sites := underQuota(t, meshtest.Options{Sites: 1})
		s, stored := sites[0], uint64(0)
		for range 10 {
			if begin(t, s).save(1000).upload(4*mib, 4*mib) == nil {
				stored += 4 * mib
			}
		}
		restartAll(s)
		if u := usageAt(s); stored > 3*5*mib || u.UnsavedBytes != stored {
			t.Errorf("under a quota of 5 MiB it has stored %d, and its usage is %+v", stored/mib, u)
		}
		all := begin(t, s)
		meshtest.Must(t, all.upload(2*mib, 2*mib))
		for range stored / mib {
			meshtest.Must(t, all.upload(mib, 0))
		}
		if err := all.commit(); rpc.CodeOf(err) != rpc.Conflict {
			t.Errorf("a snapshot of those %d MiB and 2 more got %v", stored/mib, err)
		}
	})
}

// playNight returns every answer to a host's random backups. It calls between after each step.
func playNight(t *testing.T, seed uint64, between func(*meshtest.Site)) (answers []string) {
	_, sites := meshtest.Start(t, meshtest.Options{Sites: 1})
	s, rng := sites[0], rand.New(rand.NewPCG(seed, 0))
	var running, saved []*metered
	for range 60 {
		var err error
		move, size := rng.IntN(20), uint64(1000<<rng.IntN(12))
		i, j := rng.IntN(max(1, len(running))), rng.IntN(max(1, len(saved)))
		switch {
		case move == 0 && seed%2 == 0:
			meshtest.Ask(s, api.SetQuota, api.Quota{Name: "all", Hosts: []string{"*"}, NightlyBytes: 5 * mib})
		case move < 3 && len(saved) > 0:
			saved[j].free()
			saved = slices.Delete(saved, j, j+1)
		case move < 6 && len(saved) > 0: // The node never heard that its commit was made.
			s.Lead().Meter.Withdraw(t.Context(), saved[j].Ending)
		case move < 8 || len(running) == 0:
			i, running = len(running), append(running, begin(t, s))
			err = running[i].upload(size, size)
		case move < 14:
			err = running[i].upload(size, size*uint64(move%2))
		default:
			if err = running[i].commit(); err == nil {
				saved = append(saved, running[i])
			}
		}
		if err != nil || len(running) > 0 && !running[i].saved.IsZero() { // A host that is refused gives up.
			running = slices.Delete(running, i, i+1)
		}
		u := usageAt(s)
		answers = append(answers, fmt.Sprintf("move %d of %d: refused %v, added %d, unsaved %d", move, size, err != nil, u.AddedBytes, u.UnsavedBytes))
		between(s)
	}
	return answers
}

func TestNewLeadersChangeNoAnswer(t *testing.T) {
	for seed := range uint64(12) {
		virtual.Run(t, fmt.Sprint(seed), func(t *testing.T) {
			want := playNight(t, seed, func(*meshtest.Site) {})
			for i, got := range playNight(t, seed, func(s *meshtest.Site) { s.Lead().Meter.Forget() }) {
				if got != want[i] {
					t.Fatalf("with one leader:\n%s\nand with a new one for each step, the last is\n%s", strings.Join(want[:i+1], "\n"), got)
				}
			}
		})
	}
}

func TestARebuiltSiteCountsWhatWasFreedUnderAnotherLeader(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		_, sites := meshtest.Start(t, meshtest.Options{Sites: 2})
		s, other := sites[0], sites[1]
		first := begin(t, s).save(mib)
		second := begin(t, s).save(1000)
		restartAll(s)
		first.free()
		var filling sync.WaitGroup
		for range 100 { // So many records call for a checkpoint, which drops that of the commit.
			g := s.Lead().Gossip
			filling.Go(func() {
				for range 105 {
					if err := g.Set(t.Context(), "filler", "key", []byte{1}); err != nil {
						t.Error(err)
					}
				}
			})
		}
		filling.Wait()
		time.Sleep(time.Minute)
		other.Kill(0, 1, 2)
		for i := range 3 {
			other.Wipe(i)
		}
		restartAll(other)
		other.Eventually("the catalog", func() bool {
			_, known := other.Lookup(second.saved)
			other.View(func(r kv.Reader) { known = known && !rebuild.IsReplaying(r) })
			return known
		})
		if u := usageAt(other); u.AddedBytes != mib+1000 {
			t.Errorf("the usage is %+v", u)
		}
	})
}

func TestWhatWasToldOfARunningBackupDoesNotOutliveIt(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		_, sites := underQuota(t, meshtest.Options{Sites: 1})
		s, b := sites[0], begin(t, sites[0])
		meshtest.Must(t, b.upload(1000, 1000))
		if begin(t, s).upload(6*mib, 6*mib) == nil { // A refusal has the site tell of all attempts.
			t.Fatal("it was not refused")
		}
		restartAll(s)
		meshtest.Must(t, b.commit())
		s.Lead().Meter.Sweep(t.Context())
		restartAll(s)
		if u := usageAt(s); u.AddedBytes != 1000 || u.UnsavedBytes != 0 {
			t.Errorf("the usage is %+v", u)
		}
	})
}
