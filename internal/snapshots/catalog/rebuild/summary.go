package rebuild

import (
	"bytes"
	"slices"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/internal/table"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/ledger"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/members"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/settings"
)

// Records come in the order of history, which may take hours, and until the end
// they tell of much that is no longer so. A summary goes ahead of them with the
// present: who is in the mesh, and the value of each setting. Older records
// cannot override those when they arrive, since their stamps are lower.

const (
	// pageBytes bounds the settings in a page, but for the last.
	pageBytes = 16 << 10
	// MaxDoublings is how often an Inquiry can have that doubled.
	MaxDoublings = 4
)

// Inquiry says what a site has, and so what another must tell it.
type Inquiry struct {
	Site string
	Log  record.Log
	Have record.Vector
	// Sites are those whose keys it has.
	Sites []string
	// Rebuilding asks for the settings that neither Have nor Summarized covers.
	Rebuilding bool
	Summarized record.Vector
	// After and Goal are the Next and the Goal of the page before, if any.
	After []byte
	Goal  *table.Goal
	// Doublings asks for a larger page.
	Doublings uint `cbor:",omitzero"`
}

// Summary is one page of the answer to an Inquiry.
type Summary struct {
	Site string
	// To is the log of the inquiry. Under another log the summary has no effect.
	To record.Log
	// Yours is how much the sender holds of the receiver's other logs, where that is more than it has.
	Yours   record.Vector
	Members []members.Standing
	// Goal describes the sender as of the first page. It is nil if the summary has only members.
	Goal     *table.Goal
	Clock    uint64
	Settings []summarized
	// Next is empty on the last page.
	Next []byte
}

type summarized struct {
	_     struct{} `cbor:",toarray"`
	Topic string
	Value settings.Stamped
}

// Inquire returns this site's inquiry.
func Inquire(mesh members.Mesh, r kv.Reader) Inquiry {
	q := Inquiry{Site: mesh.Site, Log: table.LoadState(r).Log, Have: ledger.Vector(r)}
	for _, m := range members.AllHeard(r) {
		q.Sites = append(q.Sites, m.Site.Name)
	}
	if b := table.LoadRebuild(r); b != nil && b.Stage != Fetching {
		q.Rebuilding, q.Summarized = true, b.AllSummarized()
	}
	return q
}

// Continue returns the inquiry for the page after s, or nil if there is none.
func (q Inquiry) Continue(s *Summary) *Inquiry {
	if s == nil || len(s.Next) == 0 {
		return nil
	}
	q.After, q.Goal = s.Next, s.Goal
	return &q
}

// Summarize answers an inquiry. It returns nil if the records can speak for themselves.
func Summarize(mesh members.Mesh, r kv.Reader, q Inquiry) *Summary {
	s := &Summary{Site: mesh.Site, To: q.Log, Yours: record.Vector{}, Members: members.Present(r)}
	for log, head := range ledger.Heads(r) {
		// Every Join of a site may have been lost. Its records are in the history all the same, and need its key.
		if !slices.ContainsFunc(s.Members, func(m members.Standing) bool { return m.Site.Name == head.Site }) {
			if author, known := members.Heard(r, head.Site); known {
				s.Members = append(s.Members, author)
			}
		}
		if head.Site == q.Site && log != q.Log && head.Seq > q.Have[log] {
			s.Yours[log] = head.Seq
		}
	}
	if !q.Rebuilding && len(s.Yours) == 0 {
		if slices.ContainsFunc(s.Members, func(m members.Standing) bool { return !slices.Contains(q.Sites, m.Site.Name) }) {
			return s
		}
		return nil
	}
	now := table.LoadState(r)
	s.Goal, s.Clock = q.Goal, now.Clock
	if s.Goal == nil {
		eventful := now.History.Lives+now.History.Gone > 0 || len(now.History.Pages) > 0
		s.Goal = &table.Goal{Have: ledger.Vector(r), Whole: !IsReplaying(r), Eventful: eventful, Halfway: LacksHistory(r)}
	}
	s.addSettings(r, q)
	return s
}

// addSettings fills the page. Next is the number of the pass, and the last key read in it.
func (s *Summary) addSettings(r kv.Reader, q Inquiry) {
	revocations := append(table.Settings.Key(), settings.RevocationTopics...)
	first, position := 0, []byte(nil)
	if len(q.After) > 0 {
		first, position = int(q.After[0]), q.After[1:]
	}
	passes, size := []table.Key{revocations, table.Settings.Key()}, 0
	for pass := first; pass < len(passes); pass++ {
		for k, v := range passes[pass].AllAfter(r, position) {
			setting := kv.Decode[settings.Stamped](v)
			if at := setting.Stamp.At; q.Have.Has(at) || q.Summarized.Has(at) || pass > 0 && bytes.HasPrefix(k, revocations) {
				continue
			}
			s.Settings = append(s.Settings, summarized{Topic: settings.TopicOf(k), Value: setting})
			size += len(k) + len(v)
			if size >= pageBytes<<min(q.Doublings, MaxDoublings) {
				s.Next = append([]byte{byte(pass)}, k...)
				return
			}
		}
		position = nil
	}
}

// Learn takes in a summary. If it shows that this site has forgotten records of
// its own, a rebuild begins.
func Learn(w members.Writer, tx kv.Tx, s *Summary) {
	state := table.LoadState(tx)
	if s.To != state.Log || !members.Introduced(tx) {
		return
	}
	defer w.Reconsider(tx)
	defer state.Store(tx)
	for _, m := range s.Members {
		members.Hear(tx, m)
	}
	b := table.LoadRebuild(tx)
	if ledger.Short(tx, s.Yours) > 0 {
		if b == nil || b.Stage == Fetching {
			b, state.Synced = &table.Rebuild{Stage: Replaying, RolledBack: b == nil || b.RolledBack}, false
		}
		b.Returned = true
		if b.New {
			b.Stage, b.New = Replaying, false
		}
	}
	if b == nil {
		return
	}
	b.Lone = b.Lone && len(members.AllHeard(tx)) == 1
	// A site whose Join is lost has records that this one will refuse.
	if _, member := members.Heard(tx, s.Site); member && s.Goal != nil && b.Stage != Fetching {
		state.Clock = max(state.Clock, s.Clock)
		learnPresent(tx, b, s)
	}
	kv.Store(tx, table.RebuildRow.Key(), b)
}

func learnPresent(tx kv.Tx, b *table.Rebuild, s *Summary) {
	for _, setting := range s.Settings {
		settings.Anticipate(tx, setting.Topic, setting.Value)
	}
	if len(s.Next) == 0 {
		b.Summarize(tx, s.Goal.Have)
	}
	if s.Goal.Whole {
		b.LeastOrder = 0
	}
	// A goal stays where it was first set, unless its site no longer has that much.
	if old := b.Goals[s.Site]; b.Replaying() && (!old.Whole || !s.Goal.Have.Covers(b.GoalOf(s.Site).Vector())) {
		b.SetGoal(tx, s.Site, *s.Goal)
	}
}

// Forgotten returns a summary that begins a rebuild if the batch holds records
// of this site that it lacks, and it does not know of that yet. Otherwise it returns nil.
func Forgotten(mesh members.Mesh, r kv.Reader, sifted ledger.Sifted) *Summary {
	if !sifted.Authors[mesh.Site] {
		return nil
	}
	if b := table.LoadRebuild(r); b != nil && b.Stage != Fetching && !b.New {
		return nil
	}
	s := &Summary{To: table.LoadState(r).Log, Yours: record.Vector{}}
	for _, step := range sifted.Ready[:sifted.Verified] {
		if rec, err := step.Record.Decode(); err == nil && rec.Site == mesh.Site && rec.At.Log != s.To {
			s.Yours[rec.At.Log] = rec.At.Seq
		}
	}
	return s
}
