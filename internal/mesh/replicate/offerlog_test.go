package replicate

import (
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/budget"
	"github.com/meshvault/meshvault/internal/format/record"
)

func TestOffersAreSentOnceUnlessTheyMayBeLostAndOnlyWhileThereIsRoom(t *testing.T) {
	var log offerLog
	var o outbox
	ended, running := record.Key{1}, record.Key{2}
	expect := func(when string, offers int, reply *newsReply) {
		t.Helper()
		b := o.take(&log, func() func(string) bool { return func(string) bool { return true } })
		o.settle(&b, reply)
		if len(b.Offers) != offers {
			t.Errorf("%s, %d offers were sent, want %d", when, len(b.Offers), offers)
		}
	}
	log.add(offer{Backup: ended})
	log.add(offer{Backup: running})
	expect("at first", 2, nil)
	expect("after a failure", 2, &newsReply{Epoch: 1, Full: true})
	log.add(offer{Backup: running})
	expect("while the site is full", 0, &newsReply{Epoch: 1})
	expect("once it has room", 1, &newsReply{Epoch: 1})
	log.retire(time.Now().Add(8*time.Hour), map[record.Key]bool{running: true})
	expect("hours later", 0, &newsReply{Epoch: 2})
	expect("to a new leader", 2, &newsReply{Epoch: 2})
	expect("after that", 0, &newsReply{Epoch: 2})
}

func TestTheOldestOffersAreDroppedBeyondTheBudget(t *testing.T) {
	var log offerLog
	offerBudget := int(budget.Offers.Most())
	body := make([]byte, offerBudget/10)
	for part := range 30 {
		log.add(offer{Part: part, Body: body})
	}
	if offers, next := log.read(0, offerBudget); len(offers) != 9 || offers[0].Part != 21 || next != 30 {
		t.Errorf("it kept %d offers, up to %d", len(offers), next)
	}
}
