package qemu

import (
	"bytes"
	"encoding/xml"
	"errors"
	"io"
	"os"
	"path"
	"slices"
	"strings"
)

// definitionFile is the name of a domain's definition, in the backup's folder and in the snapshot.
const definitionFile = "domain.xml"

// addDefinition saves one that describes the saved disks. That is the one for the domain's next start, unless it
// has other disks than the guest has now. It keeps the console's password, without which a restored machine would be open to all.
func (b *domainBackup) addDefinition() error {
	text, defined, err := b.definition("--inactive", "--security-info")
	if err == nil && !slices.Equal(defined.diskSources(), b.state.diskSources()) {
		text, defined, err = b.definition("--migratable", "--security-info")
	}
	if err != nil {
		return err
	}
	text, err = flatten(text, func(n int) bool {
		return slices.ContainsFunc(b.disks, func(d diskXML) bool { return d.Target == defined.Disks[n].Target })
	})
	if err != nil {
		return err
	}
	b.view.Files = map[string]string{path.Join(b.stored, definitionFile): b.file(definitionFile)}
	return os.WriteFile(b.file(definitionFile), text, 0o600)
}

// diskSources says in order where each writable disk is.
func (d *domainXML) diskSources() (all []string) {
	for _, disk := range d.Disks {
		if disk.ReadOnly == nil {
			s := disk.Source
			all = append(all, strings.Join([]string{disk.Target.Name, disk.Driver.Format, s.File, s.Device, s.Remote, s.Pool, s.Volume}, "\x00"))
		}
	}
	slices.Sort(all)
	return all
}

// wrappings are the elements of a disk that name other files than its image. A snapshot has their bytes in one.
// Without a backingStore, libvirt follows the header of the restored image, as the restore has done. An empty one
// would hide the backing file of an image that was restored in place.
// Encryption and slices stay. QEMU refuses a plain file with them, but without them it would hand the guest the whole container.
var wrappings = []string{"backingStore", "mirror", "source/dataStore"}

// flatten cuts the wrappings out of each saved disk of a definition, and keeps all other text. The disks count from zero.
func flatten(text []byte, saved func(disk int) bool) (flat []byte, _ error) {
	const diskElement = "/domain/devices/disk"
	decoder, at, disk, copied := xml.NewDecoder(bytes.NewReader(text)), "/", -1, int64(0)
	for {
		before := decoder.InputOffset()
		token, err := decoder.Token()
		if errors.Is(err, io.EOF) {
			return append(flat, text[copied:]...), nil
		} else if err != nil {
			return nil, err
		}
		switch element := token.(type) {
		case xml.EndElement:
			at = path.Dir(at)
		case xml.StartElement:
			if at = path.Join(at, element.Name.Local); at == diskElement {
				disk++
			}
			if slices.Contains(wrappings, strings.TrimPrefix(at, diskElement+"/")) && saved(disk) {
				if err := decoder.Skip(); err != nil {
					return nil, err
				}
				flat = append(flat, bytes.TrimRight(text[copied:before], " \n")...)
				at, copied = path.Dir(at), decoder.InputOffset()
			}
		}
	}
}
