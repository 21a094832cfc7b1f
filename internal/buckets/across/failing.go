package across

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/s3/bucket"
	"github.com/meshvault/meshvault/internal/site/consensus"
)

// Clients see another site's writes only once their site has taken in a seal with those.
// So the leader logs the buckets for which that keeps failing, and the status warns of them.

const (
	// manyFailures in a row are more than a lost race explains.
	manyFailures = 3
	// logEvery spaces out the log's lines about one bucket.
	logEvery = time.Minute
	// mostNamed is how many buckets a status names.
	mostNamed = 10
	// statusPatience outlasts an election.
	statusPatience = 2 * time.Second
	// failingFormat is the first in which every leader answers askFailing.
	failingFormat = 6
)

var askFailing = rpc.Method[rpc.Empty, failingBuckets]{Path: "/buckets/failing", Allow: rpc.SiteNodes, MaxBytes: 64, Prompt: true}

// failingBuckets are those that the leader has failed to merge at least manyFailures times in a row.
type failingBuckets struct {
	// Named are those that have been failing longest, and Others counts the rest.
	Named  []failure
	Others int
}

// failure describes the tries to merge a bucket that have failed since the last one succeeded.
type failure struct {
	Bucket    bucket.ID
	Tries     int
	For       time.Duration
	LastError string

	since, logged time.Time
}

// failures are those of a leader's term. The zero value has none.
type failures struct {
	mu sync.Mutex
	of map[bucket.ID]failure
}

// add counts a failed try, and reports whether the log is due a line.
func (fs *failures) add(id bucket.ID, err error) (tries int, log bool) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	if fs.of == nil {
		fs.of = map[bucket.ID]failure{}
	}
	f, known := fs.of[id]
	if !known {
		f = failure{Bucket: id, since: time.Now()}
	}
	f.Tries, f.LastError = f.Tries+1, err.Error()
	if log = f.Tries >= manyFailures && time.Since(f.logged) >= logEvery; log {
		f.logged = time.Now()
	}
	fs.of[id] = f
	return f.Tries, log
}

func (fs *failures) clear(id bucket.ID) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	delete(fs.of, id)
}

func (fs *failures) report() *failingBuckets {
	fs.mu.Lock()
	all := slices.Collect(maps.Values(fs.of))
	fs.mu.Unlock()
	all = slices.DeleteFunc(all, func(f failure) bool { return f.Tries < manyFailures })
	slices.SortFunc(all, func(a, b failure) int {
		return cmp.Or(a.since.Compare(b.since), cmp.Compare(a.Bucket.Owner, b.Bucket.Owner), cmp.Compare(a.Bucket.Name, b.Bucket.Name))
	})
	named := all[:min(len(all), mostNamed)]
	for i := range named {
		named[i].For = time.Since(named[i].since)
	}
	return &failingBuckets{Named: named, Others: len(all) - len(named)}
}

// noteTry takes the result of a try to take in a seal. The agenda can't count these, since the rest between two tries is no failure.
func (t *tender) noteTry(ctx context.Context, id bucket.ID, err error) {
	if err == nil {
		t.failures.clear(id)
	} else if tries, log := t.failures.add(id, err); log && ctx.Err() == nil {
		t.Log.Warn("a bucket lacks other sites' writes, since merging them keeps failing", "host", id.Owner, "bucket", id.Name, "tries", tries, "error", err)
	}
}

func (s *Service) serveFailing(context.Context, *rpc.Empty) (*failingBuckets, error) {
	if t := s.tender.Load(); t != nil {
		return t.failures.report(), nil
	}
	if leader, _ := s.Group.Leader(); leader.ID == s.Group.Self().ID { // Its work has yet to begin.
		return &failingBuckets{}, nil
	}
	return nil, consensus.ErrNotLeading
}

// Section is the status.Section on merges that keep failing. It must follow the one that counts the buckets.
func (s *Service) Section(ctx context.Context, status *api.SiteStatus) error {
	if status.Buckets.Listed == 0 || s.Group.Format() < failingFormat {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, statusPatience)
	defer cancel()
	failing, err := consensus.CallLeader(ctx, s.Group, s.Buckets.Client, askFailing, &rpc.Empty{})
	if err != nil {
		status.Warn("it is unknown whether the buckets show the other sites' writes: %v", err)
		return nil
	}
	for _, f := range failing.Named {
		status.Warn("bucket %s of %s lacks other sites' writes, since merging them has failed %d times in %v: %s",
			f.Bucket.Name, f.Bucket.Owner, f.Tries, f.For.Round(time.Second), f.LastError)
	}
	if failing.Others > 0 {
		status.Warn("more buckets that keep failing to merge, which the leader's log names: %d", failing.Others)
	}
	return nil
}
