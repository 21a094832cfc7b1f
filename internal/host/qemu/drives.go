package qemu

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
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

type export struct {
	ID   string
	Node string `json:"node-name"`
}

// drives returns the chosen disks, or else all that devices and exports can write to.
// Each goes by the name of its drive, or if it has none of its node.
func (q *qmp) drives(chosen []string) (map[string]*node, error) {
	var devices []struct {
		Device   string
		Inserted *node
	}
	var exports []export
	nodes, err := q.nodes(false)
	if err = cmp.Or(err, q.call("query-block", nil, &devices), q.call("query-block-exports", nil, &exports)); err != nil {
		return nil, err
	}
	names := map[string]string{} // by node
	for _, e := range exports {
		names[e.Node] = e.Node
	}
	for _, d := range devices {
		if d.Inserted != nil {
			names[d.Inserted.Name] = cmp.Or(d.Device, d.Inserted.Name)
		}
	}
	used := map[string]*node{}
	for node, name := range names {
		used[name] = nodes[node]
	}
	drives := map[string]*node{}
	for _, name := range chosen {
		if drives[name] = cmp.Or(used[name], nodes[name]); drives[name] == nil {
			return nil, fmt.Errorf("QEMU has no disk called %.100q, but has %q", name, slices.Sorted(maps.Keys(used)))
		}
	}
	for name, n := range used {
		if len(chosen) == 0 && n != nil && !n.ReadOnly {
			drives[name] = n
		}
	}
	if len(drives) == 0 {
		return nil, errors.New("QEMU uses no disk that can be written; name one with --qemu-disk")
	}
	return drives, nil
}
