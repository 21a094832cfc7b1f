// Package usage counts what each host adds, and keeps one host from taking the
// room of all: by quotas, and by refusing those far beyond their share at a site
// that is running out.
//
// What a saved backup added is in the catalog, so every site has it. What running
// and abandoned backups have added is in their site's Raft log, and for
// a host with a quota in the catalog too.
package usage

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/mesh/gossip"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/store"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
)

// withdrawWithin bounds how long a commit that has failed waits to tell the book.
const withdrawWithin = 20 * time.Second

// Config is what a node's part is built from.
type Config struct {
	Catalog *catalog.Catalog
	// Group must know Commands.
	Group  *consensus.Group
	Gossip *gossip.Gossip
	Space  func(context.Context) store.Space
	// Have is store.Locator.Have.
	Have func(context.Context, []chunk.Name, consensus.Position) ([]store.Presence, error)
	Mux  *rpc.Mux
	// Client reaches the nodes of this site.
	Client *rpc.Client
}

// Service is one node's part.
type Service struct {
	Config
	Fleet Fleet
	panel *gossip.Panel
	// book is nil unless this node leads.
	book atomic.Pointer[book]

	mu      sync.Mutex
	offered map[record.Key]uint64
}

// Backup names a running backup.
type Backup struct {
	Host string
	Key  record.Key
}

// Upload is the size of one upload of a backup.
type Upload struct {
	Backup
	// Sent is its size as it came, Plain its size expanded, and Added the part of Sent that the site lacked.
	Sent, Plain, Added uint64
	// Chunks counts its chunks, and NewChunks those that the site lacked.
	Chunks, NewChunks uint64
	// Names is the hash of the names of its chunks.
	Names chunk.Name
	// Lacking is what Added measures. It stays at the node that took the upload.
	Lacking []block.Block `cbor:"-"`
	// Asked stays there too. If it is nil, Charge asks.
	Asked *Answers `cbor:"-"`
	// Charge sets these. Elsewhere is the part of Added that other sites have, and Presume
	// how much of a night's backups they are taken to have if they can't be asked.
	Elsewhere, Presume uint64
	// Behind means that the site has yet to fetch some of the host's snapshots.
	Behind bool
}

// offer is the size of uploads on their way to another site.
type offer struct {
	Backup
	Bytes uint64
}

// Ending is a backup that is about to be committed.
type Ending struct {
	Backup
	// Changed is the plain size of the chunks in which it differs from its base.
	Changed uint64
	// Receipted counts the different chunks for which it has receipts.
	Receipted uint64
	// Try tells this try of the commit from others.
	Try record.Key
}

var (
	chargeMethod      = rpc.Method[Upload, rpc.Empty]{Path: "/usage/charge", Allow: rpc.SiteNodes}
	offerMethod       = rpc.Method[offer, rpc.Empty]{Path: "/usage/offer", Allow: rpc.SiteNodes}
	settleMethod      = rpc.Method[Ending, record.Added]{Path: "/usage/settle", Allow: rpc.SiteNodes}
	allowResendMethod = rpc.Method[Backup, rpc.Empty]{Path: "/usage/doubt", Allow: rpc.SiteNodes}
	withdrawMethod    = rpc.Method[Ending, rpc.Empty]{Path: "/usage/withdraw", Allow: rpc.SiteNodes}
	unsavedMethod     = rpc.Method[rpc.Empty, map[string]Unlisted]{Path: "/usage/unsaved", Allow: rpc.SiteNodes}
)

// New serves operators and the site's nodes on config.Mux. Run keeps the book.
func New(config Config) *Service {
	s := &Service{Config: config, panel: config.Gossip.NewPanel(), offered: map[record.Key]uint64{}}
	atLeader(s, chargeMethod, (*book).charge)
	atLeader(s, objectMethod, (*book).chargeObject)
	atLeader(s, offerMethod, (*book).offer)
	atLeader(s, settleMethod, (*book).settle)
	atLeader(s, allowResendMethod, (*book).allowResend)
	atLeader(s, withdrawMethod, (*book).withdraw)
	atLeader(s, unsavedMethod, (*book).unsaved)
	atLeader(s, leaderPageMethod, (*book).page)
	pageMethod.Handle(s.Mux, func(ctx context.Context, host *string) (*page, error) {
		return consensus.CallLeader(ctx, s.Group, s.Client, leaderPageMethod, host)
	})
	holdsMethod.Handle(s.Mux, s.holds)
	api.Usage.Handle(s.Mux, gossip.WithCatalog(s.Gossip, s.usage))
	s.serveQuotas()
	return s
}

func atLeader[Req, Resp any](s *Service, m rpc.Method[Req, Resp], do func(*book, context.Context, *Req) (*Resp, error)) {
	m.Handle(s.Mux, func(ctx context.Context, req *Req) (*Resp, error) {
		if l := s.book.Load(); l != nil {
			return do(l, ctx, req)
		}
		return nil, rpc.Errorf(rpc.Unavailable, "this node does not lead its site")
	})
}

// Run keeps the book whenever this node leads, until ctx ends.
func (s *Service) Run(ctx context.Context) {
	defer s.panel.Close()
	s.Group.WhileLeader(ctx, func(ctx context.Context) {
		l := newBook(ctx, s.Config, s.panel, &s.Fleet)
		s.book.Store(l)
		defer s.book.Store(nil)
		l.run(ctx)
	})
}

// Charge counts an upload, or says why the host may not make it. It must come before the storing if MayRefuse says so.
func (s *Service) Charge(ctx context.Context, upload Upload) error {
	s.discount(ctx, &upload)
	_, err := consensus.CallLeader(ctx, s.Group, s.Client, chargeMethod, &upload)
	return err
}

// Offered notes that this node has offered so many bytes of a backup to the other sites.
func (s *Service) Offered(backup record.Key, bytes int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.offered[backup] += uint64(bytes)
}

// ChargeOffers passes on to the leader what Offered has noted. Each upload must call it.
func (s *Service) ChargeOffers(ctx context.Context, b Backup) {
	s.mu.Lock()
	bytes := s.offered[b.Key]
	delete(s.offered, b.Key)
	s.mu.Unlock()
	if bytes > 0 {
		_, _ = consensus.CallLeader(ctx, s.Group, s.Client, offerMethod, &offer{b, bytes}) // Nothing but a figure depends on it.
	}
}

// Settle returns what a backup has added, or says why the host may not commit it.
func (s *Service) Settle(ctx context.Context, ending Ending) (record.Added, error) {
	added, err := consensus.CallLeader(ctx, s.Group, s.Client, settleMethod, &ending)
	if err != nil {
		return record.Added{}, err
	}
	return *added, nil
}

// Withdraw must follow Settle if the commit is not known to have been made, even if ctx has ended.
// Where that fails too, the backup goes on counting as if it were saved.
func (s *Service) Withdraw(ctx context.Context, ending Ending) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), withdrawWithin)
	defer cancel()
	_, _ = consensus.CallLeader(ctx, s.Group, s.Client, withdrawMethod, &ending)
}

// AllowResend must be called before a host is asked for missing chunks, so that it does not pay twice for any that the site has lost.
func (s *Service) AllowResend(ctx context.Context, b Backup) error {
	_, err := consensus.CallLeader(ctx, s.Group, s.Client, allowResendMethod, &b)
	return err
}
