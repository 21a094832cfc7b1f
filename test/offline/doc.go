// Package offline tests archives, and reading a site's disks with no node, on real processes.
package offline
