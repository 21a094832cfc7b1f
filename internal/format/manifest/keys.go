package manifest

import "strings"

// A key list is a directory of objects, such as a bucket. Its entries are named by KeyName, which spells
// any key and version as one harmless file name. So whatever reads a directory also reads a key list, and no key is ever a path.
const (
	// MaxKey is the length in bytes of the longest key, and MaxKeyVersion that of the longest version.
	MaxKey        = 1024
	MaxKeyVersion = 64
)

// A name is the escaped key, endOfKey, and the escaped version. Escaping keeps the order of bytes:
//
//	0x00 to '$'    '$', then the byte plus '0'
//	'.'            ".."
//	'/'            "._"
const (
	endOfKey  = '#'
	lowEscape = '$'
)

// NewKeyListBuilder is NewDirBuilder for a key list. Its entries must be files, and be named by KeyName.
func NewKeyListBuilder(old *Outline, emit Emit) *DirBuilder {
	return &DirBuilder{tree: treeBuilder{kind: kindKeys, like: old.like, emit: emit}}
}

// KeyName returns the name of one version of a key. Both may be any bytes. Names sort by key, and then by version.
func KeyName(key, version string) string {
	name := appendEscaped(make([]byte, 0, 2*(len(key)+len(version))+1), key)
	return string(appendEscaped(append(name, endOfKey), version))
}

// BeforeKey returns the place from which Page lists key, and those after it.
// The name of each key that starts with key starts with the result.
func BeforeKey(key string) string { return string(appendEscaped(nil, key)) }

// AfterKey returns the place from which Page lists the keys after key.
func AfterKey(key string) string { return BeforeKey(key + "\x00") }

// AfterPrefix returns the place from which Page lists the keys after all that start with prefix.
func AfterPrefix(prefix string) string { return BeforeKey(prefix) + strings.Repeat("\xff", MaxKey+1) }

// ParseKeyName is the inverse of KeyName. It fails on any other name, and beyond MaxKey and MaxKeyVersion.
func ParseKeyName(name string) (key, version string, ok bool) {
	key, version, _ = strings.Cut(name, string(endOfKey))
	return unescape(key), unescape(version), isKeyName(name)
}

// isKeyName takes no memory, since a reader checks every name in a leaf to use one.
func isKeyName(name string) bool {
	key, version, found := strings.Cut(name, string(endOfKey))
	return found && isEscaped(key, MaxKey) && isEscaped(version, MaxKeyVersion)
}

// isEscaped reports whether appendEscaped makes s of at most limit bytes.
func isEscaped(s string, limit int) bool {
	for i := 0; i < len(s); i, limit = i+1, limit-1 {
		switch c := s[i]; {
		case c > lowEscape && c != '.' && c != '/':
		case i+1 == len(s):
			return false
		case c == '.' && (s[i+1] == '.' || s[i+1] == '_'), c == lowEscape && s[i+1]-'0' <= lowEscape:
			i++
		default:
			return false
		}
	}
	return limit >= 0
}

func appendEscaped(b []byte, s string) []byte {
	for _, c := range []byte(s) {
		switch {
		case c <= lowEscape:
			b = append(b, lowEscape, c+'0')
		case c == '.':
			b = append(b, ".."...)
		case c == '/':
			b = append(b, "._"...)
		default:
			b = append(b, c)
		}
	}
	return b
}

// unescape accepts any input.
func unescape(s string) string {
	b := make([]byte, 0, len(s))
	for i := 0; i < len(s); i++ {
		c := s[i]
		if (c == lowEscape || c == '.') && i+1 < len(s) {
			if i++; c == lowEscape {
				c = s[i] - '0'
			} else if s[i] == '_' {
				c = '/'
			}
		}
		b = append(b, c)
	}
	return string(b)
}

func (e *Entry) isObject() bool {
	return e.Type == File && isKeyName(e.Name)
}
