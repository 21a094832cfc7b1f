package store_test

import (
	"testing"

	"github.com/meshvault/meshvault/internal/site/store"
	"github.com/meshvault/meshvault/internal/site/store/storetest"
	"github.com/meshvault/meshvault/test/virtual"
)

// miswrite changes a shard so that its checksums stay right: by their own polynomial.
func miswrite(file []byte) {
	for i, bits := range []byte{0xf1, 0x76, 0xec, 0x05, 0x01} {
		file[5000+i] ^= bits
	}
}

// These disks can't be watched, so this is the review that goes by the files' times.
func TestAReviewFindsDamageThatNobodyHasRead(t *testing.T) {
	virtual.Test(t, testAReviewFindsDamageThatNobodyHasRead)
}

func testAReviewFindsDamageThatNobodyHasRead(t *testing.T) {
	s := start(t, 6, nil)
	s.Write(0, storetest.Chunks(1, 20, big))
	p := s.Whole(1)
	s.Rot(p, 0, 5000)
	s.Rot(p, 5, 5000)
	s.Lose(p, 2)
	must(0, s.Store(0).Health.Review(t.Context()))(t)
	must(s.Nodes[0].Group.Barrier(t.Context()))(t)
	if p = s.Store(0).Table.Pack(1); len(p.Shape().Holders) > 4 || s.Store(0).Health.Sound() {
		t.Fatalf("the table knows too little of the damage: %+v", p.Shards)
	}
}

func TestAReviewGoesOnWithoutOneHungDisk(t *testing.T) {
	t.Parallel()
	s := start(t, 3, nil)
	s.Disk(2).Hang.Store(true)
	must(0, s.Store(0).Health.Review(t.Context()))(t)
}

func TestTwoShardsThatPassTheirChecksButAreWrongAreReadAround(t *testing.T) {
	virtual.Test(t, testTwoShardsThatPassTheirChecksButAreWrongAreReadAround)
}

func testTwoShardsThatPassTheirChecksButAreWrongAreReadAround(t *testing.T) {
	s := start(t, 6, nil)
	chunks := s.Write(0, storetest.Chunks(1, 20, big))
	p := s.Whole(1)
	s.Edit(p, 0, miswrite)
	s.Edit(p, 3, miswrite)
	must(0, s.Store(0).Lenient.ReadBack(t.Context(), storetest.Names(chunks)))(t)
	if p = s.Store(0).Table.Pack(1); !p.Shards[0].Bad || !p.Shards[3].Bad || len(p.Shape().Holders) != 4 {
		t.Fatalf("the wrong shards are 0 and 3: %+v", p.Shards)
	}
	s.Expect(0, store.Weak, chunks)
}

func TestAPackThatWasWrongBeforeItWasSummedIsMarkedByARead(t *testing.T) {
	virtual.Test(t, testAPackThatWasWrongBeforeItWasSummedIsMarkedByARead)
}

func testAPackThatWasWrongBeforeItWasSummedIsMarkedByARead(t *testing.T) {
	s := start(t, 3, nil)
	chunks := s.Write(0, storetest.Chunks(1, 2, big))
	p := s.Whole(1)
	for i := range p.Shards {
		s.Edit(p, i, miswrite)
	}
	if found := must(s.Store(0).Lenient.Get(t.Context(), storetest.Names(chunks)))(t); found[0] != nil || s.Store(0).Health.Sound() {
		t.Fatalf("the table knows nothing of the damage: %+v", s.Store(0).Table.Pack(1).Shards)
	}
}
