package qemu

import (
	"regexp"
	"strings"
	"testing"
)

func TestADefinitionLosesOnlyTheWrappingsOfSavedDisks(t *testing.T) {
	// The brackets mark what goes.
	const marked = `<domain><metadata><disk><backingStore/></disk></metadata><devices>
  <disk><source file='a&amp;b'><slices><slice/></slices><encryption format='luks'/>[<dataStore/>]</source>[
    <backingStore><source file='base'/><backingStore/></backingStore>]
    <target dev='vda'/></disk>
  <disk><backingStore><source file='left out'/></backingStore></disk>
  <disk>[<mirror><source/></mirror>]<encryption/></disk>
</devices></domain>`
	got, err := flatten([]byte(strings.NewReplacer("[", "", "]", "").Replace(marked)), func(disk int) bool { return disk != 1 })
	if want := regexp.MustCompile(`\[[^]]*]`).ReplaceAllString(marked, ""); err != nil || string(got) != want {
		t.Errorf("got %s, %v", got, err)
	}
}
