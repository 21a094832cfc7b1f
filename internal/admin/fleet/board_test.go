package fleet

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
)

func TestAnAskThatIsHeldBackOutlivesItsTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var b board
		b.init()
		b.post(ask{Ask: api.Ask{Key: record.NewKey(), Job: "db"}, at: time.Now()}, []string{"db-1"})
		p, _ := b.park("db-1", &api.PollRequest{})
		for range 3 * api.AskLife / heldBackPoll {
			_, waiting, _ := b.waiting("db-1", p)
			if len(waiting) != 1 {
				t.Fatalf("%d asks wait", len(waiting))
			}
			b.holdBack("db-1", p, waiting)
			time.Sleep(heldBackPoll)
			b.forget(kv.NewMemory())
		}
		time.Sleep(api.AskLife)
		b.forget(kv.NewMemory())
		if _, waiting, _ := b.waiting("db-1", p); len(waiting) > 0 {
			t.Error("it outlives its agent")
		}
	})
}
