package replicate_test

import (
	"context"
	"testing"

	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/test/virtual"
)

func TestALinkOnWhichTrafficArrivesIsReachableWhileItsProbesAreLost(t *testing.T) {
	virtual.Test(t, testALinkOnWhichTrafficArrivesIsReachableWhileItsProbesAreLost)
}

func testALinkOnWhichTrafficArrivesIsReachableWhileItsProbesAreLost(t *testing.T) {
	_, sites := start(t, 2)
	a, b := sites[0], sites[1]
	probed := rpc.Method[rpc.Empty, []string]{Path: "/v1/replicate/reachable"}
	await := func(what string, answers, reachable bool) {
		b.Eventually(what, func() bool {
			leader := b.Leader()
			answering, err := probed.Call(t.Context(), leader.Client, leader.Addr, nil)
			if err != nil || (len(*answering) > 0) != answers {
				return false
			}
			report, err := b.Parts(leader).Replicator.Report(t.Context())
			return err == nil && len(report.Links) == 1 && report.Links[0].Reachable == reachable
		})
	}
	await("the first probe", true, true)
	a.Intercept(func(ctx context.Context, call rpc.Request, handle func() error) error {
		if call.Path == rpc.Ping.Path && rpc.Caller(ctx).Site == "b" {
			return pause(ctx)
		}
		return handle()
	})
	await("the traffic to count", false, true)
	a.Kill(0, 1, 2)
	await("the stopped site to be unreachable", false, false)
}
