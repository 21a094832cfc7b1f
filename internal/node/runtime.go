package node

import (
	"net"
	"os"
	"runtime"
	"runtime/debug"
	"sync/atomic"

	"github.com/meshvault/meshvault/internal/budget"
	"github.com/meshvault/meshvault/internal/buffer"
	"github.com/meshvault/meshvault/internal/config"
)

const (
	// garbageRoom is what the heap may take beyond a full budget. The collector then works harder, to keep a node under 2 GB plus its cache.
	garbageRoom = 200 << 20
	// leastGarbage is what a small heap may take in between collections.
	leastGarbage = 48 << 20
	// leastProcessors lets a node that shares its machine still overlap its work.
	leastProcessors = 4
)

// ownsHeap says that all of the process's heap is one node's, and counts against its budget.
var ownsHeap atomic.Bool

// TuneRuntime sets up the Go runtime of a process that runs one node, except
// where the environment has already done so. Call release when the node has stopped.
func TuneRuntime(cfg *config.Node) (release func()) {
	loosenTimers()
	stopPacing := func() {}
	if os.Getenv("GOGC") == "" {
		stopPacing = buffer.PaceCollector(leastGarbage)
	}
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(budget.Node + garbageRoom + cfg.CacheSize)
		ownsHeap.Store(true)
	}
	// Nodes that each take a whole machine for their own spend it on idle
	// threads, collector workers and per-processor caches.
	if all, sharing := runtime.GOMAXPROCS(0), neighbours(cfg); sharing > 1 && os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(min(all, max(leastProcessors, (all+sharing-1)/sharing)))
	}
	return stopPacing
}

// spentCache is how much of the cache may be filled. A large one lives in Go's heap, whose collector
// needs room beside it. Without that room, a collection's marks leave it running on most cores.
func spentCache(cfg *config.Node) int64 {
	return cfg.CacheSize - max(cfg.CacheSize-config.DefaultCache, 0)/3
}

// stateCache is the part of a large cache that goes to the pack table and the catalog.
func stateCache(cfg *config.Node) int64 { return max(cfg.CacheSize-config.DefaultCache, 0) / 8 }

// neighbours counts the site's nodes that have this node's address, itself included.
func neighbours(cfg *config.Node) (count int) {
	self, _, _ := net.SplitHostPort(cfg.Addr)
	for _, m := range cfg.Nodes {
		if host, _, _ := net.SplitHostPort(m.Addr); host == self {
			count++
		}
	}
	return count
}
