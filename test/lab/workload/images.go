package workload

import (
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"

	"github.com/meshvault/meshvault/test/lab/proc"
)

const (
	blockSize = 4096
	// extentBlocks is the length of a stretch of a new image that has one kind of content.
	extentBlocks = 64
)

// images is eight virtual machines that were cloned from one template.
func images(l *layout) { imageFleet(l, false) }

// machines has the same disks also as qcow2 files, which QEMU writes to.
func machines(l *layout) { imageFleet(l, true) }

// DiskName is that of the raw disk in a virtual machine's folder.
const DiskName = "disk.raw"

func imageFleet(l *layout, mirrored bool) {
	template := l.rng.Uint64()
	for i, h := range l.hosts("vm", 8, 0.5) {
		if mirrored {
			l.Hosts[i].Image = filepath.Join(l.cfg.Dir, h.Name+".qcow2")
		}
		extents := max(4, l.size(2000*mb*h.share)/(extentBlocks*blockSize))
		l.add(h, &image{path: h.path(DiskName), mirror: l.Hosts[i].Image, blocks: extents * extentBlocks, written: 0.015, template: template, corpus: l.corpus})
	}
}

// An image is a raw disk. At first four tenths of it are the template's, three tenths its own and the rest holes.
type image struct {
	path     string
	mirror   string // a qcow2 file, if it is not empty
	blocks   int
	written  float64 // the share of blocks that is written each night
	template uint64  // a seed
	corpus   *corpus
}

func (im *image) plan(n night) []task {
	return []task{func(ctx context.Context, e *editor) (err error) {
		old, write := "", im.clone
		if n > 0 {
			write = im.run
			if old, err = e.keepCopy(im.path); err != nil {
				return err
			}
		}
		e.changed(im.path, old)
		f, err := create(im.path, 0)
		if err != nil {
			return err
		}
		if err := errors.Join(write(f, e.rng), f.Close()); err != nil || im.mirror == "" {
			return err
		}
		return im.updateMirror(ctx, n)
	}}
}

// updateMirror has QEMU write the blocks that differ. Rebasing an empty overlay leaves just those in it.
func (im *image) updateMirror(ctx context.Context, n night) error {
	overlay := im.mirror + ".day"
	steps := [][]string{
		{"create", "-f", "qcow2", "-o", "cluster_size=4096", "-F", "raw", "-b", im.path, overlay},
		{"rebase", "-f", "qcow2", "-F", "qcow2", "-b", im.mirror, overlay},
		{"commit", "-f", "qcow2", overlay},
	}
	if n == 0 {
		steps = [][]string{{"convert", "-f", "raw", "-O", "qcow2", im.path, im.mirror}}
	}
	for _, args := range steps {
		if _, err := proc.Here().Succeed(ctx, exec.Command("qemu-img", args...)); err != nil {
			return err
		}
	}
	return nil
}

func (im *image) clone(f *os.File, own *rand.Rand) error {
	rng := rand.New(rand.NewPCG(im.template, 0))
	for block := 0; block < im.blocks; block += extentBlocks {
		if block >= im.blocks*4/10 {
			if rng = own; rng.IntN(2) == 0 {
				continue
			}
		}
		if err := im.writeBlocks(f, block, extentBlocks, rng); err != nil {
			return err
		}
	}
	return f.Truncate(int64(im.blocks) * blockSize)
}

// run is a day's writes. Most are of a few blocks, one in ten is of up to 256 KiB, and half fall in the disk's last eighth.
func (im *image) run(f *os.File, rng *rand.Rand) error {
	goal, written := max(1, int(im.written*float64(im.blocks))), map[int]bool{}
	for len(written) < goal {
		longest := 4
		if rng.IntN(10) == 0 {
			longest = extentBlocks
		}
		length := min(1+rng.IntN(longest), goal-len(written))
		first := im.blocks - length - skewed(rng, im.blocks-length)
		if err := im.writeBlocks(f, first, length, rng); err != nil {
			return err
		}
		for i := range length {
			written[first+i] = true
		}
	}
	return nil
}

// writeBlocks writes noise one time in three, and otherwise text.
func (im *image) writeBlocks(f *os.File, first, count int, rng *rand.Rand) error {
	content := make([]byte, count*blockSize, (count+1)*blockSize)
	if rng.IntN(3) == 0 {
		_, _ = newNoise(rng).Read(content) // never fails
	} else {
		content = im.corpus.appendLines(content[:0], len(content), rng)[:len(content)]
	}
	_, err := f.WriteAt(content, int64(first)*blockSize)
	return err
}
