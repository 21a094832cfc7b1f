package overlay

import (
	"bytes"
	"cmp"
	"os"
)

// A guest can outlive its server, and does not write again what was answered before the server died. So while an
// overlay is open, its file has a tail with the recent states, which are written at once. They may reach the
// disk before their blocks, and so count only until the host boots again. Storage that drops out loses
// unsynced blocks within one boot too. Those read as zeros, and so a written block of zeros does not count.

// thisBoot returns what tells this boot of the host from all others, or nothing if the system has no such thing.
func thisBoot() string {
	id, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return string(id)
}

// closedLength and openLength are the file's length without the tail, and with it.
func (o *Overlay) closedLength() int64 { return o.start + o.Size() }
func (o *Overlay) openLength() int64   { return o.tail() + o.start }

// tail returns where that begins. It is laid out like the file's start, with the boot in place of the header.
func (o *Overlay) tail() int64 { return (o.closedLength() + pageSize - 1) / pageSize * pageSize }

func (o *Overlay) tailHeader() []byte {
	h := make([]byte, headerSize)
	copy(h, o.boot)
	return h
}

// readTail takes over the states that a server has left in this boot.
func (o *Overlay) readTail() error {
	got := make([]byte, headerSize)
	if _, err := o.file.ReadAt(got, o.tail()); err != nil || o.boot == "" || !bytes.Equal(got, o.tailHeader()) {
		return err
	}
	return o.readPages(o.tail(), o.recoverBlocks)
}

// recoverBlocks takes over the states in a page of the tail, except those of blocks that never reached the file.
func (o *Overlay) recoverBlocks(n int64, p *page) error {
	recent, buffer := states{pages: []*page{p}}, make([]byte, blockSize)
	for i := range int64(pageBlocks) {
		next, from := recent.of(i), (n*pageBlocks+i)*blockSize
		if next == inBase || next == o.states.of(from/blockSize) || from >= o.Size() {
			continue
		}
		if block := buffer[:min(blockSize, o.Size()-from)]; next == written {
			if _, err := o.file.ReadAt(block, o.start+from); err != nil {
				return err
			}
			if bytes.Equal(block, zeroBlock[:len(block)]) {
				continue
			}
		}
		o.states.set(from, from+blockSize, next)
	}
	return nil
}

// startTail replaces any tail by an empty one.
func (o *Overlay) startTail() error {
	if err := o.file.Truncate(o.closedLength()); err != nil {
		return err
	}
	if err := o.file.Truncate(o.openLength()); err != nil {
		return err
	}
	_, err := o.file.WriteAt(o.tailHeader(), o.tail())
	return err
}

// setStates changes the blocks between two offsets, in memory and in the tail. The caller holds mu.
func (o *Overlay) setStates(from, to int64, next state) (err error) {
	o.states.set(from, to, next)
	for first, last := from/blockSize, (to-1)/blockSize; first <= last; {
		n := first / pageBlocks
		begin, end := first%pageBlocks/4, min(last-n*pageBlocks, pageBlocks-1)/4+1
		_, failed := o.file.WriteAt(o.states.pages[n][begin:end], o.tail()+pageAt(n)+begin)
		first, err = (n+1)*pageBlocks, cmp.Or(err, failed)
	}
	return err
}

// outlast makes a change that has succeeded outlast the server where no tail can.
func (o *Overlay) outlast(err error) error {
	if err != nil || o.boot != "" {
		return err
	}
	return o.Flush()
}
