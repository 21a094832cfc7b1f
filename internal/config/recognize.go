package config

import (
	"bytes"

	"github.com/meshvault/meshvault/internal/trust"
)

// MaxStoredBytes is the size of the largest file that ReadText takes, which is one in UTF-16.
const MaxStoredBytes = 2*maxFileBytes + 2

// Secrecy says whether a file's content gives access to a mesh.
type Secrecy int

// The answers.
const (
	NoCredential Secrecy = iota
	// IsCredential is a profile, a token, a node's credentials or a root key.
	IsCredential
	// QuotesCredential is any other file that has one of those in it.
	QuotesCredential
)

// Recognize judges the whole content of a file of at most MaxStoredBytes. It finds all that this package would load.
func Recognize(content []byte) Secrecy {
	text := asUTF8(content)
	switch {
	case isProfile(text), trust.IsCredential(text):
		return IsCredential
	case trust.QuotesCredential(text):
		return QuotesCredential
	}
	return NoCredential
}

func isProfile(text []byte) bool {
	// TOML has no NUL, and can spell a key's header in another way only with a backslash.
	if bytes.IndexByte(text, 0) >= 0 || bytes.IndexByte(text, '\\') < 0 && !bytes.Contains(text, []byte("PRIVATE KEY")) {
		return false
	}
	var file profileFile
	if DecodeTOML("", text, &file) != nil {
		return false
	}
	_, err := trust.Parse([]byte(file.Credentials))
	return err == nil
}
