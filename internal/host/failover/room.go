package failover

import (
	"os"
	"time"

	"github.com/meshvault/meshvault/internal/config"
)

// noRoomFor is how long a host's streams avoid a site at which one ran out of room. Nobody knows
// a stream's size beforehand, and it can't be read again, so each try there may cost a night's dump.
const noRoomFor = 30 * 24 * time.Hour

// RememberNoRoom notes that a site had no room for the rest of a stream.
func RememberNoRoom(profile *config.Profile, site string) {
	remember(memoryFile(profile, "full", site), "")
}

// HadNoRoom reports whether that has happened lately.
func HadNoRoom(profile *config.Profile, site string) bool {
	info, err := os.Stat(memoryFile(profile, "full", site))
	return err == nil && time.Since(info.ModTime()).Abs() < noRoomFor
}
