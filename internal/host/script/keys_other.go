//go:build unix && !linux

package script

// disableCtrlC does nothing here.
func disableCtrlC() (restore func()) { return func() {} }
