package replicate

import (
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/segment"
	"github.com/meshvault/meshvault/internal/site/store"
)

func TestChunksComeWholeOnlyWhileTheSpindlesWouldEndTheNight(t *testing.T) {
	const spindles, second = 24, 3000 // seeks
	for name, c := range map[string]struct {
		load              seekLoad
		spindles, waiting int
		links             time.Duration
		want              bool
	}{
		"a short queue":               {seekLoad{due: second}, spindles, 1e6, 0, false},
		"a long queue and idle links": {seekLoad{due: 10 * second}, spindles, 0, time.Second, true},
		"deltas on their way":         {seekLoad{asked: 10 * second}, spindles, 0, time.Second, true},
		"links that end the night":    {seekLoad{due: 10 * second}, spindles, 1800 * second, time.Hour, false},
		"spindles that end it":        {seekLoad{due: 10 * second}, spindles, 7200 * second, time.Hour, true},
		"bases that lie together":     {seekLoad{due: 10 * second, bases: 4000, lone: 40}, spindles, 7200 * second, time.Hour, false},
		"a site on flash":             {seekLoad{due: 10 * second}, 0, 0, 0, false},
	} {
		if got := c.load.lags(c.spindles, c.waiting, c.links); got != c.want {
			t.Errorf("%s: the spindles lag: %v", name, got)
		}
	}
}

func TestSeeksAreTimedOnlyWhileSomeAreDue(t *testing.T) {
	const each, seeks = 5 * time.Millisecond, 100
	var l seekLoad
	order := &fetchOrder{want: want{Segment: segment.Segment{Bases: make([]chunk.Name, seeks)}}}
	now := time.Unix(0, 0)
	for range 50 {
		l.asked += seeks
		due := l.landed(now, order, &fetchResult{Unpack: new(unpackOrder), Seeks: seeks})
		now = now.Add(seeks * each)
		l.unpacked(now, due)
		now = now.Add(time.Hour)
	}
	l.asked += seeks
	l.unpacked(now, l.landed(now, order, nil))
	if got := l.timeFor(1, 24); got < each*9/10 || got > each*11/10 || l.asked != 0 || l.due != 0 {
		t.Errorf("a seek takes %s, with %d bases asked for and %d seeks due", got, l.asked, l.due)
	}
}

func TestOnlyBasesThatTheSiteHasFarApartAreLone(t *testing.T) {
	var presence []store.Presence
	for i := range uint32(6) {
		presence = append(presence,
			store.Presence{State: store.Durable, Pack: 1, Offset: i * 30_000},
			store.Presence{State: store.Durable, Pack: 2, Offset: i * 2_000_000},
			store.Presence{})
	}
	names := make([]chunk.Name, len(presence))
	for i := range names {
		names[i][0] = byte(i)
	}
	lone := loneBases(names, presence)
	for i, name := range names {
		if lone[name] != (presence[i].Pack == 2) {
			t.Errorf("the base %+v is lone: %v", presence[i], lone[name])
		}
	}
}
