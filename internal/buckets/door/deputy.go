package door

import (
	"context"
	"math/rand/v2"
	"net"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/buckets/content"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/s3"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/trust"
	"github.com/meshvault/meshvault/internal/wait"
)

// An S3 client can't be sent to another node. So a node whose state is not current passes the request on to one whose state is.

const (
	// lagEvery is how often a request that waits for its node looks whether that lags.
	lagEvery = 100 * time.Millisecond
	// deputyPatience is the time that another node has to accept a connection.
	deputyPatience = 3 * time.Second
	// silentLooks is how often in a row a deputy must be found silent, which it is only a second after its last answer.
	silentLooks = 10
	// refusalPause is the least time that a node which can't serve takes to say so. A balancer needs up to a second more than
	// the node to notice that, and meanwhile prefers the node, which has the fewest connections. A client has only three tries.
	refusalPause = time.Second
)

func isRelayed(ctx context.Context) bool { return rpc.Caller(ctx).Role == trust.Node }

// catchUpOrRelay returns nil once this node can answer, and an s3.Relay if only another can.
func (c Config) catchUpOrRelay(ctx context.Context, host string) error {
	if isRelayed(ctx) {
		return content.ExplainAdmission(c.CatchUp(ctx))
	}
	arrived := time.Now()
	behind := func() bool { return !c.Group.KeepsUp() && len(c.deputies()) > 0 }
	var refusal error
	if !behind() {
		unlessBehind, stop := wait.Unless(ctx, lagEvery, behind)
		refusal = c.CatchUp(unlessBehind)
		cutShort := unlessBehind.Err() != nil
		if stop(); refusal == nil {
			return nil
		} else if cutShort {
			refusal = nil
		}
	}
	if to := c.dialDeputy(ctx); to != nil {
		return &s3.Relay{To: attended{to, func() bool { return rpc.HasLeft(ctx) }}, Served: func() { rpc.Authenticated(ctx, host) }}
	} else if refusal == nil {
		refusal = c.CatchUp(ctx)
	}
	if refusal != nil {
		wait.Sleep(ctx, refusalPause-time.Since(arrived))
	}
	return content.ExplainAdmission(refusal)
}

// attended passes on no more of a request once its client has left. The other node can't see that in time.
type attended struct {
	net.Conn
	hasLeft func() bool
}

func (c attended) Write(p []byte) (int, error) {
	if c.hasLeft() {
		_ = c.Close()
	}
	return c.Conn.Write(p)
}

// dialDeputy returns nil if no node that is current accepts.
func (c Config) dialDeputy(ctx context.Context) net.Conn {
	deputies := c.deputies()
	for _, i := range rand.Perm(len(deputies)) {
		deputy := deputies[i]
		if !c.Group.Up(deputy.ID) {
			continue
		}
		dialing, cancel := context.WithTimeout(ctx, deputyPatience)
		dialing, stop := wait.Unless(dialing, lagEvery, func() bool { return !c.Group.Up(deputy.ID) })
		to, err := c.Client.DialDoor(dialing, deputy.Addr)
		stop()
		if cancel(); err == nil {
			go c.closeIfSilent(ctx, deputy, to)
			return to
		}
	}
	return nil
}

// closeIfSilent ends a relay whose deputy has stopped answering, until the request ends. One that is stopping still finishes it.
func (c Config) closeIfSilent(ctx context.Context, deputy consensus.Member, to net.Conn) {
	for looks := 0; wait.Sleep(ctx, lagEvery); {
		if !c.Group.Silent(deputy) {
			looks = 0
		} else if looks++; looks == silentLooks {
			_ = to.Close()
			return
		}
	}
}

// deputies returns the other nodes that may be given work.
func (c Config) deputies() []consensus.Member {
	self := c.Group.Self()
	return slices.DeleteFunc(c.Group.Current(), func(m consensus.Member) bool { return m.Addr == self.Addr })
}
