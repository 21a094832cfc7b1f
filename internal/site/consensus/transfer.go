package consensus

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
)

// A member that is behind the log is sent the state, in pages. It writes them to
// one sorted table that also deletes its old state and log, and Pebble takes that
// table in atomically. Neither end holds more than a page in memory.
const (
	pageBytes    = 1 << 20
	pageTimeout  = time.Minute // the last page waits for the table's sync
	maxTransfers = 4
	incomingDir  = "incoming"
)

type page struct {
	To       address
	Transfer uint64
	Number   int
	Applied  entryID
	Pairs    [][2][]byte
	// Message is Raft's snapshot message. It comes with the last page.
	Message []byte
}

var pageMethod = rpc.Method[page, rpc.Empty]{Path: "/consensus/page", Allow: rpc.SiteNodes, MaxBytes: 4 * MaxCommandBytes}

type transfers struct {
	sending atomic.Int32 // the log is not truncated meanwhile, since the receivers need it next

	receiving sync.Mutex
	incoming  *incoming
}

type incoming struct {
	transfer uint64
	pages    int
	path     string
	table    *sstable.Writer
}

func (r *replica) sendState(addr string, m *pb.Message) {
	status := raft.SnapshotFailure
	if r.sending.Add(1) <= maxTransfers {
		var err error
		r.g.disk.view(func(state reader) { err = r.sendPages(addr, m, state) })
		if err == nil {
			status = raft.SnapshotFinish
		} else if r.ctx.Err() == nil {
			r.g.cfg.Log.Warn("could not send the site's state", "to", addr, "error", err)
		}
	}
	r.sending.Add(-1)
	r.do(func() { r.raft.ReportSnapshot(m.GetTo(), status) })
}

func (r *replica) sendPages(addr string, m *pb.Message, state reader) error {
	head := headOf(state)
	m.Snapshot = head.snapshot() // It may be later than the one that Raft asked for.
	p := &page{To: address{r.epoch, m.GetTo()}, Transfer: randomID(), Applied: head.applied}
	send := func() error {
		ctx, cancel := context.WithTimeout(r.ctx, pageTimeout)
		defer cancel()
		_, err := pageMethod.Call(ctx, r.g.cfg.Client, addr, p)
		p.Number, p.Pairs = p.Number+1, p.Pairs[:0]
		return err
	}
	size, sent := 0, digest{At: head.applied.Index}
	for key, value := range state.Scan(nil, nil) {
		sent.Sum += hashRow(key, value)
		p.Pairs = append(p.Pairs, [2][]byte{key, value})
		size += len(key) + len(value)
		if size >= pageBytes {
			if err := send(); err != nil {
				return err
			}
			size = 0
		}
	}
	if err := sent.matchStored(state); err != nil { // The receiver takes nothing in without the last page.
		r.g.stop(asDamage(err))
		return err
	}
	p.Message = marshal(m)
	return send()
}

func (g *Group) servePage(_ context.Context, p *page) (*rpc.Empty, error) {
	r, err := g.replicaAt(p.To)
	if err != nil {
		return nil, err
	}
	r.receiving.Lock()
	defer r.receiving.Unlock()
	if r.ctx.Err() != nil {
		return nil, gaveUp(errStopped)
	}
	if p.Number > 0 && (r.incoming == nil || r.incoming.transfer != p.Transfer || r.incoming.pages != p.Number) {
		return nil, rpc.Errorf(rpc.Conflict, "page %d of the state is out of turn", p.Number)
	}
	if err := r.receive(p); err != nil {
		r.dropIncoming()
		return nil, fmt.Errorf("receive the site's state: %w", err)
	}
	return &rpc.Empty{}, nil
}

func (r *replica) receive(p *page) error {
	if p.Number == 0 {
		r.dropIncoming()
		if err := r.startIncoming(p); err != nil {
			return err
		}
	}
	in := r.incoming
	in.pages++
	for _, pair := range p.Pairs {
		if err := in.table.Set(pair[0], pair[1]); err != nil {
			return err
		}
	}
	if p.Message == nil {
		return nil
	}
	table, m := in.table, new(pb.Message)
	in.table = nil
	if err := errors.Join(table.Close(), proto.Unmarshal(p.Message, m)); err != nil {
		return err
	}
	m.Snapshot.Data = []byte(in.path)
	var before, after Position
	r.do(func() {
		before = r.restored
		_ = r.raft.Step(m) // Raft ignores a state that it no longer needs.
	})
	r.do(func() { after = r.restored })
	if after != before {
		r.incoming = nil // The file is now install's.
	}
	r.dropIncoming()
	return nil
}

func (r *replica) startIncoming(p *page) error {
	path, table, err := r.g.disk.createTable(fmt.Sprintf("%x", p.Transfer))
	if err != nil {
		return err
	}
	r.incoming = &incoming{transfer: p.Transfer, path: path, table: table}
	// A deletion doesn't cover the keys of its own table.
	return errors.Join(table.DeleteRange([]byte(entryPrefix), []byte(stateEnd)), table.Set([]byte(truncatedKey), kv.Encode(p.Applied)))
}

func (d *disk) createTable(name string) (path string, table *sstable.Writer, err error) {
	if err := d.fs.MkdirAll(d.incomingDir(), 0o700); err != nil {
		return "", nil, err
	}
	path = d.fs.PathJoin(d.incomingDir(), name+".sst")
	file, err := d.fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return "", nil, err
	}
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: 4 * pageBytes})
	return path, sstable.NewWriter(objstorageprovider.NewFileWritable(file), d.options.MakeWriterOptions(0, d.db.TableFormat())), nil
}

func (d *disk) incomingDir() string { return d.fs.PathJoin(d.dir, incomingDir) }

// dropIncoming ignores errors: what it leaves behind goes when the next run starts.
func (r *replica) dropIncoming() {
	if in := r.incoming; in != nil {
		if in.table != nil {
			_ = in.table.Close()
		}
		_ = r.g.disk.fs.Remove(in.path)
		r.incoming = nil
	}
}

func (r *replica) stopReceiving() {
	r.receiving.Lock()
	defer r.receiving.Unlock()
	r.dropIncoming()
}

// install replaces the state and the log with a table that has been received.
func (r *replica) install(snapshot *pb.Snapshot) {
	g := r.g
	g.replaceState(string(snapshot.GetData()))
	g.cfg.Log.Info("received the site's state", "position", snapshot.GetMetadata().GetIndex())

	seq := seqOf(reader{g.disk.db}, r.id)
	r.do(func() {
		r.updateRole()
		r.finishUpTo(outcome{seq: seq, err: errAgain}) // Their results were skipped over.
	})
}
