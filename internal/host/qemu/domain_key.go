package qemu

import (
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"

	"github.com/meshvault/meshvault/internal/format/chunk"
)

// keyMark is in a domainFolder while libvirt may have the key to its scratch files.
const keyMark = "key"

func (d diskXML) isEncrypted() bool {
	for layer := &d.layerXML; layer != nil; layer = layer.Backing {
		if layer.Source.Encryption != nil {
			return true
		}
	}
	return d.Encryption != nil
}

// keyUUID names libvirt's secret with that key.
func (f domainFolder) keyUUID() string {
	id := chunk.Sum([]byte(filepath.Base(f.dir)))
	return fmt.Sprintf("%x-%x-%x-%x-%x", id[:4], id[4:6], id[6:8], id[8:10], id[10:16])
}

// addKey makes a secret that libvirt neither stores nor tells.
func (f domainFolder) addKey() error {
	if err := os.WriteFile(f.file(keyMark), nil, 0o600); err != nil {
		return err
	}
	lock := []*os.File{f.lock}
	_, err := runVirsh(fmt.Appendf(nil, `<secret ephemeral="yes" private="yes"><uuid>%s</uuid></secret>`, f.keyUUID()), lock, "secret-define", fromInput)
	if err == nil {
		_, err = runVirsh([]byte(rand.Text()), lock, "secret-set-value", f.keyUUID(), "--file", fromInput, "--plain")
	}
	return err
}

func (f domainFolder) removeKey() {
	if exists(f.file(keyMark)) {
		_, _ = runVirsh(nil, nil, "secret-undefine", f.keyUUID()) // It is gone if libvirtd has restarted.
	}
}
