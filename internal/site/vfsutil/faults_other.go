//go:build !linux

package vfsutil

var ownFaults []error
