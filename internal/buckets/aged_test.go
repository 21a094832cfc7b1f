package buckets_test

import (
	"context"
	"math/rand/v2"
	"path"
	"reflect"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/buckets"
	"github.com/meshvault/meshvault/internal/buckets/tree"
	"github.com/meshvault/meshvault/internal/format/record"
)

// TestAged repeats the tests that compare states, on buckets that have more logs than a seal's record names.
func TestAged(t *testing.T) {
	t.Parallel()
	for _, test := range []func(*testing.T){
		TestAClashUndoesNoDeleteAndCanBeRevertedToEitherSide,
		TestABucketThatHasLostAnObjectCanBeReverted,
		TestARevertGoesByTheWritesOfEverySite,
		TestABucketIsDeletedWhileASiteIsCutOff,
		TestABucketIsMadeAgainDuringACut,
		TestAnAbsentSiteDoesNotKeepWritesFromTheOthers,
		TestARetiredSiteHandsOverItsUnsealedWrites,
		TestEverySiteKnowsWhichOthersLackWhatItShows,
		TestAWriteThatTheNetworkHasHeldUpUndoesNoLaterOne,
		TestAWriteUndoesNoneThatArrivedAfterIt,
		TestAFormerKeeperKeepsItsHeadUntilTheKeeperHasItsWrites,
		TestAKeeperThatReturnsToAnOldSealLosesNoneOfItsWrites,
		TestAReturningKeeperNeverDeniesWhatItHasConfirmed,
		TestAKeeperGoesOnWithoutWritesThatNoMemberHasAndErasesNone,
		TestANewKeeperAwaitsABucketThatARetiredSiteHandsOver,
		TestASlowClockShortensNoLock,
		TestAnAcceptedLossOfKeysKeepsWhatAnotherSiteHas,
		TestALongClashEndsWhileTheOtherSiteWrites,
		TestObjectsThatHadCrossedOutliveTheirSite,
		TestTheReportLearnsHowFarItsOwnSiteIsBehind,
		TestRestorePointsThatWereMadeApartGetACommonSuccessor,
		TestLiftingAHoldBringsNoDeletedVersionBack,
	} {
		t.Run(path.Ext(runtime.FuncForPC(reflect.ValueOf(test).Pointer()).Name())[1:], test)
	}
}

// ageIfAsked gives the bucket the logs of many leaders, in TestAged.
func (s site) ageIfAsked() {
	if !strings.HasPrefix(s.t.Name(), "TestAged/") {
		return
	}
	age := func(ctx context.Context, _ record.ID, state tree.State, nodes tree.Nodes) (buckets.Next, error) {
		var writes []tree.Write
		for random := rand.New(rand.NewPCG(1, 2)); len(writes) < 20; {
			writes = append(writes, tree.Write{Number: record.Dot{Log: record.Log(random.Uint64()), Seq: 1}, Settings: new(state.Info().Settings)})
		}
		aged, err := tree.Apply(ctx, nodes, state, writes, nodes.Emit)
		return buckets.Next{State: &aged}, err
	}
	s.must(s.Lead().Buckets.Replace(s.t.Context(), id, age))
	time.Sleep(time.Second) // The other sites get it.
}
