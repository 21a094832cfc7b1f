package console

import (
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/trust"
)

func TestPasses(t *testing.T) {
	tx, now := kv.NewMemory(), time.Date(2027, 1, 5, 8, 0, 0, 0, time.UTC)
	issue := func(ticket string, holder trust.Fingerprint) {
		now = now.Add(time.Second)
		if _, err := issueCommand.Apply(tx, 0, &issuing{digestOf(ticket), trust.Identity{Key: holder}, now}); err != nil {
			t.Fatal(err)
		}
	}
	redeem := func(ticket, session string) bool {
		_, err := redeemCommand.Apply(tx, 0, &redeeming{digestOf(ticket), digestOf(session), now})
		return err == nil
	}
	open := func(session string) bool {
		_, ok := loadPass(tx, digestOf(session), false, now)
		return ok
	}
	demand := func(rule string, holds bool) {
		t.Helper()
		if !holds {
			t.Errorf("not so: %s", rule)
		}
	}

	issue("ticket", "ada")
	issue("unused", "ada")
	demand("a ticket is no session", !open("ticket"))
	demand("a ticket opens a session", redeem("ticket", "session") && open("session"))
	demand("a retried proposal succeeds", redeem("ticket", "session"))
	demand("a ticket works once", !redeem("ticket", "second"))
	demand("a session can't be traded for a new one", !redeem("session", "second"))
	now = now.Add(ticketLifetime)
	demand("a ticket expires", !redeem("unused", "second"))

	for i := range 2 * maxPerHolder {
		issue(strconv.Itoa(i), "bo")
	}
	demand("a holder's oldest pass makes room", !redeem("0", "second") && redeem(strconv.Itoa(maxPerHolder), "second"))
	demand("nobody crowds out another", open("session"))
	now = now.Add(sessionLifetime)
	demand("a session expires", !open("session"))

	issue("last", "ada")
	for key := range kv.Prefix(tx, []byte(passPrefix)) {
		demand("expired passes are removed", string(key) == string(digestOf("last").key()))
	}
}

func TestSiblingsGetALaneEach(t *testing.T) {
	base, left, right, joined := record.ID{1}, record.ID{2}, record.ID{3}, record.ID{4}
	var l lanes
	got := fmt.Sprint(
		l.place(joined, []record.ID{left, right}),
		l.place(right, []record.ID{base}),
		l.place(left, []record.ID{base}),
		l.place(base, nil),
	)
	if want := "{0 [] [0 1] []} {1 [1] [1] [0]} {0 [0] [0] [1]} {0 [0 1] [] []}"; got != want {
		t.Errorf("the graph is %s, want %s", got, want)
	}
}
