package usage_test

import (
	"cmp"
	"slices"
	"sync"
	"testing"

	"github.com/meshvault/meshvault/internal/admin/usage"
	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/test/virtual"
)

func TestAnUploadThatIsSentAgainIsChargedOnce(t *testing.T) {
	virtual.Test(t, testAnUploadThatIsSentAgainIsChargedOnce)
}

func testAnUploadThatIsSentAgainIsChargedOnce(t *testing.T) {
	const size, quota = 1 << 20, 3 << 20
	_, sites := meshtest.Start(t, meshtest.Options{Sites: 1})
	n := sites[0].Parts(sites[0].Leader())
	meshtest.Must(t, n.Gossip.Set(t.Context(), usage.QuotaTopic, "web", kv.Encode(api.Quota{Name: "web", Hosts: []string{"*"}, NightlyBytes: quota})))
	charge := func(b usage.Backup, names byte) error {
		return n.Meter.Charge(t.Context(), usage.Upload{Backup: b, Sent: size, Plain: size, Added: size, Names: chunk.Name{names}})
	}

	flaky := usage.Backup{Host: "flaky", Key: record.Key{1}}
	for range 5 {
		meshtest.Must(t, charge(flaky, 1))
	}
	meshtest.Must(t, charge(flaky, 2))
	if added, err := n.Meter.Settle(t.Context(), usage.Ending{Backup: flaky, Changed: 2 * size}); err != nil || added.Stored != 2*size {
		t.Errorf("two uploads cost %+v: %v", added, err)
	}

	// Neither new uploads nor repeats go on for ever.
	for _, c := range []struct{ step, want byte }{{1, quota / size}, {0, 3 * quota / size}} {
		b, passed := usage.Backup{Host: string('a' + c.step), Key: record.Key{2, c.step}}, byte(0)
		var err error
		for ; passed < 100; passed++ {
			if err = charge(b, passed*c.step); err != nil {
				break
			}
		}
		if passed != c.want || rpc.CodeOf(err) != rpc.Conflict {
			t.Errorf("%d uploads passed, want %d: %v", passed, c.want, err)
		}
	}
}

func TestABackupCountsAsSavedWhileAnyTryOfItsCommitIsInTheGate(t *testing.T) {
	virtual.Test(t, testABackupCountsAsSavedWhileAnyTryOfItsCommitIsInTheGate)
}

func testABackupCountsAsSavedWhileAnyTryOfItsCommitIsInTheGate(t *testing.T) {
	_, sites := underQuota(t, meshtest.Options{Sites: 1, Nodes: 1})
	meter := sites[0].Lead().Meter
	first := usage.Ending{Backup: usage.Backup{Host: "h", Key: record.Key{1}}, Changed: 4 * mib, Try: record.Key{1}}
	second := first
	second.Try = record.Key{2}
	meshtest.Must(t, meter.Charge(t.Context(), usage.Upload{Backup: first.Backup, Sent: 4 * mib, Plain: 4 * mib, Added: 4 * mib}))
	for _, try := range []usage.Ending{first, second} {
		_, err := meter.Settle(t.Context(), try)
		meshtest.Must(t, err)
	}
	for i, try := range []usage.Ending{first, first, second} {
		meter.Withdraw(t.Context(), try)
		if saved := endTogether(t, sites, "h", 2*mib); saved != i/2 {
			t.Errorf("after %d withdrawals, %d other backups are let through", i+1, saved)
		}
	}
}

func TestANewLeaderChargesOnceForAnUploadThatWasUnderWay(t *testing.T) {
	virtual.Test(t, testANewLeaderChargesOnceForAnUploadThatWasUnderWay)
}

func testANewLeaderChargesOnceForAnUploadThatWasUnderWay(t *testing.T) {
	_, sites := underQuota(t, meshtest.Options{Sites: 1, Nodes: 1})
	meter := sites[0].Lead().Meter
	// A step is an upload of 4 MiB in a few chunks, one of 1 MiB in thousands, or a change of leader.
	const large, other, small, crash = 1, 2, 3, 0
	for host, c := range map[string]struct {
		steps           []byte
		receipted, want uint64
	}{
		"same":                  {[]byte{large, crash, large, crash}, 64, 4 * mib},
		"others":                {[]byte{large, crash, other, crash}, 128, 0},
		"large, and then small": {[]byte{large, crash, large, small}, 5064, 5 * mib},
		"small, and then large": {[]byte{small, crash, small, large}, 5064, 5 * mib},
	} {
		b, changed := usage.Backup{Host: host, Key: record.NewKey()}, cmp.Or(c.want, 8*mib)
		var err error
		for _, step := range c.steps {
			u := usage.Upload{Backup: b, Sent: 4 * mib, Chunks: 64, Names: chunk.Name{step}}
			if step == crash {
				meter.Forget()
				continue
			} else if step == small {
				u.Sent, u.Chunks = mib, 5000
			}
			u.Plain, u.Added, u.NewChunks = u.Sent, u.Sent, u.Chunks
			err = cmp.Or(err, meter.Charge(t.Context(), u))
		}
		added, refusal := meter.Settle(t.Context(), usage.Ending{Backup: b, Changed: changed, Receipted: c.receipted})
		if err = cmp.Or(err, refusal); c.want == 0 && rpc.CodeOf(err) != rpc.Conflict || c.want > 0 && (err != nil || added.Stored != c.want) {
			t.Errorf("%s: %+v, %v", host, added, err)
		}
	}
}

func TestANewLeaderCountsWhatAHostWithoutAQuotaHadSent(t *testing.T) {
	virtual.Test(t, testANewLeaderCountsWhatAHostWithoutAQuotaHadSent)
}

func testANewLeaderCountsWhatAHostWithoutAQuotaHadSent(t *testing.T) {
	const hosts, uploads = 5, 20
	_, sites := meshtest.Start(t, meshtest.Options{Sites: 1})
	s := sites[0]
	backup := func(host byte) usage.Backup { return usage.Backup{Host: string('a' + host), Key: record.Key{1, host}} }
	var charging sync.WaitGroup
	for i := range byte(hosts * uploads) {
		charging.Go(func() {
			if err := s.Lead().Meter.Charge(t.Context(), usage.Upload{Backup: backup(i % hosts), Sent: mib, Plain: mib, Added: mib, Names: chunk.Name{i}}); err != nil {
				t.Error(err)
			}
		})
	}
	charging.Wait()
	s.Lead().Meter.Forget()
	got := *meshtest.Ask(s, api.Usage, api.UsageRequest{})
	if len(got) != hosts || slices.ContainsFunc(got, func(u api.HostUsage) bool { return u.AddedBytes != uploads*mib }) {
		t.Errorf("the usage is %+v", got)
	}
	if added, err := s.Lead().Meter.Settle(t.Context(), usage.Ending{Backup: backup(0), Changed: uploads * mib}); err != nil || added.Stored != uploads*mib {
		t.Errorf("the backup cost %+v: %v", added, err)
	}
}
