package console

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/trust"
)

var (
	nights = flag.Int("nights", 84, "the snapshots of each host in BenchmarkFleet")
	apart  = flag.Duration("apart", 24*time.Hour, "the time between them")
)

// commitSome commits a night of a thousand hosts, given the number of commits before.
func commitSome(cat *catalog.Catalog) consensus.Command[int, rpc.Empty] {
	return consensus.Change("test.night", func(tx kv.Tx, first *int) error {
		for i := *first % 12_000; i < *first%12_000+1000; i++ {
			s := record.Snapshot{
				Host: fmt.Sprintf("host-%05d", i), Dataset: "default", Time: time.Now().Add(time.Duration(*first/12_000-*nights+1) * *apart), Key: record.NewKey(),
				Paths: [][]byte{[]byte("/etc"), []byte("/srv")}, Files: 100_000, Bytes: 1 << 37,
			}
			for _, head := range cat.Snapshots.Heads(tx, s.Host, s.Dataset) {
				s.Parents = append(s.Parents, head.ID)
			}
			id, err := cat.Listings.CommitAdding(tx, s, record.Added{Stored: 1 << 28})
			if err != nil {
				return err
			}
			verdict := record.Verdict{Judged: true}
			if i%50 == 0 {
				verdict.Flaws = record.Shrunken
			}
			cat.Listings.Judge(tx, record.Judgement{ID: id, Verdict: verdict})
		}
		return nil
	})
}

// BenchmarkFleet times a site of one node, with 12,000 enrolled hosts and a million
// snapshots in its real catalog. Its database is on a file system in memory.
func BenchmarkFleet(b *testing.B) {
	mesh := serve(b, func(cat *catalog.Catalog) consensus.AnyCommand { return commitSome(cat) }, "hamburg")
	site, node, morning, check := mesh.Sites[0], mesh.Sites[0].Nodes[0], mesh.morning, mesh.check
	for i := range *nights * 12 {
		_, err := commitSome(site.Catalog).Propose(b.Context(), node.Group, new(i*1000))
		check(err)
	}

	admin := mesh.Client(mesh.Admin(), rpc.Options{Site: "hamburg"})
	var enrolling errgroup.Group
	enrolling.SetLimit(64)
	for i := range 12_000 {
		enrolling.Go(func() error {
			key, _ := trust.NewKey() // The site refuses a bad one.
			public, _ := key.Public()
			_, err := api.Issue.Call(b.Context(), admin, node.Addr, &api.IssueRequest{Role: trust.Host, Name: fmt.Sprintf("host-%05d", i), PublicKey: public})
			return err
		})
	}
	check(enrolling.Wait())
	began := time.Now()
	morning.Hosts(b.Context(), 0)
	b.Logf("a node that has just started takes %v to read the figures", time.Since(began))
	get := mesh.signIn()

	run := func(name string, f func()) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				f()
			}
		})
	}
	run("every snapshot read once", func() {
		site.View(func(r kv.Reader) {
			n := 0
			for range site.Catalog.Snapshots.Roots(r) {
				n++
			}
			if n != *nights*12_000 {
				b.Errorf("the catalog has %d snapshots", n)
			}
		})
	})
	run("judge the hosts", func() { morning.Hosts(b.Context(), 0) })
	run("usage", func() {
		_, err := api.Usage.Call(b.Context(), admin, node.Addr, nil)
		check(err)
	})
	run("report --all", func() {
		_, err := api.Report.Call(b.Context(), admin, node.Addr, &api.ReportRequest{All: true})
		check(err)
	})
	run("report --since 30d", func() {
		_, err := api.Evidence.Call(b.Context(), admin, node.Addr, &api.EvidenceRequest{Since: 30 * 24 * time.Hour})
		check(err)
	})
	run("plan all", func() {
		req := &api.PlanRequest{With: &api.SetPolicyRequest{Policy: api.Policy{Name: "p", Hosts: []string{"*"}, Keep: map[api.Period]int{api.Daily: 14}}}}
		for more := true; more; more = req.After != [2]string{} {
			page, err := api.PlanPolicies.Call(b.Context(), admin, node.Addr, req)
			check(err)
			req.After = page.Next
		}
	})
	run("policy apply that keeps all", func() {
		_, err := api.SetPolicy.Call(b.Context(), admin, node.Addr, &api.SetPolicyRequest{Policy: api.Policy{Name: "p", Hosts: []string{"*"}, Keep: map[api.Period]int{api.Last: *nights}}})
		check(err)
		for req, more := new(api.PlanRequest), true; more; more = req.After != [2]string{} {
			page, err := api.ApplyPolicies.Call(b.Context(), admin, node.Addr, req)
			check(err)
			req.After = page.Next
		}
	})
	for name, page := range map[string]string{
		"overview": "/", "last page of hosts": "/hosts?page=120", "search": "/hosts?q=host-119", "history": "/dataset?host=host-06000&name=default",
	} {
		run(name, func() { get(page) })
	}
	timeBusyDay(b, mesh, admin)
}
