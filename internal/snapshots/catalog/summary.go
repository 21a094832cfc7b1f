package catalog

import (
	"bytes"
	"slices"
	"strings"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
)

// Records come in the order of history, which may take hours, and until the end
// they tell of much that is no longer so. A summary goes ahead of them with the
// present: who is in the mesh, and the value of each setting. Older records
// cannot override those when they arrive, since their stamps are lower.

// RevocationTopics is the prefix of the topics whose settings a summary sends first.
const RevocationTopics = "access/1/revoked"

// maxSummaryBytes bounds the settings in a page, but for the last.
const maxSummaryBytes = 16 << 10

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
	Goal  *goal
}

// Summary is one page of the answer to an Inquiry.
type Summary struct {
	Site string
	// To is the log of the inquiry. Under another log the summary has no effect.
	To record.Log
	// Yours is how much the sender holds of the receiver's other logs, where that is more than it has.
	Yours   record.Vector
	Members []member
	// Goal describes the sender as of the first page. It is nil if the summary has only members.
	Goal     *goal
	Clock    uint64
	Settings []summarized
	// Next is empty on the last page.
	Next []byte
}

type summarized struct {
	_     struct{} `cbor:",toarray"`
	Topic string
	Value storedSetting
}

// Inquiry returns this site's inquiry.
func (c *Catalog) Inquiry(r kv.Reader) Inquiry {
	q := Inquiry{Site: c.Site, Log: loadState(r).Log, Have: c.Vector(r)}
	for _, m := range heardMembers(r) {
		q.Sites = append(q.Sites, m.Site.Name)
	}
	if b := loadRebuild(r); b != nil && b.Stage != Fetching {
		q.Rebuilding, q.Summarized = true, b.Summarized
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
func (c *Catalog) Summarize(r kv.Reader, q Inquiry) *Summary {
	s := &Summary{Site: c.Site, To: q.Log, Yours: record.Vector{}, Members: c.presentMembers(r)}
	for log, head := range loadHeads(r) {
		// Every Join of a site may have been lost. Its records are in the history all the same, and need its key.
		if !slices.ContainsFunc(s.Members, func(m member) bool { return m.Site.Name == head.Site }) {
			if author, known := loadAuthor(r, head.Site); known {
				s.Members = append(s.Members, author)
			}
		}
		if head.Site == q.Site && log != q.Log && head.Seq > q.Have[log] {
			s.Yours[log] = head.Seq
		}
	}
	if !q.Rebuilding && len(s.Yours) == 0 {
		if slices.ContainsFunc(s.Members, func(m member) bool { return !slices.Contains(q.Sites, m.Site.Name) }) {
			return s
		}
		return nil
	}
	now := loadState(r)
	s.Goal, s.Clock = q.Goal, now.Clock
	if s.Goal == nil {
		eventful := now.History.Lives+now.History.Gone > 0 || len(now.History.Pages) > 0
		s.Goal = &goal{Have: c.Vector(r), Whole: !c.Replaying(r), Eventful: eventful, Halfway: c.lacksHistory(r)}
	}
	s.addSettings(r, q)
	return s
}

// addSettings fills the page. Next is the number of the pass, and the last key read in it.
func (s *Summary) addSettings(r kv.Reader, q Inquiry) {
	revocations := append(settingTable.key(), RevocationTopics...)
	first, position := 0, []byte(nil)
	if len(q.After) > 0 {
		first, position = int(q.After[0]), q.After[1:]
	}
	passes, size := []key{revocations, settingTable.key()}, 0
	for pass := first; pass < len(passes); pass++ {
		for k, v := range passes[pass].allAfter(r, position) {
			setting := kv.Decode[storedSetting](v)
			if at := setting.Stamp.At; q.Have.Has(at) || q.Summarized.Has(at) || pass > 0 && bytes.HasPrefix(k, revocations) {
				continue
			}
			s.Settings = append(s.Settings, summarized{Topic: topicOf(k), Value: setting})
			size += len(k) + len(v)
			if size >= maxSummaryBytes {
				s.Next = append([]byte{byte(pass)}, k...)
				return
			}
		}
		position = nil
	}
}

// Learn takes in a summary. If it shows that this site has forgotten records of
// its own, a rebuild begins.
func (c *Catalog) Learn(tx kv.Tx, s *Summary) {
	u := c.begin(tx)
	if s.To != u.Log || !introduced(tx) {
		return
	}
	defer u.finish()
	defer u.reconsider()
	for _, m := range s.Members {
		old, known := loadAuthor(tx, m.Site.Name)
		if checkSite(m.Site) == nil && (!known || old.Site.Key.Equal(m.Site.Key) && m.Changed.beats(old.Changed)) {
			kv.Store(tx, heardSiteTable.key().name(m.Site.Name), &m)
		}
	}
	b := loadRebuild(tx)
	if c.Short(tx, s.Yours) > 0 {
		if b == nil || b.Stage == Fetching {
			b, u.Synced = &rebuild{Stage: Replaying, RolledBack: b == nil || b.RolledBack}, false
		}
		b.Returned = true
		if b.New {
			b.Stage, b.New = Replaying, false
		}
	}
	if b == nil {
		return
	}
	b.Lone = b.Lone && len(heardMembers(tx)) == 1
	// A site whose Join is lost has records that this one will refuse.
	if _, member := loadAuthor(tx, s.Site); member && s.Goal != nil && b.Stage != Fetching {
		u.learnPresent(b, s)
	}
	kv.Store(tx, rebuildRow.key(), b)
}

func (u *update) learnPresent(b *rebuild, s *Summary) {
	u.Clock = max(u.Clock, s.Clock)
	for _, setting := range s.Settings {
		u.anticipate(setting.Topic, setting.Value)
	}
	if len(s.Next) == 0 {
		if b.Summarized == nil {
			b.Summarized = record.Vector{}
		}
		b.Summarized.Merge(s.Goal.Have)
	}
	if s.Goal.Whole {
		b.LeastOrder = 0
	}
	// A goal stays where it was first set, unless its site no longer has that much.
	if old := b.Goals[s.Site]; b.replaying() && (!old.Whole || !s.Goal.Have.Covers(old.Have)) {
		if b.Goals == nil {
			b.Goals = map[string]goal{}
		}
		b.Goals[s.Site] = *s.Goal
	}
}

// Forgotten returns a summary that begins a rebuild if the batch holds records
// of this site that it lacks, and it does not know of that yet. Otherwise it returns nil.
func (c *Catalog) Forgotten(r kv.Reader, sifted Sifted) *Summary {
	if !sifted.Authors[c.Site] {
		return nil
	}
	if b := loadRebuild(r); b != nil && b.Stage != Fetching && !b.New {
		return nil
	}
	s := &Summary{To: loadState(r).Log, Yours: record.Vector{}}
	for _, step := range sifted.Ready[:sifted.Verified] {
		if rec, err := step.Record.Decode(); err == nil && rec.Site == c.Site && rec.At.Log != s.To {
			s.Yours[rec.At.Log] = rec.At.Seq
		}
	}
	return s
}

// anticipate gives a setting its value ahead of its record, and sets aside what the records say.
func (u *update) anticipate(topic string, s storedSetting) {
	k := settingKey(topic, s.Key)
	old, _ := kv.Load[storedSetting](u.tx, k)
	if checkValue(topic, s.Key, s.Value) != nil || !s.Stamp.beats(old.Stamp) {
		return
	}
	if _, aside := u.tx.Get(recordedTable.rekey(k)); !aside {
		kv.Store(u.tx, recordedTable.rekey(k), &old)
	}
	kv.Store(u.tx, k, &s)
}

// settleSettings makes the settings follow the records again. It signs anew any
// revocation that only a summary has brought, since the record may be lost.
func (u *update) settleSettings() {
	for k, v := range recordedTable.key().all(u.tx) {
		recorded, anticipated := kv.Decode[storedSetting](v), settingTable.rekey(k)
		s, _ := kv.Load[storedSetting](u.tx, anticipated)
		u.tx.Delete(k)
		if s.Stamp == recorded.Stamp {
			continue
		}
		u.tx.Delete(anticipated)
		if recorded.Stamp != (stamp{}) {
			u.tx.Set(anticipated, v)
		}
		if topic := topicOf(k); strings.HasPrefix(topic, RevocationTopics) {
			u.append(record.Body{Setting: &record.Setting{Topic: topic, Key: s.Key, Value: s.Value}})
		}
	}
}

func topicOf(settingKey []byte) string {
	topic, _, _ := bytes.Cut(settingKey[2:], []byte{0})
	return string(topic)
}

// loadAuthor returns the latest word on a site, from a record or a summary.
func loadAuthor(r kv.Reader, name string) (member, bool) {
	m, known := loadMember(r, name)
	if heard, ok := kv.Load[member](r, heardSiteTable.key().name(name)); ok && (!known || heard.Changed.beats(m.Changed)) {
		return heard, true
	}
	return m, known
}

// heardMembers returns the latest word on every site, by name.
func heardMembers(r kv.Reader) []member {
	var names []string
	for _, t := range []table{siteTable, heardSiteTable} {
		for k := range t.key().all(r) {
			names = append(names, string(k[2:len(k)-1]))
		}
	}
	slices.Sort(names)
	var all []member
	for _, name := range slices.Compact(names) {
		m, _ := loadAuthor(r, name)
		all = append(all, m)
	}
	return all
}

// presentMembers returns the sites as the records have them or, while those
// tell of the past, as the summaries do.
func (c *Catalog) presentMembers(r kv.Reader) []member {
	if loadRebuild(r).replaying() {
		return heardMembers(r)
	}
	return loadMembers(r)
}
