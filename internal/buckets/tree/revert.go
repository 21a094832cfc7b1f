package tree

import (
	"context"
	"fmt"
	"reflect"
	"time"

	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/s3/bucket"
)

// Revert returns s after the writes that make each key show the object that it has in an earlier state, or none.
// They are the first writes of log, and follow S3's rules, but a bucket that has had versioning keeps all its versions.
// A lock of restic is left out, since it would stop a repository whose program has long ended. It also counts the changed keys.
func Revert(ctx context.Context, nodes Nodes, s, earlier State, log record.Log, now time.Time, longestLock time.Duration) (_ State, keys uint64, _ error) {
	r := &rewriter{nodes: nodes, state: s, last: record.Dot{Log: log}, now: now, longestLock: longestLock}
	err := r.eachDifference(ctx, earlier, func(has, wanted *version) error {
		switch {
		case isObject(wanted) && !(isObject(has) && sameObject(has, wanted)):
			if stale, err := earlier.isResticLock(ctx, nodes, wanted); stale || err != nil {
				return err
			}
			item := wanted.item()
			return r.write(ctx, wanted, bucket.Put{Key: wanted.key, Object: item.Object, Began: item.LastModified()})
		case isObject(has) && !isObject(wanted):
			return r.write(ctx, has, bucket.Delete{Key: has.key})
		}
		return nil
	})
	if keys = r.last.Seq; err == nil && earlier.Exists() && !r.state.Exists() {
		r.last.Seq++
		info := earlier.Info()
		r.waiting = []Write{{Number: r.last, Create: info.Created, Settings: &info.Settings}}
		err = r.apply(ctx)
	}
	return r.state, keys, err
}

// isResticLock reports whether one of the state's objects is a lock in a repository of restic.
func (s State) isResticLock(ctx context.Context, nodes Nodes, v *version) (bool, error) {
	if config, is := bucket.ResticLock(v.key, int64(v.content.Size)); is {
		for item, err := range s.Versions(ctx, nodes, config, "") {
			return item.Key == config && !item.DeleteMarker, err
		}
	}
	return false, nil
}

func isObject(v *version) bool { return v != nil && !v.DeleteMarker }

func sameObject(a, b *version) bool {
	return reflect.DeepEqual(a.item().Object, b.item().Object) && reflect.DeepEqual(a.content, b.content)
}

// rewriterBatch is how many writes a rewriter holds before it applies them.
const rewriterBatch = 8192

// rewriter makes writes that no client has sent, in a log of their own.
type rewriter struct {
	nodes       Nodes
	state       State
	last        record.Dot
	now         time.Time
	longestLock time.Duration
	// waiting are decided on state, and each is about another key.
	waiting []Write
}

// eachDifference visits the current versions, or nil, of the keys in which the state differs from other. It then applies the writes that visit has made.
func (r *rewriter) eachDifference(ctx context.Context, other State, visit func(has, wanted *version) error) error {
	if err := r.nodes.Flush(ctx); err != nil {
		return err
	}
	var lists [2]manifest.Entry
	for side, s := range []State{r.state, other} {
		f, err := readFolders(ctx, r.nodes, s.Root)
		if err != nil {
			return err
		}
		lists[side] = f.versions
	}
	m, last := &merger{nodes: r.nodes}, ""
	sides := m.cursors(lists[0], lists[1])
	if err := m.compare(ctx, lists[0], lists[1], func(p pair) (err error) {
		if p.either().key == last {
			return nil
		}
		last = p.either().key
		for side, c := range sides {
			if p[side], err = currentOf(ctx, c, last); err != nil {
				return err
			}
		}
		return visit(p[0], p[1])
	}); err != nil {
		return err
	}
	return r.apply(ctx)
}

// currentOf returns the newest version of a key that clients see, or nil.
func currentOf(ctx context.Context, c *manifest.Cursor, key string) (*version, error) {
	for from := manifest.BeforeKey(key); ; {
		e, err := c.From(ctx, from)
		if err != nil || e == nil || e.Name >= manifest.AfterKey(key) {
			return nil, err
		}
		if v, err := decodeVersion(e); err != nil || shown(v) {
			return v, err
		}
		from = e.Name + "\x00"
	}
}

// write decides a change that concerns v.
func (r *rewriter) write(ctx context.Context, v *version, change bucket.Change) error {
	r.last.Seq++
	stamp := bucket.Stamp{Time: r.now, Write: fmt.Sprintf("%016x%x", uint64(r.last.Log), r.last.Seq)}
	info := r.state.Info()
	if info.LongestLock = r.longestLock; info.Versioning != "" {
		info.Versioning = bucket.Enabled // While it is suspended, a write would replace the null version.
	}
	w, err := r.state.decideAs(ctx, r.nodes, stamp, info, change)
	if err != nil {
		return fmt.Errorf("key %q: %w", v.key, err)
	}
	if w.Number = r.last; w.Add != nil && !w.Add.DeleteMarker {
		w.Content = v.content
	}
	if r.waiting = append(r.waiting, w); len(r.waiting) < rewriterBatch {
		return nil
	}
	return r.apply(ctx)
}

func (r *rewriter) apply(ctx context.Context) (err error) {
	if r.state, err = Apply(ctx, r.nodes, r.state, r.waiting, r.nodes.Emit); err != nil {
		return err
	}
	r.waiting = nil
	return r.nodes.Flush(ctx)
}
