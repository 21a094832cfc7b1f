package front_test

import (
	"testing"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/manifest/manifesttest"
)

func TestTheLastCopyOfUnreadFilesStaysIfTheyComeBackRuined(t *testing.T) {
	const whole = 115
	mail := func(kind content, version int) tree {
		files := tree{}
		for path, item := range folder(kind, version, 100, whole) {
			files["/d/mail"+path] = item
		}
		return files
	}
	good, ruined, closed := mail(prose, 0), mail(noise, 1), unreadable("/d/mail", manifesttest.Dir())
	nights := func(each ...tree) func(int) tree {
		return func(n int) tree { return join(folder(prose, 0, 0, 100), each[n]) }
	}
	t.Run("always partial", func(t *testing.T) {
		expectSpares(t, asPartial, map[string]nightsCase{
			"encrypted": {",,b,b,b,b,", nights(good, good, closed, closed, ruined, ruined, good)},
			"twice":     {",,b,b,bd,b", nights(good, good, closed, ruined, closed, ruined)},
			"intact":    {",,b,", nights(good, good, closed, good)},
		})
	})
	t.Run("otherwise whole", func(t *testing.T) {
		expectSpares(t, func(req *api.CommitRequest) {
			if req.Files < whole {
				asPartial(req)
			}
		}, map[string]nightsCase{
			"encrypted": {",,,,b,b,", nights(good, good, closed, closed, ruined, ruined, good)},
			"twice":     {",,,b,b,b", nights(good, good, closed, ruined, closed, ruined)},
			"intact":    {",,,", nights(good, good, closed, good)},
			"edited":    {",,,", nights(good, good, closed, mail(prose, 1))},
		})
	})
}
