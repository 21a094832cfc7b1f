package cli

import (
	"context"
	"time"
)

// settleTimeout covers an election.
const settleTimeout = 10 * time.Second

// settle makes sure that nothing that the command asked for happens again after its end.
func (a *app) settle(ctx context.Context) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), settleTimeout)
	defer cancel()
	for _, site := range a.opened {
		if err := site.Settle(ctx); err != nil {
			a.messages.Printf("a node of site %s that did not answer may repeat this change when it returns: %v", site.Name, err)
		}
	}
}
