package journal

import (
	"bytes"
	"testing"

	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/version"
)

func TestTheNewestAnswersAreKeptUpToTheirBound(t *testing.T) {
	tx := kv.NewMemory()
	kv.Store(tx, []byte(kv.FormatKey), version.Latest)
	for _, c := range []struct{ size, kept int }{{1 << 20, keptAnswers >> 20}, {100, keptTickets}, {1 << 20, keptAnswers >> 20}} {
		taken := make([]Ticket, c.kept+5)
		answer := func(i int) []byte { return bytes.Repeat([]byte{byte(i)}, c.size) }
		for i := range taken {
			taken[i] = NewTicket(tx)
			taken[i].take(tx, answer(i))
		}
		for i, ticket := range taken {
			if got := ticket.answer(tx); ticket.isFresh(tx) || i < 5 && got != nil || i >= 5 && !bytes.Equal(got, answer(i)) {
				t.Fatalf("ticket %d of %d has an answer of %d bytes, and is fresh: %v", i, len(taken), len(got), ticket.isFresh(tx))
			}
		}
	}
}
