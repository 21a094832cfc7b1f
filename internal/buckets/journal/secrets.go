package journal

import (
	"fmt"
	"strings"

	"github.com/meshvault/meshvault/internal/buckets/tree"
	"github.com/meshvault/meshvault/internal/s3/bucket"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/trust"
)

// From format 5 on, the site's log and state have objects' keys and headers only encrypted, so that no data disk shows them.
// Applying an entry and finding the roots of collection need no decryption.

// encryptedMark begins an encrypted text. No key does, since keys are UTF-8. It is also the one name in encrypted headers.
const encryptedMark = "\xff"

// coding turns keys and headers into their stored form, or back.
type coding interface {
	text(string) string
	headers(map[string]string) map[string]string
}

// encryption gives equal texts equal results, so a row can be found by its key.
type encryption struct {
	sealer trust.Sealer
	on     bool
}

func (j *Journal) encrypt(r kv.Reader) encryption {
	return encryption{j.decrypt.sealer, kv.Format(r) >= 5}
}

func (e encryption) text(plain string) string {
	if !e.on {
		return plain
	}
	return encryptedMark + string(e.sealer.Seal([]byte(plain)))
}

func (e encryption) headers(plain map[string]string) map[string]string {
	if !e.on || len(plain) == 0 {
		return plain
	}
	return map[string]string{encryptedMark: e.text(string(kv.Encode(plain)))}
}

// decryption leaves what was stored plain as it is.
type decryption struct{ sealer trust.Sealer }

// text panics as kv.Decode does: stored values are checksummed, and the mesh's key never changes.
func (d decryption) text(stored string) string {
	sealed, encrypted := strings.CutPrefix(stored, encryptedMark)
	if !encrypted {
		return stored
	}
	plain, err := d.sealer.Open([]byte(sealed))
	if err != nil {
		panic(fmt.Errorf("decrypting a bucket's journal: %w", err))
	}
	return string(plain)
}

func (d decryption) headers(stored map[string]string) map[string]string {
	if all, encrypted := stored[encryptedMark]; encrypted {
		return kv.Decode[map[string]string]([]byte(d.text(all)))
	}
	return stored
}

func codeWrite(c coding, w tree.Write) tree.Write {
	for _, v := range []**bucket.Version{&w.Remove, &w.Add, &w.Relock} {
		if *v != nil {
			coded := **v
			coded.Key, coded.Headers = c.text(coded.Key), c.headers(coded.Headers)
			*v = &coded
		}
	}
	return w
}

func codeUpload(c coding, u bucket.Upload) bucket.Upload {
	u.Key, u.Headers = c.text(u.Key), c.headers(u.Headers)
	return u
}

func codeLoss(c coding, l Loss) Loss {
	var coded []bucket.Position
	for _, v := range l.Versions {
		coded = append(coded, bucket.Position{Key: c.text(v.Key), ID: v.ID})
	}
	l.Versions = coded
	return l
}
