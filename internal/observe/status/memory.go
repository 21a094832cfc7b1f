package status

import (
	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/rpc"
)

var askMemory = rpc.Method[rpc.Empty, api.MemoryStatus]{Path: "/status/memory", Allow: rpc.SiteNodes, MaxBytes: 64, Prompt: true}

// memory describes this node's budget. It is nil before Serve.
func (r *Reporter) memory() *api.MemoryStatus {
	if r.mux == nil {
		return nil
	}
	usage := r.mux.Memory.Usage()
	m := &api.MemoryStatus{BudgetBytes: usage.Size, Uses: usage.Held, Waiting: usage.Waiting}
	for _, bytes := range usage.Held {
		m.UsedBytes += bytes
	}
	return m
}
