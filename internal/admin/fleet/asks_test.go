package fleet

import (
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
)

func TestOnlyLiveAsksStayStored(t *testing.T) {
	tx, now := kv.NewMemory(), time.Unix(1e9, 0)
	for _, age := range []time.Duration{-24 * time.Hour, 2 * api.AskLife, api.AskLife / 2, 0} {
		_, _ = storeAsk(tx, 0, &keptAsk{Ask: api.Ask{Key: record.NewKey()}, Time: now.Add(-age)})
	}
	left := 0
	for range kv.Prefix(tx, []byte(askPrefix)) {
		left++
	}
	if left != 2 {
		t.Errorf("%d asks are stored", left)
	}
}

func TestAFailureThatIsToldAgainIsListedOnce(t *testing.T) {
	key := record.NewKey()
	told := func(host string, key record.Key, second int64) api.Run {
		return api.Run{Host: host, Failure: key, Ended: time.Unix(second, 0)}
	}
	all := []api.Run{told("a", key, 1), told("a", key, 3), told("a", record.Key{}, 4), told("a", record.Key{}, 5), told("b", key, 1)}
	tx := kv.NewMemory()
	for i := range all {
		_, _ = keepFailure(tx, 0, &all[i])
	}
	if kept, _ := kv.Load[[]api.Run](tx, []byte(failedPrefix+"a")); len(kept) != 3 {
		t.Errorf("one site keeps %+v", kept)
	}
	if listed := onceEach(all); len(listed) != 4 {
		t.Errorf("of several sites' failures, these are listed: %+v", listed)
	}
}
