package failover

import (
	"os"
	"strings"

	"github.com/meshvault/meshvault/internal/config"
	"github.com/meshvault/meshvault/internal/trust"
)

// The nodes that a host has heard to be revoked are kept in the cache, one key a line. A host that loses them hears of them again.

func revokedFile(profile *config.Profile) string { return memoryFile(profile, "revoked", "nodes") }

// RecallRevoked has a profile shun them.
func RecallRevoked(profile *config.Profile) {
	text, _ := os.ReadFile(revokedFile(profile)) // Mostly there are none.
	for key := range strings.FieldsSeq(string(text)) {
		profile.Credentials.Shun(trust.Fingerprint(key))
	}
}

// RememberRevoked has a profile shun, now and in later commands, the nodes of those notices that are genuine.
func RememberRevoked(profile *config.Profile, notices []trust.Notice) {
	if len(notices) == 0 {
		return
	}
	RecallRevoked(profile) // Another command may have added some.
	for i := range notices {
		if profile.Credentials.CheckNotice(&notices[i]) == nil {
			profile.Credentials.Shun(notices[i].Node)
		}
	}
	var keys []string
	for _, key := range profile.Credentials.Shunned() {
		keys = append(keys, string(key))
	}
	remember(revokedFile(profile), strings.Join(keys, "\n"))
}
