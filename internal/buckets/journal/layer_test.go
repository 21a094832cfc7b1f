package journal

import (
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/meshvault/meshvault/internal/s3/bucket"
	"github.com/meshvault/meshvault/internal/site/kv"
)

func TestLayerShowsTheChangedList(t *testing.T) {
	type item struct{ place, value int }
	at := func(i item) bucket.Position {
		return bucket.Position{Key: fmt.Sprint(i.place / 3), ID: fmt.Sprint(i.place % 3)}
	}
	rapid.Check(t, func(t *rapid.T) {
		place := rapid.IntRange(0, 8)
		from := item{place: place.Draw(t, "from")}
		items := func(values []int) (list []item) {
			for i, value := range values {
				if value != 0 && i >= from.place {
					list = append(list, item{i, value})
				}
			}
			return list
		}
		values := rapid.SliceOfN(rapid.IntRange(0, 1), 9, 9).Draw(t, "list")
		below, used := items(values), slices.Clone(values)
		var l layer[item]
		for n, i := range rapid.SliceOf(place).Draw(t, "changes") {
			changed := item{i, n + 2}
			switch {
			case used[i] == 0:
				l.add(at(changed), &changed)
			case rapid.Bool().Draw(t, "remove"):
				l.remove(at(changed))
				changed.value = 0
			default:
				l.set(at(changed), &changed)
			}
			values[i], used[i] = changed.value, 1
		}
		var got []item
		for shown, err := range l.over(func(yield func(item, error) bool) {
			_ = slices.ContainsFunc(below, func(i item) bool { return !yield(i, nil) })
		}, at(from), at) {
			if err != nil {
				t.Fatal(err)
			}
			got = append(got, shown)
		}
		if want := items(values); !slices.Equal(got, want) {
			t.Fatalf("got %v, want %v", got, want)
		}
	})
}

func TestTicketIsRefusedEvenOnceForgotten(t *testing.T) {
	tx := kv.NewMemory()
	first := NewTicket(tx)
	first.take(tx, nil)
	for range keptTickets + 1 {
		next := NewTicket(tx)
		if first.isFresh(tx) || !next.isFresh(tx) {
			t.Fatalf("after %d tickets, the first is fresh or the next is not", next.After)
		}
		next.take(tx, nil)
	}
	if _, kept := tx.Get(ticketKey(first.Nonce[:])); kept {
		t.Error("the tickets have no bound")
	}
}
