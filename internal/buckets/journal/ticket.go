package journal

import (
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
)

const keptTickets = 1 << 16

// ErrRepeated refuses a request that has, or may have, been applied before.
var ErrRepeated = rpc.Errorf(rpc.Unavailable, "the answer to this write was lost, and the write may have been made")

// Ticket names a request, so that a node can send it to one leader after another.
type Ticket struct {
	Nonce record.Key
	// After counts the tickets that the site had taken before this one was issued.
	After uint64
}

// NewTicket issues a ticket.
func NewTicket(r kv.Reader) Ticket {
	count, _ := kv.Load[uint64](r, []byte(ticketCount))
	return Ticket{record.NewKey(), count}
}

func ticketKey(nonce []byte) []byte { return append([]byte(tickets), nonce...) }

func (t Ticket) isFresh(r kv.Reader) bool {
	count, _ := kv.Load[uint64](r, []byte(ticketCount))
	_, taken := r.Get(ticketKey(t.Nonce[:]))
	return !taken && count < t.After+keptTickets
}

func (t Ticket) take(tx kv.Tx) {
	count, _ := kv.Load[uint64](tx, []byte(ticketCount))
	slot := numbered([]byte(ticketSlots), count%keptTickets)
	if old, used := tx.Get(slot); used {
		tx.Delete(ticketKey(old))
	}
	tx.Set(slot, t.Nonce[:])
	tx.Set(ticketKey(t.Nonce[:]), nil)
	kv.Store(tx, []byte(ticketCount), count+1)
}
