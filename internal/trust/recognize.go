package trust

import (
	"bytes"
	"crypto/x509"
	"encoding/base64"
	"encoding/pem"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// IsCredential reports whether a text is the credentials of a host, an operator, a node or a recovery kit, and nothing else.
func IsCredential(text []byte) bool {
	var rest []byte
	for rest = bytes.TrimSpace(text); bytes.HasPrefix(rest, []byte("-----BEGIN ")); {
		block, after := pem.Decode(rest)
		if block == nil {
			return false
		}
		rest = bytes.TrimSpace(after)
	}
	if len(rest) > 0 || !QuotesCredential(text) {
		return false
	}
	_, notHolder := Parse(text)
	_, notNode := ParseNode(text)
	_, notKit := ParseKit(text)
	return notHolder == nil || notNode == nil || notKit == nil
}

// QuotesCredential reports whether a text has a private key beside a certificate of any mesh.
// They may be indented, commented out, or escaped as in JSON, TOML or XML.
func QuotesCredential(text []byte) bool {
	if !bytes.Contains(text, []byte("BEGIN "+keyBlock)) {
		return false
	}
	for _, part := range bytes.Split(text, []byte("BEGIN "+certBlock))[1:] {
		body, _, _ := bytes.Cut(part, []byte("END "+certBlock))
		der, err := base64.RawStdEncoding.DecodeString(base64Of(body))
		if err != nil {
			continue
		}
		if cert, err := x509.ParseCertificate(der); err == nil && slices.Contains(cert.Subject.Organization, certificateFormat) {
			return true
		}
	}
	return false
}

var (
	// escape has a group for a character's number in hex, and one for it in decimal.
	escape    = regexp.MustCompile(`\\+[nrt]|(?:\\+u00|&#x)([[:xdigit:]]{1,2});?|&#(\d{1,3});`)
	notBase64 = regexp.MustCompile(`[^A-Za-z0-9+/]+`)
)

// base64Of undoes the escapes in the body of a PEM block, and keeps only the digits of base64.
func base64Of(body []byte) string {
	plain := escape.ReplaceAllStringFunc(string(body), func(found string) string {
		groups, base := escape.FindStringSubmatch(found), 16
		if strings.HasPrefix(found, "&#") && groups[1] == "" {
			base = 10
		}
		char, _ := strconv.ParseUint(groups[1]+groups[2], base, 8) // White space has no number, and is dropped as zero.
		return string(rune(char))
	})
	return notBase64.ReplaceAllString(plain, "")
}
