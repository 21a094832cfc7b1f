package replicate

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestALinkTakesPushesOnlyWhileItIsIdleAndTheyAreWanted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const trip, rate, size = 100 * time.Millisecond, 10e6, 400e3
		var s pushSender
		lanes := map[ticket]uint8{}
		poll := func(lane uint8, rate int64) {
			next := ticket(len(lanes) + 1)
			lanes[next] = lane
			go s.await(t.Context(), &pushPoll{Lane: lane, Ticket: next, Rate: rate})
			synctest.Wait()
		}
		var onTheirWay []ticket
		expect := func(when string, want int) {
			t.Helper()
			before := len(onTheirWay)
			for r := s.accept(time.Now(), trip, &pushOrder{Size: size}); r.Ticket != 0; r = s.accept(time.Now(), trip, &pushOrder{Size: size}) {
				onTheirWay = append(onTheirWay, r.Ticket)
			}
			if got := len(onTheirWay) - before; got != want {
				t.Errorf("%s it took %d pushes, want %d", when, got, want)
			}
		}
		confirm := func(rate int64) {
			time.Sleep(time.Minute)
			for _, arrived := range onTheirWay {
				poll(lanes[arrived], rate)
			}
			onTheirWay = nil
		}

		expect("without polls", 0)
		for lane := range uint8(pushLanes) {
			poll(lane, rate)
		}
		expect("when idle", 3)
		time.Sleep(2 * trip)
		expect("two round trips later", 3)
		for _, want := range []int{1, 0} {
			time.Sleep(trip)
			expect("with nothing confirmed", want)
		}
		confirm(rate)
		reply := &segmentReply{}
		reply.Parts = [][]byte{make([]byte, 2e6)}
		s.served(time.Now(), &segmentRequest{PushRate: rate}, reply)
		expect("behind what was asked for", 0)
		time.Sleep(time.Second)
		expect("after that", 3)
		time.Sleep(time.Second)
		expect("while those are overdue", 0)
		confirm(0)
		expect("when refused", 0)
		time.Sleep(pushPause)
		expect("after the pause", 3)
	})
}

func TestWhatMayShrinkLaterIsPushedOnlyIfItIsSoonSent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const trip, rate, size = 100 * time.Millisecond, 10e6, 400e3
		var s pushSender
		for lane := range uint8(8) {
			go s.await(t.Context(), &pushPoll{Lane: lane, Ticket: 1, Rate: rate})
		}
		synctest.Wait()
		if r := s.accept(time.Now(), trip, &pushOrder{Size: size, Later: 2 * size}); r.Ticket != 0 || r.Wait == 0 || r.Wait >= time.Millisecond {
			t.Errorf("part of a large upload got %+v, and must neither be pushed nor hold up others", r)
		}
		if r := s.accept(time.Now(), trip, &pushOrder{Size: size, Later: size}); r.Ticket == 0 {
			t.Error("a small upload was not pushed")
		}
		for i, want := range []bool{true, false} {
			if r := s.accept(time.Now(), trip, &pushOrder{Size: size, Later: size}); (r.Ticket != 0) != want {
				t.Errorf("with %d such uploads on their way, the next got %+v", i+1, r)
			}
		}
		if r := s.accept(time.Now(), trip, &pushOrder{Size: size}); r.Ticket == 0 {
			t.Error("they held up what can't shrink")
		}
	})
}
