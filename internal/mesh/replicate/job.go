package replicate

import (
	"time"

	"meshvault/internal/format/chunk"
	"meshvault/internal/format/segment"
	"meshvault/internal/mesh/schedule"
	"meshvault/internal/rpc"
	"meshvault/internal/site/consensus"
	"meshvault/internal/wait"
)

const (
	// attemptsPerNode bounds the segments between a link and the disks, which
	// is how slow disks hold back the links.
	attemptsPerNode = 96
	// maxFailures ends a job. If a snapshot still needs its chunks, the next check asks again.
	maxFailures = 5
	// restAfterFailure keeps a link that refuses at once from being asked in a tight loop.
	restAfterFailure = 50 * time.Millisecond
	// thoroughAfter is the queue, in time on the link, from which harder compression pays.
	thoroughAfter = 10 * time.Second
)

// job is a segment that the site wants. The director's mutex guards it.
type job struct {
	want
	id    segment.ID
	added time.Time
	// body came with the offer, and is tried before any link.
	body    []byte
	sources map[string]source
	// backups offered the segment. needed says that a snapshot's check asked for it.
	backups []*backup
	needed  bool
	moving  bool
	// plain is set once a body could not be unpacked, since its bases may be to blame.
	plain    bool
	failures int
	// stored says that an attempt brought chunks. It is final once done is closed.
	stored bool
	// done is closed when the job ends, whether or not its chunks arrived.
	done chan struct{}
}

// add returns the job for a segment, and queues it if it is new.
func (d *director) add(id segment.ID, w want, band schedule.Band, flow *schedule.Flow) *job {
	if j := d.jobs[id]; j != nil {
		d.queue.Promote(id, band)
		return j
	}
	j := &job{want: w, id: id, added: time.Now(), sources: map[string]source{}, done: make(chan struct{})}
	d.jobs[id] = j
	d.names += len(w.Segment.Names) + len(w.Segment.Bases)
	d.bytes += int64(w.Size)
	d.queue.Add(j.added, id, w.Size, band, flow)
	holders, _ := d.rumours.Get(id)
	for _, from := range holders {
		d.held(j, from)
	}
	return j
}

func (d *director) held(j *job, from source) {
	if !j.sources[from.Site].Ready {
		j.sources[from.Site] = from
	}
	d.queue.Held(j.id, from.Site)
}

func (d *director) finish(j *job) {
	if d.jobs[j.id] != j {
		return
	}
	d.queue.Remove(j.id)
	delete(d.jobs, j.id)
	d.names -= len(j.Segment.Names) + len(j.Segment.Bases) + len(j.body)/chunk.NameSize
	d.bytes -= int64(j.Size)
	for _, b := range j.backups {
		delete(b.jobs, j)
	}
	close(j.done)
}

// attempt is one try at a job.
type attempt struct {
	*job
	order  fetchOrder
	link   string
	worker consensus.Member
	// ended is closed when the attempt's claims are lifted, and others are the attempts that hold the rest of its names.
	ended  chan struct{}
	others map[chan struct{}]struct{}
}

// dispatch starts every job for which a link and the disks have room.
func (d *director) dispatch() {
	limit := attemptsPerNode * len(d.Group.Live())
	var coming []segment.ID
	d.mu.Lock()
	if d.full {
		limit = 1
	}
	for d.attempts < limit {
		id, link, ok := d.queue.Next(time.Now())
		if !ok {
			break
		}
		if a := d.begin(d.jobs[id], link); a != nil {
			if link != inline {
				coming = append(coming, id)
			}
			d.wg.Go(func() { d.carry(a) })
		}
	}
	d.mu.Unlock()
	if len(coming) > 0 {
		d.tell(news{Coming: coming})
	}
}

// begin claims the job's names that are not on their way already.
func (d *director) begin(j *job, link string) *attempt {
	from, worker := j.sources[link], d.anyNode(spreadOf(j.id)+j.failures)
	from.Turn = j.failures
	if d.peers.get(from.Site) == nil {
		d.finish(j)
		return nil
	}
	path := d.queue.Link(from.Site)
	a := &attempt{job: j, link: link, worker: worker, ended: make(chan struct{}), order: fetchOrder{
		want: j.want, From: from, Offered: !j.needed, Plain: j.plain, Old: d.queue.Old(j.id),
		After: d.Group.Applied(), Patience: path.Patience() << j.failures,
	}}
	if link == inline && j.failures == 0 {
		a.order.Body = j.body
	}
	if d.drainTime() > thoroughAfter {
		a.order.Effort = segment.Thorough
	}
	for i, name := range j.Segment.Names {
		other, claimed := d.claims[name]
		if !claimed {
			d.claims[name] = a.ended
		} else if other != a.ended {
			if a.others == nil {
				a.others, a.order.Claimed = map[chan struct{}]struct{}{}, make([]bool, len(j.Segment.Names))
			}
			a.others[other], a.order.Claimed[i] = struct{}{}, true
		}
	}
	j.moving = true
	d.attempts++
	return a
}

// carry has a node fetch and unpack the segment. The link is free, and other
// sites may ask for the segment, as soon as its bytes have arrived.
func (d *director) carry(a *attempt) {
	start := time.Now()
	result, err := consensus.CallMember(d.ctx, d.Group, d.Client, a.worker, doFetch, &a.order)
	fetchTime := time.Since(start)
	if err == nil && result.Failure != nil {
		err = result.Failure
	}
	fetched := err == nil
	if fetched {
		d.mu.Lock()
		if result.Idle {
			d.queue.Starved(a.id)
		}
		d.queue.Done(time.Now(), a.id, result.Moved)
		d.meter(a.order.From.Site).total += int64(result.Moved)
		d.mu.Unlock()
		wait.Wake(d.wake)
	}
	if fetched && result.Parcel != nil {
		if result.Parcel.ID == a.id && a.link != inline {
			d.tell(news{Held: []holding{{a.id, a.worker.Addr}}})
		}
		_, err = consensus.CallMember(d.ctx, d.Group, d.Client, a.worker, doUnpack, result.Parcel)
		d.mu.Lock()
		a.stored, d.full = err == nil, rpc.CodeOf(err) == rpc.Full
		d.mu.Unlock()
	}
	if err != nil {
		d.Log.Debug("a segment failed", "from", a.order.From.Site, "node", a.worker.Name, "error", err)
	} else {
		d.Log.Debug("carried a segment", "from", a.order.From.Site, "node", a.worker.Name, "offered", a.order.Offered, "old", a.order.Old,
			"expected", a.Size, "moved", result.Moved, "fetch", fetchTime, "unpack", time.Since(start)-fetchTime)
	}
	if rpc.CodeOf(err) == rpc.Full {
		wait.Sleep(d.ctx, fullPause)
	}
	if d.conclude(a, fetched, err) {
		return
	}
	for other := range a.others {
		<-other
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.finish(a.job)
}

// conclude lifts an attempt's claims, and reports whether the job went back into the queue.
func (d *director) conclude(a *attempt, fetched bool, err error) (again bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	defer wait.Wake(d.wake)
	for _, name := range a.Segment.Names {
		if d.claims[name] == a.ended {
			delete(d.claims, name)
		}
	}
	close(a.ended)
	d.attempts--
	for _, b := range a.backups {
		b.unpacker = a.worker.ID
	}
	if a.failures++; err == nil || a.failures >= maxFailures || rpc.CodeOf(err) == rpc.Full {
		return false
	}
	a.moving, a.plain = false, a.plain || fetched
	if !fetched {
		d.queue.Link(a.link).Rest(time.Now().Add(restAfterFailure))
		d.queue.Retry(a.id)
		return true
	}
	d.queue.Add(time.Now(), a.id, a.Size, schedule.Fresh, new(schedule.Flow))
	for link := range a.sources {
		d.queue.Held(a.id, link)
	}
	return true
}
