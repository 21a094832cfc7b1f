// Package packaged installs the Debian package on machines that systemd runs, and follows the manual there.
package packaged
