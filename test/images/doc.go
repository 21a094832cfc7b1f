// Package images tests disk images from outside, with real nodes and QEMU's own programs.
package images
