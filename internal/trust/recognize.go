package trust

import (
	"bytes"
	"crypto/x509"
	"encoding/pem"
	"slices"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// LeastCredential is fewer bytes than a key and a certificate take.
const LeastCredential = 500

// HoldsCredential reports whether a file has a private key beside a certificate of any mesh,
// as a profile, a token, a node's credentials and a root key do, also if Windows has saved it.
func HoldsCredential(text []byte) bool {
	if bytes.HasPrefix(text, []byte{0xff, 0xfe}) || bytes.HasPrefix(text, []byte{0xfe, 0xff}) {
		text, _, _ = transform.Bytes(unicode.BOMOverride(transform.Nop), text) // It replaces what it can't read.
	}
	if !bytes.Contains(text, []byte("-----BEGIN "+keyBlock)) {
		return false
	}
	text = bytes.ReplaceAll(text, []byte(`\n`), []byte("\n")) // as in a TOML string of one line
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		if cert, err := x509.ParseCertificate(block.Bytes); err == nil && slices.Contains(cert.Subject.Organization, certificateFormat) {
			return true
		}
	}
	return false
}
