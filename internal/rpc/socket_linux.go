package rpc

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"net"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// tuneForWAN prepares a socket for a long path. Each option may be refused, and
// the connection works without it.
func tuneForWAN(socket uintptr) {
	fd := int(socket)
	_ = unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr")
	// Only the forcing options pass the kernel's limits. The plain ones would
	// turn off autotuning and leave less than it gives.
	_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_SNDBUFFORCE, wanWindow/2)
	if unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, wanWindow/2) == nil {
		// Without autotuning, an accepted connection would keep the window of its first buffer.
		_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_WINDOW_CLAMP, wanWindow)
	}
	dropWhenSilent(socket)
	// Unsent data waits in the process, where a call can still be cancelled.
	limitUnsent(socket, leastUnsent)
}

func limitUnsent(socket uintptr, bytes int) {
	_ = unix.SetsockoptInt(int(socket), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, bytes)
}

// dropAfter limits the wait for data that is not acknowledged, or not taken.
func dropAfter(socket uintptr, limit time.Duration) {
	_ = unix.SetsockoptInt(int(socket), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(limit.Milliseconds()))
}

// roundTrips returns the shortest that a connection has seen and the mean of its latest, or zeros if they are unknown.
func roundTrips(c net.Conn) (least, lately time.Duration) {
	control(c, func(socket uintptr) {
		if info, ok := tcpOption[unix.TCPInfo](socket, unix.TCP_INFO); ok {
			least, lately = time.Duration(info.Min_rtt)*time.Microsecond, time.Duration(info.Rtt)*time.Microsecond
		}
	})
	return least, lately
}

// sendingOf counts all that a connection has ever sent again.
func sendingOf(c net.Conn) (s Sending) {
	control(c, func(socket uintptr) {
		if info, ok := tcpOption[unix.TCPInfo](socket, unix.TCP_INFO); ok {
			s = Sending{RoundTrip: time.Duration(info.Rtt) * time.Microsecond, Resent: int64(info.Bytes_retrans)}
			s.Unsent = func() int { return unsentOf(c) }
		}
	})
	return s
}

func unsentOf(c net.Conn) (bytes int) {
	control(c, func(socket uintptr) {
		info, _ := tcpOption[unix.TCPInfo](socket, unix.TCP_INFO)
		bytes = int(info.Notsent_bytes)
	})
	return bytes
}

func socketDelivery(socket uintptr) Delivery {
	const longestTrip = 50 // milliseconds, within a site
	info, _ := tcpOption[unix.TCPInfo](socket, unix.TCP_INFO)
	d := Delivery{Resent: info.Total_retrans, Timeouts: info.Total_rto, Pending: info.Unacked > 0 || info.Notsent_bytes > 0, MTU: info.Pmtu}
	if info.Last_data_sent > longestTrip {
		d.Stuck = int(info.Retransmits) // the timeouts since the last acknowledgement
	}
	return d
}

// lastReceived returns when the kernel last took data of a connection in, or zero.
func lastReceived(c net.Conn) (last time.Time) {
	control(c, func(socket uintptr) {
		if info, ok := tcpOption[unix.TCPInfo](socket, unix.TCP_INFO); ok {
			last = time.Now().Add(-time.Duration(info.Last_data_recv) * time.Millisecond)
		}
	})
	return last
}

// awaitBytes waits until a connection has something to read, and is then lastReceived.
// It reads nothing, since that would let the peer send more.
func awaitBytes(c net.Conn) time.Time {
	if direct, ok := c.(*directConn); ok {
		_ = direct.raw.Read(func(fd uintptr) bool { // The read that follows meets the same error.
			var one [1]byte
			_, _, err := unix.Recvfrom(int(fd), one[:], unix.MSG_PEEK|unix.MSG_DONTWAIT)
			return !errors.Is(err, unix.EAGAIN)
		})
	}
	return lastReceived(c)
}

// hungUp reports whether the peer has closed a connection, even if not all that it sent has been read.
func hungUp(c net.Conn) (closed bool) {
	control(c, func(socket uintptr) {
		info, ok := tcpOption[unix.TCPInfo](socket, unix.TCP_INFO)
		closed = ok && info.State != unix.BPF_TCP_ESTABLISHED
	})
	return closed
}

// hasBytes reports whether more waits to be read than a slow line brings while a reader wakes.
func hasBytes(c net.Conn) (has bool) {
	const much = 64 << 10
	control(c, func(socket uintptr) {
		waiting, err := unix.IoctlGetInt(int(socket), unix.SIOCINQ)
		has = err == nil && waiting >= much
	})
	return has
}

func flowOf(c net.Conn) (f flow, known bool) {
	control(c, func(socket uintptr) {
		info, ok := tcpOption[unix.TCPInfo](socket, unix.TCP_INFO)
		f, known = flow{acked: int64(info.Bytes_acked), blocked: info.Unacked == 0 && info.Notsent_bytes > 0}, ok
	})
	return f, known
}

// hasRoom reports whether a write would not wait.
func hasRoom(c net.Conn) (has bool) {
	control(c, func(socket uintptr) {
		polled := []unix.PollFd{{Fd: int32(socket), Events: unix.POLLOUT}}
		_, err := unix.Poll(polled, 0)
		has = err == nil && polled[0].Revents&unix.POLLOUT != 0
	})
	return has
}

// descriptorLimit returns how many files and sockets the process may have open.
func descriptorLimit() int {
	var limit unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) != nil {
		return math.MaxInt32
	}
	return int(min(limit.Cur, math.MaxInt32))
}

// Congestion names the congestion control that connections between sites get:
// "bbr" if the kernel offers it to this process, and otherwise its default.
func Congestion() string {
	name, _ := trySocket(tuneForWAN)
	return name
}

// HostUsesBBR reports whether a host's connections do, which keep the kernel's default.
func HostUsesBBR() bool {
	name, _ := trySocket(func(uintptr) {})
	return name == "bbr"
}

// Window returns how many bytes are worth asking for at once on one connection
// between sites. More than that need another connection.
func Window() int {
	switch name, buffer := trySocket(tuneForWAN); {
	case name != "bbr":
		return 1 // Each lost packet halves a connection's rate, so the more the better.
	case buffer >= wanWindow:
		return 2 * wanWindow
	}
	// A buffer holds three quarters of its size in flight, and twice as much should wait behind that.
	return min(2*bufferLimit("tcp_wmem"), 2*bufferLimit("tcp_rmem"), 2*wanWindow)
}

// trySocket returns the congestion control and the send buffer that a socket has after tune.
func trySocket(tune func(socket uintptr)) (congestion string, buffer int) {
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return "unknown", 0
	}
	defer func() { _ = unix.Close(fd) }()
	tune(uintptr(fd))
	buffer, _ = unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_SNDBUF) // zero if it fails
	if congestion, err = unix.GetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION); err != nil {
		return "unknown", buffer
	}
	return congestion, buffer
}

// bufferLimit returns the size to which the kernel lets a socket's buffer grow.
func bufferLimit(setting string) int {
	var least, initial, most int
	text, _ := os.ReadFile("/proc/sys/net/ipv4/" + setting) // Scanning fails too if this does.
	if _, err := fmt.Sscan(string(text), &least, &initial, &most); err != nil || most <= 0 {
		return defaultBuffer
	}
	return most
}

// reviewEvery saves a fast link a review for each write.
const reviewEvery = 20 * time.Millisecond

// govern returns what must be called before each write to a connection, to keep it under a governor.
// Only replies are bulk.
func govern(c net.Conn, bulk bool) (beforeWrite func()) {
	var mu sync.Mutex
	var reviewed time.Time
	var timer *time.Timer
	g := &governor{restarted: time.Now(), restartsOnly: !bulk}
	beforeWrite = func() {
		mu.Lock()
		defer mu.Unlock()
		if time.Since(reviewed) < reviewEvery {
			return
		}
		reviewed = time.Now()
		control(c, func(socket uintptr) {
			if busy := g.apply(int(socket)); busy { // The next write may be long in coming.
				timer.Reset(2 * reviewEvery)
			}
		})
	}
	timer = time.AfterFunc(time.Hour, beforeWrite)
	timer.Stop()
	return beforeWrite
}

// apply reviews a socket, and reports whether it has much on its way.
func (g *governor) apply(fd int) (busy bool) {
	const gainOfOne = 256
	tcp, ok := tcpOption[unix.TCPInfo](uintptr(fd), unix.TCP_INFO)
	if !ok {
		return false
	}
	bbr, ok := tcpOption[unix.TCPBBRInfo](uintptr(fd), unix.TCP_CC_INFO)
	if !ok || bbr.Pacing_gain == 0 { // It is all zeros under Reno or CUBIC.
		return false
	}
	now := sending{
		at: time.Now(), sent: tcp.Bytes_sent, resent: tcp.Bytes_retrans, estimate: float64(uint64(bbr.Bw_hi)<<32 | uint64(bbr.Bw_lo)),
		packets: tcp.Delivered, packetSize: tcp.Snd_mss,
		trip: time.Duration(tcp.Min_rtt) * time.Microsecond, lately: time.Duration(tcp.Rtt) * time.Microsecond,
		starting: bbr.Pacing_gain > 2*gainOfOne, idle: tcp.Unacked == 0 && tcp.Notsent_bytes == 0, backlogged: tcp.Notsent_bytes > 0,
	}
	now.cruising = !now.starting && bbr.Cwnd_gain > gainOfOne && bbr.Pacing_gain > gainOfOne/2
	limit, unsent := g.limit(), g.unsent()
	restart := g.review(now)
	// The connection works without these.
	if g.limit() != limit {
		_ = unix.SetsockoptUint64(fd, unix.SOL_SOCKET, unix.SO_MAX_PACING_RATE, cmp.Or(g.limit(), math.MaxUint64))
	}
	if g.unsent() != unsent {
		_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, g.unsent())
	}
	if restart {
		restartBBR(fd)
	}
	return tcp.Notsent_bytes+tcp.Unacked*tcp.Snd_mss >= leastBytes
}

// restartBBR returns a socket to BBR's start-up, which only a change of congestion control does.
// Every process may choose Reno, and this socket has been allowed BBR.
func restartBBR(fd int) {
	for _, name := range []string{"reno", "bbr"} {
		_ = unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, name)
	}
}
