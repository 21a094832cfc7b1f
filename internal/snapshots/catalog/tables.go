package catalog

import (
	"bytes"
	"encoding/binary"
	"iter"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
)

// table is the second byte of a key. The first is 'c'. Numbers are big-endian,
// names end in a zero byte, and a dot is its log and then its position.
type table byte

const (
	stateRow      table = '0' //                           -> state
	rebuildRow    table = '1' //                         -> rebuild, while there is one
	assumedRow    table = '2' //  -> nothing, if only the mark of a first start has ended a rebuild
	intentRow     table = '3' //  -> intent, while this site is about to retire running ones
	rebuiltRow    table = '7' // -> the number of the latest rebuild that these machines were part of
	supersededRow table = '8' // -> Former, while a rebuild has superseded these machines

	logTable       table = 'v' // log                    -> logHead
	recordTable    table = 'j' // dot                    -> arrival count, signed record
	ackTable       table = 'a' // log                    -> ack, for logs that are not closed
	siteTable      table = 'm' // site                   -> member
	heardSiteTable table = 'x' // site                -> member, from a summary or the configuration

	snapshotTable table = 's' // ID                   -> stored
	datasetIndex  table = 'd' // host dataset order ID -> 1 if visible, else 0
	headIndex     table = 'h' // host dataset order ID
	keyIndex      table = 'k' // commit key, ID
	pendingIndex  table = 'p' // sequence number      -> ID
	lifeIndex     table = 'l' // dot                  -> ID
	trashIndex    table = 'w' // time of expiry, dot  -> ID, until this site releases the life
	releasedIndex table = 'r' // dot                  -> ID, from then until it is gone
	displaceIndex table = 'u' // successor, ID
	costTable     table = 'b' // host date ID           -> Cost
	damageTable   table = 'g' // ID site, while that site's claim is that it is damaged there
	goneTable     table = 't' // dot, from then until a checkpoint says so

	verdictTable  table = 'V' // ID -> record.Verdict, merged from all sites
	unjudgedIndex table = 'U' // host dataset order ID, while it is visible and its verdict is pending

	policyExpiryTable table = 'y' // ID dot -> the position of a policy's expiry of that life
	doubtTable        table = 'z' // ID dot -> state.Arrived, from when that expiry was put in doubt until it is judged again
	forgetTable       table = 'f' // ID dot -> the position of this site's forget of that life
	changeTable       table = 'i' // log    -> the position of its last change of the policies
	exposedTable      table = 'E' // ID dot -> nothing, if the members may have freed that life unjudged; no parts for all lives

	settingTable  table = 'o' // topic key             -> Setting
	recordedTable table = 'q' // topic key             -> Setting, by the records, where a summary has overridden it
	eventTable    table = 'e' // topic clock log       -> Event
	topicTable    table = 'n' // topic                 -> topic
)

// key builds a key of the table, part by part.
type key []byte

func (t table) key() key { return append(make(key, 0, 96), 'c', byte(t)) }

// rekey returns the key of this table that has the same parts as another table's.
func (t table) rekey(k []byte) key { return append(t.key(), k[2:]...) }

func (k key) number(n uint64) key    { return binary.BigEndian.AppendUint64(k, n) }
func (k key) log(log record.Log) key { return k.number(uint64(log)) }
func (k key) dot(d record.Dot) key   { return k.log(d.Log).number(d.Seq) }
func (k key) id(id record.ID) key    { return append(k, id[:]...) }
func (k key) name(s string) key      { return append(append(k, s...), 0) }

// after returns the first key that sorts after k.
func after(k []byte) key { return append(bytes.Clone(k), 0) }

// all yields the rows whose keys start with k.
func (k key) all(r kv.Reader) iter.Seq2[[]byte, []byte] { return kv.Prefix(r, k) }

// allAfter yields those of the rows that sort after position.
func (k key) allAfter(r kv.Reader, position []byte) iter.Seq2[[]byte, []byte] {
	start, end := []byte(k), kv.PrefixEnd(k)
	if resume := after(position); bytes.Compare(resume, end) > 0 {
		start = end
	} else if bytes.Compare(resume, start) > 0 {
		start = resume
	}
	return r.Scan(start, end)
}

// row is a key and its value.
type row struct{ key, value []byte }

// take returns the first n rows, or all if n is negative.
func take(rows iter.Seq2[[]byte, []byte], n int) []row {
	var taken []row
	for k, v := range rows {
		taken = append(taken, row{k, v})
		if len(taken) == n {
			break
		}
	}
	return taken
}

func lastNumber(k []byte) uint64 { return binary.BigEndian.Uint64(k[len(k)-8:]) }
func lastID(k []byte) record.ID  { return record.ID(k[len(k)-len(record.ID{}):]) }

func lastDot(k []byte) record.Dot {
	return record.Dot{Log: record.Log(lastNumber(k[:len(k)-8])), Seq: lastNumber(k)}
}

// stamp orders statements that contradict each other: the highest wins.
type stamp struct {
	_     struct{} `cbor:",toarray"`
	Clock uint64
	At    record.Dot
}

func stampOf(r *record.Record) stamp { return stamp{Clock: r.Clock, At: r.At} }

func (s stamp) beats(other stamp) bool {
	return s.Clock > other.Clock || s.Clock == other.Clock && s.At.Log > other.At.Log
}
