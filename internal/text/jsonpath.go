package text

import "unicode/utf8"

// JSONPath is a path that JSON doesn't lose.
type JSONPath struct {
	Path string `json:"path"`
	// PathBase64 has the exact bytes, if they are not UTF-8.
	PathBase64 []byte `json:"path_base64,omitempty"`
}

// NewJSONPath takes any bytes.
func NewJSONPath(path string) JSONPath { return JSONPath{path, UnlessText(path)} }

// UnlessText returns the bytes of s, or nil if they are UTF-8.
func UnlessText(s string) []byte {
	if utf8.ValidString(s) {
		return nil
	}
	return []byte(s)
}
