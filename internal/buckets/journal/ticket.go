package journal

import (
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
)

const (
	keptTickets = 1 << 16
	// keptAnswers bounds the bytes of the answers that the newest tickets keep.
	keptAnswers = 16 << 20
)

// ErrRepeated refuses a request that has, or may have, been applied before, and whose answer the site does not have.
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

// answer returns what the ticket's request was answered, or nil.
func (t Ticket) answer(r kv.Reader) []byte {
	answer, _ := r.Get(ticketKey(t.Nonce[:]))
	return append([]byte(nil), answer...)
}

// answered describes the tickets that may have an answer: the number of the oldest, and the bytes of all answers.
type answered struct {
	Oldest uint64
	Bytes  int
}

func slotKey(n uint64) []byte { return numbered([]byte(ticketSlots), n%keptTickets) }

func (t Ticket) take(tx kv.Tx, answer []byte) {
	count, _ := kv.Load[uint64](tx, []byte(ticketCount))
	if kv.Format(tx) >= 5 {
		makeRoom(tx, count, len(answer))
	}
	if old, used := tx.Get(slotKey(count)); used {
		tx.Delete(ticketKey(old))
	}
	tx.Set(slotKey(count), t.Nonce[:])
	tx.Set(ticketKey(t.Nonce[:]), answer)
	kv.Store(tx, []byte(ticketCount), count+1)
}

// makeRoom drops the oldest answers, until the ticket with a number and an answer of some size fits.
func makeRoom(tx kv.Tx, number uint64, size int) {
	kept, found := kv.Load[answered](tx, []byte(answersKey))
	if !found {
		kept.Oldest = number
	}
	for kept.Bytes += size; kept.Oldest < number && (kept.Bytes > keptAnswers || kept.Oldest+keptTickets == number); kept.Oldest++ {
		nonce, _ := tx.Get(slotKey(kept.Oldest))
		key := ticketKey(nonce)
		answer, _ := tx.Get(key)
		kept.Bytes -= len(answer)
		tx.Set(key, nil)
	}
	kv.Store(tx, []byte(answersKey), kept)
}
