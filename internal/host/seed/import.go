package seed

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"

	"golang.org/x/sync/errgroup"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
)

// uploads are under way at once, and disksAtOnce disks are read.
const uploads, disksAtOnce = 6, 4

var errForeign = errors.New("it was written by another mesh, or its label is damaged")

// Fault is what is wrong with one disk.
type Fault struct {
	Dir     string `json:"dir"`
	Problem string `json:"problem"`
}

// Import gives a site all that can be read of some disks. It goes on past a disk that is
// damaged or foreign, and returns a Fault for it. An error means that the site took no more.
func Import(ctx context.Context, site *client.Site, dirs []string, tally *Tally) ([]Fault, error) {
	// Collection leaves alone what is stored under a pin.
	unpin, err := site.Pin(ctx, record.ID{})
	if err != nil {
		return nil, err
	}
	defer unpin()
	if err := announce(ctx, site, dirs); err != nil {
		return nil, err
	}
	in := &intake{site: site, tally: tally, key: record.NewKey()}
	var running context.Context
	in.sending, running = errgroup.WithContext(ctx)
	in.sending.SetLimit(uploads)
	problems := make([]error, len(dirs))
	var disks errgroup.Group
	disks.SetLimit(disksAtOnce)
	for i, dir := range dirs {
		disks.Go(func() error {
			l, key, err := in.open(running, dir)
			if _, fromSite := errors.AsType[*rpc.Error](err); fromSite || errors.Is(err, client.ErrUnreachable) {
				return err
			}
			problems[i] = err
			if err == nil {
				problems[i] = in.readDisk(running, dir, l, key)
			}
			return nil
		})
	}
	refused := disks.Wait()
	if err := cmp.Or(in.sending.Wait(), refused, context.Cause(ctx)); err != nil {
		return nil, err
	}
	if _, err := client.Call(ctx, site, api.Recheck, &rpc.Empty{}); err != nil {
		return nil, err
	}
	var faults []Fault
	var whole []string
	for i, problem := range problems {
		if problem != nil {
			faults = append(faults, Fault{dirs[i], problem.Error()})
		} else {
			whole = append(whole, dirs[i])
		}
	}
	return faults, note(ctx, site, setsOf(whole))
}

// intake is one import.
type intake struct {
	site    *client.Site
	tally   *Tally
	key     record.Key
	sending *errgroup.Group
}

func (in *intake) open(ctx context.Context, dir string) (l label, key [32]byte, err error) {
	if l, err = readLabel(dir); errors.Is(err, fs.ErrNotExist) {
		return l, key, fmt.Errorf("it has no %s; is the disk mounted, and is this the folder that `seed export` wrote?", labelFile)
	} else if err != nil {
		return l, key, err
	}
	resp, err := client.Call(ctx, in.site, api.SeedKey, &api.SeedKeyRequest{Seed: l.Seed, MadeFor: l.For})
	if err != nil {
		return l, key, err
	}
	if keyCheck(resp.Key) != l.KeyCheck {
		return l, key, errForeign
	}
	if l.isArchive() {
		err = in.checkFences(ctx, &Archive{dir, l, resp.Key, func(error) {}})
	}
	return l, resp.Key, err
}

// checkFences refuses an archive that has, or may have, a host whose fence the site is outside. Unlike a seed disk, it was made for no site.
func (in *intake) checkFences(ctx context.Context, archive *Archive) error {
	listed, asked := archive.Snapshots(ctx), map[string]bool{}
	if listed.Lost > 0 || len(listed.Snapshots) == 0 {
		_, err := client.Call(ctx, in.site, api.SeedKey, &api.SeedKeyRequest{Seed: archive.label.Seed, MadeFor: "(unknown)"})
		return err
	}
	for _, info := range listed.Snapshots {
		host := info.Snapshot.Host
		if asked[host] {
			continue
		}
		asked[host] = true
		resp, err := client.Call(ctx, in.site, api.AskFence, &api.FenceRequest{Host: host})
		if err != nil {
			return err
		}
		if resp.Fence != nil && !resp.Fence.Allows(in.site.Name) {
			return rpc.Errorf(rpc.Elsewhere, "%s is an archive, and %s", archive.dir, resp.Fence.Outside(in.site.Name, host))
		}
	}
	return nil
}

// readDisk returns what is wrong with the disk.
func (in *intake) readDisk(ctx context.Context, dir string, l label, key [32]byte) error {
	var next upload
	defer func() { in.send(ctx, &next) }()
	var first error
	lost, total := 0, 0
	for volume, count := range l.Volumes {
		whole, err := readVolume(ctx, dir, volume, key, func(b storedBlock) {
			if next.plain+b.Size() > api.MaxUploadBytes-chunk.MaxSize || len(next.Names)+len(b.Chunks) > api.MaxNames {
				in.send(ctx, &next)
			}
			next.add(b.Block)
		})
		if whole < count && first == nil {
			first = cmp.Or(err, errors.New(packsPath(dir, volume)))
		}
		lost += max(count-whole, 0)
		total += count
	}
	if lost > 0 {
		return fmt.Errorf("%d of its %d packs are damaged or missing, and what they lack will come over the WAN; the first: %w", lost, total, first)
	}
	return nil
}

// upload is a request that is being filled.
type upload struct {
	api.UploadRequest
	plain, encoded int
}

func (u *upload) add(b block.Block) {
	for _, c := range b.Chunks {
		u.Names = append(u.Names, c.Name)
	}
	u.Parts = append(u.Parts, b.Encoded)
	u.plain += b.Size()
	u.encoded += len(b.Encoded)
}

// send empties next. The site hashes each chunk, as it does a host's, and offers none to other sites.
func (in *intake) send(ctx context.Context, next *upload) {
	u := *next
	*next = upload{}
	if len(u.Names) == 0 {
		return
	}
	u.Key, u.Local = in.key, true
	in.sending.Go(func() error {
		if _, err := client.Call(ctx, in.site, api.Upload, &u.UploadRequest); err != nil {
			return err
		}
		in.tally.Chunks.Add(uint64(len(u.Names)))
		in.tally.Bytes.Add(uint64(u.encoded))
		return nil
	})
}
