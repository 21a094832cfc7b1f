package archive

import (
	"fmt"
	"testing"

	"github.com/meshvault/meshvault/internal/format/archive/archivetest"
)

func TestOddFilesArriveWhateverTheirOldVersion(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			send(t, archivetest.Odd(seed, 1), [][]byte{archivetest.Odd(seed, 0)}, 1+int(seed%3)*8, seed%5 < 2)
		})
	}
}
