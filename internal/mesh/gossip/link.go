package gossip

import (
	"cmp"
	"maps"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/ledger"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/rebuild"
)

// Request is what a site's leader sends to any node of another site.
type Request struct {
	// Since is the receiver's cursor in its last reply.
	Since ledger.Cursor `cbor:"1,keyasint,omitzero"`
	Batch ledger.Batch  `cbor:"2,keyasint,omitzero"`
	// Pull, if set, is all that the sender holds, and asks for what it lacks.
	Pull *ledger.Progress `cbor:"3,keyasint,omitzero"`
	// BytesAhead counts the records of earlier requests that await their replies. The sender allows time for those too.
	BytesAhead int `cbor:"4,keyasint,omitzero"`
	// FarBehind means that the batch is part of a backlog of over FarBehind records.
	FarBehind bool `cbor:"5,keyasint,omitzero"`
	// Abreast means that other sites are sent that backlog too, so it is the sender that was away.
	Abreast bool `cbor:"6,keyasint,omitzero"`
}

// Reply tells the sender what the receiver now holds.
type Reply struct {
	Progress ledger.Progress `cbor:"1,keyasint,omitzero"`
	// Taken means that the receiver holds everything that the batch held or assumed.
	Taken bool `cbor:"2,keyasint,omitzero"`
	// Known are the sites whose records in the batch were all duplicates.
	Known []string `cbor:"3,keyasint,omitzero"`
	// Redundant means that most of the batch had come from another site already. After a pull, the sender sets it for Pulled.
	Redundant bool `cbor:"4,keyasint,omitzero"`
	// Problem is why a record was refused.
	Problem string        `cbor:"5,keyasint,omitzero"`
	Pulled  *ledger.Batch `cbor:"6,keyasint,omitzero"`
	// Replaying means that the receiver needs a summary.
	Replaying bool `cbor:"7,keyasint,omitzero"`
	// Now is the receiver's wall clock, in Unix seconds.
	Now int64 `cbor:"8,keyasint,omitzero"`
	// NoLeader means that the receiver has no leader, so it may be all that is left of its site.
	NoLeader bool `cbor:"9,keyasint,omitzero"`
	// Unreadable means that the receiver's site can't read all that it lists.
	Unreadable bool `cbor:"10,keyasint,omitzero"`
	// Unsealed is Gossip.Unsealed at the receiver, in the same state as Progress.
	Unsealed int `cbor:"11,keyasint,omitzero"`
	// Ran is the running time of the receiver's site, in seconds.
	Ran uint32 `cbor:"12,keyasint,omitzero"`
	// Uncatalogued is Config.Uncatalogued at the receiver.
	Uncatalogued bool `cbor:"20,keyasint,omitzero"`
}

const (
	// heartbeat is the longest that a link stays silent.
	heartbeat = 3 * time.Second
	// spacing is the pause between requests, for each that awaits its reply. A
	// lone record does not wait, and a burst is gathered into few requests.
	spacing = 8 * time.Millisecond
	// probeDelay is how long the peer has to get a third site's records by
	// itself, before the link asks whether it did.
	probeDelay = 500 * time.Millisecond
	// pullDelay is how long the peer has to push its records before the link fetches them.
	pullDelay = time.Second

	// FarBehind is how many records a peer must lack to be sent those of every site.
	FarBehind = 4096
	// yieldFor is how long a link leaves such a peer to another site that is quicker, before it tries one batch again.
	yieldFor = time.Second

	// A link may have so many requests and bytes under way. It widens that up to maxWidth times, by about a batch for each
	// one of a backlog that is taken within briskReply, since a long round trip would otherwise hold a quick peer back.
	maxInFlight      = 32
	maxBytesInFlight = 512 << 10
	maxWidth         = 4
	briskReply       = 750 * time.Millisecond
	// Its batches grow with that, so that leastBatches fill it.
	leastBatches = 16
)

// Link decides what one site sends to another. It does no I/O, and is not safe
// for concurrent use.
//
// In a healthy mesh each record crosses each path once: a link pushes its own
// site's records, and only names the third sites' records that they depend on.
// If the peer turns out to lack those, the link relays that site's records
// until the peer reports them as duplicates.
//
// A peer that is far behind is sent every site's records. Their histories
// interleave, so from one link for each site it could take only a few at a time.
// The links of all sites begin with that, and each yields while another is ahead.
type Link struct {
	site string
	// at is the peer's cursor, and confirmed what it held then. Zero until it answers.
	at        ledger.Cursor
	confirmed record.Vector
	// expected covers confirmed, and adds what this link has sent or passed over.
	expected record.Vector
	// have is what this site held at ownAt.
	have  record.Vector
	ownAt ledger.Cursor
	// folded has the logs in which have, confirmed and expected agree, and which those therefore leave out.
	// They are nearly all, since every election leaves a log.
	folded   record.Vector
	upcoming map[record.Log]ledger.Upcoming
	// examined is a catalog version at which expected covered all of it, or zero.
	examined uint64
	// backlog means that the last batch was full, so there is nothing to gather.
	backlog bool
	// relay has the sites whose records are relayed. relayAll is set from when the
	// peer is far behind until the backlog ends.
	relay    map[string]bool
	relayAll bool
	// moved is as in place. The link need not wait for others after heldUntil.
	moved, heldUntil time.Time
	// accompanied means that it keeps abreast of other links. It then stays narrow, since what waits at one peer has been applied at another.
	accompanied bool
	// lastReply is how long the last batch took to be taken, and quickestReply the least that any exchange has.
	lastReply, quickestReply time.Duration
	// redundant means that the peer gets the same backlog sooner from another site.
	redundant bool
	// attempt counts the times that expected was taken back. A refusal of an
	// earlier attempt's request has been dealt with already.
	attempt int

	inFlight, bytesInFlight int
	lastSent, quietUntil    time.Time
	// widened is the bytes that may be under way beyond maxBytesInFlight.
	widened int

	// lagging holds this site's position in the logs where the peer is ahead,
	// and has not changed since laggingSince.
	lagging      record.Vector
	laggingSince time.Time
	pulling      bool
}

// Exchange is a request that awaits Done or Failed.
type Exchange struct {
	Request Request
	// Bytes counts this request's records and those of the requests ahead of it.
	Bytes int

	attempt, size int
	sent          time.Time
}

// NewLink returns the link from a site to a peer of which nothing is known.
func NewLink(site string) *Link {
	return &Link{
		site: site, confirmed: record.Vector{}, expected: record.Vector{}, have: record.Vector{}, folded: record.Vector{},
		upcoming: map[record.Log]ledger.Upcoming{}, relay: map[string]bool{},
	}
}

// follow brings have up to date, and returns it.
func (l *Link) follow(r kv.Reader) record.Vector {
	grown := ledger.ProgressSince(r, l.ownAt)
	if grown.At.Log != l.ownAt.Log { // Under another log the site may hold less.
		l.unfold(l.folded)
		clear(l.have)
		clear(l.upcoming)
	}
	l.unfold(grown.Have)
	l.have.Merge(grown.Have)
	l.ownAt = grown.At
	return l.have
}

// lacked returns the entries of a vector that this site does not hold, or nil.
func (l *Link) lacked(r kv.Reader, of record.Vector) record.Vector {
	l.unfold(of)
	return of.Beyond(l.follow(r))
}

// fold sets aside the logs in which there is nothing to send or await. The site's present log stays, for Contact.Has.
func (l *Link) fold() {
	before := len(l.have)
	for log, seq := range l.have {
		if l.confirmed[log] == seq && l.expected[log] == seq && log != l.ownAt.Log {
			l.folded[log] = seq
			delete(l.have, log)
			delete(l.confirmed, log)
			delete(l.expected, log)
			delete(l.upcoming, log)
		}
	}
	if before > 2*len(l.have)+manyLogs { // A map that was large stays slow to go through.
		l.have, l.confirmed, l.expected = maps.Collect(maps.All(l.have)), maps.Collect(maps.All(l.confirmed)), maps.Collect(maps.All(l.expected))
	}
}

const manyLogs = 16

// unfold takes back the logs that a vector names.
func (l *Link) unfold(logs record.Vector) {
	for log := range logs {
		if seq, folded := l.folded[log]; folded {
			l.have[log], l.confirmed[log], l.expected[log] = seq, seq, seq
			delete(l.folded, log)
		}
	}
}

// Next returns the request to send now, or else nil and how long to wait before
// asking again if neither the catalog changes nor an exchange ends.
func (l *Link) Next(r kv.Reader, now time.Time) (*Exchange, time.Duration) {
	silence, pause := now.Sub(l.lastSent), time.Duration(l.inFlight)*spacing
	switch {
	case l.inFlight >= maxInFlight, l.bytesInFlight >= maxBytesInFlight+l.widened,
		(l.at.Log == 0 || l.redundant) && l.inFlight > 0:
		return nil, heartbeat
	case silence < pause && !l.backlog:
		return nil, pause - silence
	case now.Before(l.quietUntil):
		return nil, l.quietUntil.Sub(now)
	case l.at.Log == 0:
		return l.send(now, Request{}), 0
	}

	wasFarBehind := l.relayAll
	if steps := l.unsent(r); steps != nil {
		if !wasFarBehind {
			l.moved = now
		}
		l.heldUntil = now.Add(time.Duration(len(steps)) * holdPerRecord)
		return l.send(now, Request{Batch: ledger.Batch{Steps: steps}}), 0
	}
	wait := heartbeat - silence
	if l.lagging != nil && !l.pulling {
		if wait = min(wait, pullDelay-now.Sub(l.laggingSince)); wait <= 0 && l.stillLagging(r, now) {
			have := ledger.ProgressSince(r, ledger.Cursor{})
			l.pulling = true
			return l.send(now, Request{Pull: &have}), 0
		}
		wait = max(min(heartbeat-silence, spacing), wait)
	}
	if l.inFlight == 0 && !l.confirmed.Covers(l.expected) {
		wait = min(wait, probeDelay-silence)
	}
	if wait > 0 {
		return nil, wait
	}
	return l.send(now, Request{Batch: ledger.Batch{Steps: l.probe()}}), 0
}

// unsent returns the next records to push, if there are any.
func (l *Link) unsent(r kv.Reader) []ledger.Step {
	version := ledger.Version(r)
	if version == l.examined {
		return nil
	}
	have := l.follow(r)
	l.relayAll = l.relayAll && l.backlog || lead(have, l.expected) > FarBehind
	batch, expected := ledger.Missing(r, ledger.Peer{
		Confirmed: l.confirmed, Expected: l.expected, Among: have, Upcoming: l.upcoming, ExtraBytes: l.widened / leastBatches,
		Hears: func(site string) bool { return site != l.site && !l.relay[site] && !l.relayAll },
	})
	l.expected, l.backlog = expected, !expected.Covers(have)
	if !l.backlog {
		l.examined = version
	} else if batch.Steps == nil {
		return l.probe() // A long run was passed over. Ask before passing over more.
	}
	return batch.Steps
}

// place returns where the link has got to in a long backlog.
func (l *Link) place(now time.Time) place {
	if !l.relayAll || !l.backlog {
		return place{}
	}
	// What is under way is on the link or waits at the peer, in proportion to the time that it spends there.
	took := max(l.lastReply, now.Sub(l.moved), l.quickestReply, 1)
	waiting := float64(lead(l.expected, l.confirmed)) * float64(took-l.quickestReply) / float64(took)
	return place{left: lead(l.have, l.expected) + uint64(waiting), moved: l.moved}
}

// lead returns how many records one vector has that another lacks.
func lead(of, over record.Vector) (records uint64) {
	for log, seq := range of {
		records += seq - min(seq, over[log])
	}
	return records
}

// probe returns a step that the peer takes only if it holds all that is expected of it.
func (l *Link) probe() []ledger.Step {
	if assumed := l.expected.Beyond(l.confirmed); assumed != nil {
		return []ledger.Step{{After: assumed}}
	}
	return nil
}

func (l *Link) send(now time.Time, request Request) *Exchange {
	request.Since, request.Batch.To = l.at, l.at.Log
	request.BytesAhead, request.FarBehind, request.Abreast = l.bytesInFlight, l.relayAll, l.accompanied
	x := &Exchange{Request: request, attempt: l.attempt, size: sizeOf(request.Batch.Steps), sent: now}
	l.inFlight, l.bytesInFlight, l.lastSent = l.inFlight+1, l.bytesInFlight+x.size, now
	x.Bytes = l.bytesInFlight
	return x
}

// stillLagging notes where the peer is ahead of this site, and reports whether
// that is as it was: nothing has come in those logs, from anyone.
func (l *Link) stillLagging(r kv.Reader, now time.Time) bool {
	have := l.follow(r)
	lagging := l.confirmed.Beyond(have)
	for log := range lagging {
		lagging[log] = have[log]
		if before, ok := l.lagging[log]; ok && before == have[log] {
			return true
		}
	}
	l.lagging, l.laggingSince = lagging, now
	return false
}

// Done takes the reply to an exchange, after any records in it have been received.
func (l *Link) Done(r kv.Reader, now time.Time, x *Exchange, reply *Reply) {
	l.end(x)
	if x.Request.Since.Log != l.at.Log {
		return // The reply is relative to a log that the peer has left.
	}
	restarted := reply.Progress.At.Log != l.at.Log
	if restarted {
		l.unfold(l.folded)
		l.at, l.confirmed, l.expected = reply.Progress.At, record.Vector{}, maps.Clone(l.follow(r))
	}
	l.unfold(reply.Progress.Have)
	l.at.Version = max(l.at.Version, reply.Progress.At.Version)
	l.confirmed.Merge(reply.Progress.Have)
	l.expected.Merge(l.confirmed)
	for _, site := range reply.Known {
		delete(l.relay, site)
	}

	if restarted || !reply.Taken && x.attempt == l.attempt {
		for log := range l.expected.Beyond(l.confirmed) {
			l.relay[ledger.HeadOf(r, log).Site] = true
		}
		l.takeBack()
	}
	took := now.Sub(x.sent)
	l.quickestReply = min(cmp.Or(l.quickestReply, took), took)
	if reply.Taken && x.size > 0 {
		l.moved, l.lastReply = now, took
	}
	l.redundant = reply.Redundant && x.size > 0 && l.relayAll && l.backlog
	switch {
	case !l.backlog || l.redundant || l.accompanied:
		l.widened = 0
	case reply.Taken && took < briskReply:
		l.widened = min(l.widened+x.size, (maxWidth-1)*maxBytesInFlight)
	default:
		l.widened = max(l.widened-x.size, 0)
	}
	if l.redundant {
		l.quietUntil = now.Add(yieldFor)
	} else if x.size > 0 {
		l.quietUntil = time.Time{}
	}
	if reply.Problem != "" {
		l.quietUntil = now.Add(time.Second)
	}
	if x.Request.Pull != nil {
		l.lagging = nil
	}
	l.stillLagging(r, now)
	l.fold()
	switch {
	case x.Request.Pull != nil && reply.Redundant:
		l.laggingSince = now.Add(heartbeat) // A backlog is coming, and has yet to reach some log.
	case x.Request.Pull != nil && reply.Pulled != nil && reply.Problem == "":
		l.laggingSince = time.Time{} // There may be more, and no one else is sending it.
	case restarted && ledger.Short(r, record.Vector{l.at.Log: 1}) > 0:
		l.laggingSince = time.Time{} // Its first record says what it has lost, and it may not know of this site.
	}
}

// Idle reports whether, as of the last reply, neither site lacks records of the other.
func (l *Link) Idle() bool {
	return l.at.Log != 0 && l.examined != 0 && l.lagging == nil && l.confirmed.Covers(l.expected)
}

// Failed notes that an exchange got no reply. Its records may or may not have arrived.
func (l *Link) Failed(x *Exchange) {
	l.end(x)
	if x.attempt == l.attempt {
		l.takeBack()
	}
}

func (l *Link) end(x *Exchange) {
	l.inFlight, l.bytesInFlight = l.inFlight-1, l.bytesInFlight-x.size
	l.pulling = l.pulling && x.Request.Pull == nil
}

func (l *Link) takeBack() {
	l.expected, l.examined, l.widened = maps.Clone(l.confirmed), 0, 0
	l.attempt++
}

// Answer fills in the parts of a reply that say what the receiver holds, once
// it has taken what it can of the request.
func Answer(r kv.Reader, request *Request, reply *Reply) {
	reply.Progress, reply.Replaying = ledger.ProgressSince(r, request.Since), rebuild.IsReplaying(r)
	if pull := request.Pull; pull != nil {
		if batch, _ := ledger.Missing(r, ledger.Peer{Log: pull.At.Log, Confirmed: pull.Have, Expected: pull.Have}); batch.Steps != nil {
			reply.Pulled = &batch
		}
	}
}
