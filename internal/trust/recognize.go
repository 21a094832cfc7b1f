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
// They may have any prefix on each line, or be escaped as in JSON, TOML or XML.
func QuotesCredential(text []byte) bool {
	if !bytes.Contains(text, []byte("BEGIN "+keyBlock)) {
		return false
	}
	for _, part := range bytes.Split(text, []byte("BEGIN "+certBlock))[1:] {
		body, _, _ := bytes.Cut(part, []byte("END "+certBlock))
		plain := unescape(body)
		if bytes.Contains(decodeFullLines(plain), []byte(certificateFormat)) {
			return true
		}
		der, err := base64.RawStdEncoding.DecodeString(notBase64.ReplaceAllString(plain, "")) // Its lines may have been wrapped anew.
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

// decodeFullLines decodes a PEM block but for its last line. It takes the end of each, since a prefix may look like base64.
func decodeFullLines(body string) (der []byte) {
	const lineLength = 64
	for _, run := range notBase64.Split(body, -1) {
		if len(run) >= lineLength {
			der, _ = base64.StdEncoding.AppendDecode(der, []byte(run[len(run)-lineLength:])) // All of those are digits.
		}
	}
	return der
}

// unescape undoes the escapes in the body of a PEM block.
func unescape(body []byte) string {
	return escape.ReplaceAllStringFunc(string(body), func(found string) string {
		groups, base := escape.FindStringSubmatch(found), 16
		if strings.HasPrefix(found, "&#") && groups[1] == "" {
			base = 10
		}
		char, _ := strconv.ParseUint(groups[1]+groups[2], base, 8) // White space has no number, and is dropped as zero.
		return string(rune(char))
	})
}
