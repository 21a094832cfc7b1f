package restore

import "testing"

func TestNamesThatAFileSystemMayFoldAreAlike(t *testing.T) {
	for a, b := range map[string]string{
		"Report": "report", "straße": "STRASSE", "\u1e9e": "ss", "\ufb01le": "file", "\u212a": "k", "\u0131": "I",
		"\u00e9": "E\u0301", "a\u200db": "ab", "\u2764\ufe0f": "\u2764", "name.": "name",
	} {
		if foldName(a) != foldName(b) {
			t.Errorf("%+q and %+q would not be tried", a, b)
		}
	}
	if foldName("a") == foldName("b") {
		t.Error("all names would be tried")
	}
}
