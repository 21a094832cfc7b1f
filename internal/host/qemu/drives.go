package qemu

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// node is one of QEMU's block nodes.
type node struct {
	Name     string `json:"node-name"`
	ReadOnly bool   `json:"ro"`
	File     string
	Image    imageInfo
	Bitmaps  []struct {
		Name                    string
		Recording, Inconsistent bool
	} `json:"dirty-bitmaps"`
}

func (n *node) bitmaps() (all []bitmap) {
	for _, b := range n.Bitmaps {
		all = append(all, bitmap{b.Name, b.Recording && !b.Inconsistent})
	}
	return all
}

// nodes returns them by name. Unless flat is set, each has its whole chain of backing files.
func (q *qmp) nodes(flat bool) (map[string]*node, error) {
	var list []*node
	err := q.call("query-named-block-nodes", object{"flat": flat}, &list)
	nodes := map[string]*node{}
	for _, n := range list {
		nodes[n.Name] = n
	}
	return nodes, err
}

// guestDisk is a device of the guest, or an export. It stays the same while snapshots and mirrors change its nodes.
type guestDisk struct {
	// top is its node, if it has one.
	top *node
	// kind is the type of a device that bypasses QEMU's block layer, and otherwise empty.
	kind string
	// shared says that the device lets others write to the disk.
	shared bool
}

// guestDisks has a QEMU's disks and its nodes, both by name.
type guestDisks struct {
	disks map[string]guestDisk
	nodes map[string]*node
}

// add skips a node that has a name already. Drives, devices and exports may have the same IDs.
func (g guestDisks) add(name string, d guestDisk) {
	for _, other := range g.disks {
		if d.top != nil && other.top == d.top {
			return
		}
	}
	for g.disks[name] != (guestDisk{}) {
		name += "+"
	}
	g.disks[name] = d
}

// guestDisks names each by the ID of its drive, or else of its device or its export.
func (q *qmp) guestDisks() (g guestDisks, err error) {
	type export struct {
		ID   string
		Node string `json:"node-name"`
	}
	var exports []export
	var backends []struct {
		Device, Qdev string
		Inserted     *node
	}
	g.disks = map[string]guestDisk{}
	err = cmp.Or(q.call("query-block", nil, &backends), q.call("query-block-exports", nil, &exports))
	if err != nil {
		return g, err
	}
	if g.nodes, err = q.nodes(false); err != nil {
		return g, err
	}
	for _, b := range backends {
		if b.Inserted == nil || g.nodes[b.Inserted.Name] == nil {
			continue
		}
		if b.Device == "" {
			if b.Device, err = q.deviceName(b.Qdev, b.Inserted.Name); err != nil {
				return g, err
			}
		}
		g.add(b.Device, q.diskOf(b.Qdev, g.nodes[b.Inserted.Name]))
	}
	slices.SortFunc(exports, func(a, b export) int { return cmp.Compare(a.ID, b.ID) })
	for _, e := range exports {
		if top := g.nodes[e.Node]; top != nil {
			g.add(e.ID, guestDisk{top: top})
		}
	}
	devices, err := q.devices()
	for _, d := range devices {
		if q.bypassesQEMU(d) {
			g.add(d.name(), guestDisk{kind: d.kind})
		}
	}
	return g, err
}

// deviceName takes a device's ID or its path. One that has no ID goes by the node at which a backup first
// found it. QEMU keeps that name until it ends, in an object that only holds a text and that nothing else uses.
func (q *qmp) deviceName(device, node string) (string, error) {
	if id, _, _ := strings.Cut(strings.TrimPrefix(device, namedDevices+"/"), "/"); id != "" {
		return id, nil
	}
	note := "meshvault.name." + shortHash(device)
	if name := q.property("/objects/"+note, "identity"); name != "" {
		return name, nil
	}
	return node, unlessRefused(q.call("object-add", object{"qom-type": "authz-simple", "id": note, "identity": node}, nil))
}

// choose returns the disks that have these names, or else all that can be written to.
func (g guestDisks) choose(names []string) (_ map[string]guestDisk, err error) {
	chosen := map[string]guestDisk{}
	for _, name := range names {
		if chosen[name], err = g.find(name); err != nil {
			return nil, err
		}
	}
	for name, d := range g.disks {
		if len(names) == 0 && (d.top == nil || !d.top.ReadOnly) {
			chosen[name] = d
		}
	}
	if len(chosen) == 0 {
		return nil, errors.New("QEMU uses no disk that can be written; name one with --qemu-disk")
	}
	return chosen, nil
}

// find takes the name of a node for the one disk that reads it, also as a backing file.
// If QEMU has disks and none reads the node, it is refused: one of them may have moved away from it.
func (g guestDisks) find(name string) (guestDisk, error) {
	if d, ok := g.disks[name]; ok {
		return d, nil
	}
	n, names := g.nodes[name], slices.Sorted(maps.Keys(g.disks))
	if n == nil {
		return guestDisk{}, fmt.Errorf("QEMU has no disk called %.100q, but has %q", name, names)
	}
	if len(g.disks) == 0 {
		return guestDisk{top: g.imageIn(n)}, nil
	}
	var readers []guestDisk
	for _, d := range g.disks {
		if d.top == n {
			return d, nil
		}
		if d.top != nil && slices.ContainsFunc(d.top.Image.layers(), func(i *imageInfo) bool { return i.Filename == n.Image.layers()[0].Filename }) {
			readers = append(readers, d)
		}
	}
	if len(readers) != 1 {
		return guestDisk{}, fmt.Errorf("%d of the guest's disks read the node %q; name one of %q", len(readers), name, names)
	}
	return readers[0], nil
}

// imageIn returns the node that has the guest's bytes, if n has only the file that holds an image, and otherwise n.
func (g guestDisks) imageIn(n *node) *node {
	for _, name := range slices.Sorted(maps.Keys(g.nodes)) {
		if other := g.nodes[name]; !isContainer(n.Image.Format) && isContainer(other.Image.Format) && other.Image.file() == n.Image.file() {
			return other
		}
	}
	return n
}

// files returns the names of all that QEMU's nodes have open.
func (g guestDisks) files() (names []string) {
	for _, n := range g.nodes {
		names = slices.Concat(names, []string{n.File, n.Image.file()}, n.Image.files())
	}
	return names
}

func isContainer(format string) bool {
	return takesBacking(format) || slices.Contains([]string{"luks", "vdi", "vhdx", "vpc"}, format)
}
