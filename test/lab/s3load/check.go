package s3load

import (
	"context"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/anishathalye/porcupine"
)

// Counts say how much a Load has checked.
type Counts struct{ Answered, Unanswered int }

// Check ends a load that has stopped, on a mesh that has healed. Within some time the sites must show the same objects, and
// be able to read them. It then checks each folder's history, and writes those that are not linearizable to evidence.
func (l *Load) Check(ctx context.Context, rng *rand.Rand, sites []string, within time.Duration, evidence io.Writer) (counts Counts, problems []Problem) {
	for deadline := time.Now().Add(within); ctx.Err() == nil; time.Sleep(time.Second / 2) {
		err := l.settled(ctx, rng, sites)
		if err == nil {
			break
		}
		if time.Now().After(deadline) {
			l.complain("converges", "at rest, %v", err)
			break
		}
	}
	for _, f := range l.folders {
		counts.Answered, counts.Unanswered = counts.Answered+len(f.history)-f.unanswered, counts.Unanswered+f.unanswered
		if l.isLinear(f) {
			continue
		}
		l.complain("linear", "the history of %s is not linearizable", f.prefix)
		for _, op := range f.history {
			fmt.Fprintln(evidence, f.prefix, op.Call, op.Return, model.DescribeOperation(op.Input, op.Output))
		}
	}
	return counts, l.problems
}

// isLinear checks a folder's history. A bucket that went with all its sites must have been missing from then on.
func (l *Load) isLinear(f *folder) bool {
	if !l.gone || f.since.Before(l.Destroyed) {
		return porcupine.CheckOperations(model, l.untilWiped(f))
	}
	return !slices.ContainsFunc(l.untilWiped(f), func(op porcupine.Operation) bool {
		return op.Output != output{} && op.Output != output{status: http.StatusNotFound}
	})
}

// untilWiped returns a folder's history as it stood when its site began to be wiped, or else all of it.
func (l *Load) untilWiped(f *folder) (history []porcupine.Operation) {
	at, wiped := l.Wiped(f.site, f.since)
	for _, op := range f.history {
		if wiped && !op.ended.Before(at) {
			if in, _ := op.Input.(input); !in.writes() || !op.began.Before(at) {
				continue
			}
			op.Output, op.Return = output{}, math.MaxInt64
		}
		history = append(history, op.Operation)
	}
	return history
}

func (l *Load) settled(ctx context.Context, rng *rand.Rand, sites []string) error {
	var all []Listed
	for i, site := range sites {
		listed, err := l.ListAll(ctx, l.anyNode(rng, site), "")
		if err != nil && (l.Destroyed.IsZero() || !strings.Contains(err.Error(), "<Code>NoSuchBucket<")) {
			return fmt.Errorf("%s can't list the bucket: %w", site, err)
		}
		if i > 0 && l.gone != (err != nil) {
			return fmt.Errorf("only one of %s and %s has the bucket", site, sites[0])
		}
		l.gone = err != nil
		if i > 0 && !slices.Equal(listed, all) {
			return fmt.Errorf("the %d objects at %s differ from the %d at %s", len(listed), site, len(all), sites[0])
		}
		all = listed
	}
	for _, site := range sites {
		for _, item := range all {
			if reply, err := l.get(ctx, l.anyNode(rng, site), item.Key); err != nil {
				return fmt.Errorf("%s can't read %s: %w", site, item.Key, err)
			} else if reply.Status != http.StatusOK || reply.ETag != item.ETag {
				return fmt.Errorf("%s lists %s as %s, and reads it with status %d as %s", site, item.Key, item.ETag, reply.Status, reply.ETag)
			}
		}
	}
	for _, f := range l.folders { // A write that was lost shows only if something looks afterwards.
		if l.gone || l.forgot(f.writer) || !slices.Contains(sites, f.site) {
			continue
		}
		if err := l.record(ctx, l.anyNode(rng, f.site), f, input{verb: "LIST"}, object{}, false); err != nil {
			return fmt.Errorf("%s can't list %s: %w", f.site, f.prefix, err)
		}
	}
	return nil
}
