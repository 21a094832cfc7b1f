package kv

import "github.com/meshvault/meshvault/internal/version"

// FormatKey holds the site's format. Only package consensus sets it.
const FormatKey = "mf"

var formatKey = []byte(FormatKey)

// Format returns the format that the site has on. All its nodes read that, so a command may go by it.
func Format(r Reader) version.Format {
	format, _ := Load[version.Format](r, formatKey)
	return max(format, version.Base)
}
