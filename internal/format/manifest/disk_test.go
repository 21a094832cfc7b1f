package manifest

import "testing"

func TestADisksNoteIsAFieldThatAnyReaderKeeps(t *testing.T) {
	for _, note := range []DiskNote{{}, {Turn: 31}, {SliceSize: 1}, {1 << 63, 1 << 40, 512}} {
		var e Entry
		if e.SetDiskNote(note); !validExtra(e.Extra) || e.DiskNote() != note || (e.Extra == "") != (note == DiskNote{}) {
			t.Errorf("%+v is stored as %q, and read as %+v", note, e.Extra, e.DiskNote())
		}
		if e.Extra += string(appendField(nil, tagDisk+100, "later")); e.DiskNote() != note {
			t.Errorf("beside a later field, %+v is read as %+v", note, e.DiskNote())
		}
	}
	if cut := (&Entry{Extra: string(appendField(nil, tagDisk, "\x01"))}); cut.DiskNote() != (DiskNote{}) {
		t.Errorf("a note that is cut short is read as %+v", cut.DiskNote())
	}
}
