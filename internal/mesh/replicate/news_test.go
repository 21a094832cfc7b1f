package replicate

import (
	"testing"
	"time"
)

func TestAnOutboxKeepsOnlyRecentNewsForASiteThatIsAway(t *testing.T) {
	var o outbox
	start := time.Now()
	for second := range 100 { // Together they would be ten times its budget.
		now := start.Add(time.Duration(second) * time.Second)
		o.add(letter{&news{Offers: []offer{{Size: second}}}, outboxBudget / 10, now})
		o.forget(now.Add(-2 * time.Second))
	}
	if n, _ := o.take(); len(n.Offers) != 3 || n.Offers[0].Size != 97 {
		t.Errorf("it kept %+v", n.Offers)
	}
	if _, some := o.take(); some {
		t.Error("it would send them twice")
	}
}
