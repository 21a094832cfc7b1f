package settings

import (
	"bytes"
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
