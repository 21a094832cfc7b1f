package config

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"os"
	"path/filepath"
	"reflect"
)

// LastRun is what a node notes beside node.toml, where it outlasts a data folder that is not mounted.
type LastRun struct {
	// Data is the data folder, and Mount where its file system was mounted.
	Data  string `json:"data"`
	Mount string `json:"mount"`
	// DiskMounts has the same for each --disk.
	DiskMounts map[string]string `json:"disk_mounts,omitempty"`
	// Alone says that the mesh had no other site to rebuild this one from.
	Alone bool `json:"alone"`
	// Stored says that the site had stored something.
	Stored bool `json:"stored"`
	// Members are the site's nodes. An empty site does not form without them.
	Members []Member `json:"members,omitempty"`
	// Peers are the other sites. An empty site is not whole until it has heard from them.
	Peers []Peer `json:"peers,omitempty"`
	// Credentials is their hash. The new ones of a rebuilt or replaced node void the note.
	Credentials string `json:"credentials"`
}

// HadPeers reports whether there is a note, and it tells of another site.
func (r LastRun) HadPeers() bool { return r.Data != "" && !r.Alone }

// Equal reports whether two notes say the same.
func (r LastRun) Equal(other LastRun) bool { return reflect.DeepEqual(r, other) }

// LastRunFile returns where the note is.
func (n *Node) LastRunFile() string { return filepath.Join(n.Dir, "last-run.json") }

func (n *Node) credentialsHash() string {
	text, _ := n.Credentials.Marshal() // They were parsed from this.
	hash := sha256.Sum256(text)
	return hex.EncodeToString(hash[:8])
}

// LastRun returns the node's note, or the zero value if it has none.
func (n *Node) LastRun() (run LastRun) {
	text, err := os.ReadFile(n.LastRunFile())
	if n.Dir == "" || err != nil || json.Unmarshal(text, &run) != nil || run.Credentials != n.credentialsHash() {
		return LastRun{}
	}
	return run
}

// NoteRun writes the note, unless it says that already.
func (n *Node) NoteRun(run LastRun) error {
	run.Credentials = n.credentialsHash()
	if n.Dir == "" || run.Equal(n.LastRun()) {
		return nil
	}
	text, err := json.Marshal(run)
	if err != nil {
		return err
	}
	return WriteFile(n.LastRunFile(), append(text, '\n'))
}
