//go:build !linux

package rpc

func tuneForWAN(uintptr) {}

// Congestion names the congestion control that connections between sites get.
func Congestion() string { return "unknown" }

// Reach returns how many bytes are worth asking for at once on one connection between sites.
func Reach() int { return 2 * defaultBuffer }

func (*governor) apply(uintptr) {}
