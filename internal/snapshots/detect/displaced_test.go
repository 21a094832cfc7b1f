package detect

import "testing"

func TestDisplacedFilesNeitherHideAnAttackNorCountAsLost(t *testing.T) {
	good, encrypted := documents('A'), documents('1')
	tell(t, map[string]story{
		"an attack during the backup": {"..rr", func(n int) tree { return []tree{good, good, encrypted.WithDisplaced(good), encrypted}[n] }},
		"a night with many displaced": {"....", func(n int) tree { return []tree{good, good, good.WithDisplaced(documents('B')), good}[n] }},
	})
}
