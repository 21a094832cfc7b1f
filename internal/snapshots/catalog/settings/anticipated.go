package settings

import (
	"bytes"
	"iter"
	"strings"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/internal/table"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/ledger"
)

// RevocationTopics is the prefix of the topics whose settings a summary sends first.
const RevocationTopics = "access/1/revoked"

// Anticipate gives a setting its value ahead of its record, and sets aside what the records say.
func Anticipate(tx kv.Tx, topic string, s Stamped) {
	k := settingKey(topic, s.Key)
	old, _ := kv.Load[Stamped](tx, k)
	if ledger.CheckValue(topic, s.Key, s.Value) != nil || !s.Stamp.Beats(old.Stamp) {
		return
	}
	if _, aside := tx.Get(table.RecordedSettings.Rekey(k)); !aside {
		kv.Store(tx, table.RecordedSettings.Rekey(k), &old)
	}
	kv.Store(tx, k, &s)
}

// Recorded returns a reader whose settings are what the records say, without the values that came ahead of theirs.
func Recorded(r kv.Reader) kv.Reader { return recordedReader{r} }

type recordedReader struct{ all kv.Reader }

func (r recordedReader) Get(k []byte) ([]byte, bool) {
	v, exists := r.all.Get(k)
	return r.value(k, v), exists
}

func (r recordedReader) Scan(lo, hi []byte) iter.Seq2[[]byte, []byte] {
	return r.rows(r.all.Scan(lo, hi))
}

func (r recordedReader) ScanBack(lo, hi []byte) iter.Seq2[[]byte, []byte] {
	return r.rows(r.all.ScanBack(lo, hi))
}

func (r recordedReader) rows(all iter.Seq2[[]byte, []byte]) iter.Seq2[[]byte, []byte] {
	return func(yield func(k, v []byte) bool) {
		all(func(k, v []byte) bool { return yield(k, r.value(k, v)) })
	}
}

func (r recordedReader) value(k, v []byte) []byte {
	if bytes.HasPrefix(k, table.Settings.Key()) {
		if old, aside := r.all.Get(table.RecordedSettings.Rekey(k)); aside {
			return old
		}
	}
	return v
}

// Settle makes the settings follow the records again. It returns the revocations that only
// a summary has brought. The site must sign them anew, since their records may be lost.
func Settle(tx kv.Tx) (revocations []record.Setting) {
	for k, v := range table.RecordedSettings.Key().All(tx) {
		recorded, anticipated := kv.Decode[Stamped](v), table.Settings.Rekey(k)
		s, _ := kv.Load[Stamped](tx, anticipated)
		tx.Delete(k)
		if s.Stamp == recorded.Stamp {
			continue
		}
		tx.Delete(anticipated)
		if recorded.Stamp != (ledger.Stamp{}) {
			tx.Set(anticipated, v)
		}
		if topic := TopicOf(k); strings.HasPrefix(topic, RevocationTopics) {
			revocations = append(revocations, record.Setting{Topic: topic, Key: s.Key, Value: s.Value})
		}
	}
	return revocations
}

// TopicOf returns the topic in a key of table.Settings.
func TopicOf(settingKey []byte) string {
	topic, _, _ := bytes.Cut(settingKey[2:], []byte{0})
	return string(topic)
}
