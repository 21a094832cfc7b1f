//go:build !linux

package rpc

import (
	"math"
	"net"
	"time"
)

func tuneForWAN(uintptr)                                {}
func limitUnsent(uintptr, int)                          {}
func dropAfter(uintptr, time.Duration)                  {}
func roundTrips(net.Conn) (least, lately time.Duration) { return 0, 0 }
func sendingOf(net.Conn) Sending                        { return Sending{} }
func lastReceived(net.Conn) time.Time                   { return time.Time{} }
func awaitBytes(net.Conn) time.Time                     { return time.Time{} }
func hungUp(net.Conn) bool                              { return false }
func hasBytes(net.Conn) bool                            { return false }
func flowOf(net.Conn) (flow, bool)                      { return flow{}, false }
func hasRoom(net.Conn) bool                             { return false }
func descriptorLimit() int                              { return math.MaxInt32 }
func socketDelivery(uintptr) Delivery                   { return Delivery{} }
func direct(c net.Conn) net.Conn                        { return c }

// Congestion names the congestion control that connections between sites get.
func Congestion() string { return "unknown" }

// HostUsesBBR reports whether a host's connections do.
func HostUsesBBR() bool { return false }

// Window returns how many bytes are worth asking for at once on one connection between sites.
func Window() int { return 2 * defaultBuffer }

func govern(net.Conn, bool) (beforeWrite func()) { return nil }

func deliveryRate(net.Conn) uint64 { return 0 }
