// Package script runs the commands before, during and after a backup.
package script

import "time"

// Grace is how long a command that is told to end may take.
const Grace = 10 * time.Second
