package retention

import (
	"slices"

	"github.com/meshvault/meshvault/internal/site/kv"
)

// IsRetired reports whether one host is among the Retired.
func IsRetired(r kv.Reader, register Register, host string) bool {
	return slices.ContainsFunc(storedRetirements(r, host), func(rt retirement) bool { return rt.stands(register(r, host)) })
}
