package links

import (
	"errors"
	"fmt"
	"net"
	"os"
	"runtime"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netns"
	"golang.org/x/sys/unix"
)

// ErrNoPrivilege says that this process may not build a shaped network.
var ErrNoPrivilege = errors.New("shaped links need root (CAP_SYS_ADMIN and CAP_NET_ADMIN) and /dev/net/tun: run it with sudo, or use --loopback")

// onThrowawayThread runs f on a thread that ends with it, so f may move the thread to another namespace.
func onThrowawayThread(f func() error) error {
	done := make(chan error)
	go func() {
		runtime.LockOSThread()
		if unix.Gettid() == unix.Getpid() {
			// The main thread can't end. Holding it makes the next attempt take another.
			defer runtime.UnlockOSThread()
			done <- onThrowawayThread(f)
			return
		}
		done <- f()
	}()
	return <-done
}

// buildSite gives a site its namespace, its address and a TUN device towards every other site.
func (n *Network) buildSite(site int, congestion string) error {
	ns, err := netns.New()
	if err != nil {
		return fmt.Errorf("create a network namespace: %w", err)
	}
	n.namespaces = append(n.namespaces, ns)
	lo, err := netlink.LinkByName("lo")
	if err != nil {
		return err
	}
	if err := errors.Join(netlink.LinkSetUp(lo), netlink.AddrAdd(lo, &netlink.Addr{IPNet: hostRoute(site)})); err != nil {
		return err
	}
	// IPv6 would put router solicitations on the links. A kernel without it lacks the file.
	_ = os.WriteFile("/proc/sys/net/ipv6/conf/default/disable_ipv6", []byte("1"), 0)
	if err := setCongestion(congestion); err != nil {
		return err
	}
	for peer := range n.devices {
		if peer == site {
			continue
		}
		name := fmt.Sprintf("to%d", peer)
		if n.devices[site][peer], err = openTUN(name); err != nil {
			return err
		}
		device, err := netlink.LinkByName(name)
		if err != nil {
			return err
		}
		if err := errors.Join(
			netlink.LinkSetMTU(device, MTU),
			netlink.LinkSetTxQLen(device, 1<<14), // so that only the modelled queue drops packets
			netlink.LinkSetUp(device),
			netlink.RouteAdd(&netlink.Route{LinkIndex: device.Attrs().Index, Dst: hostRoute(peer), Src: hostRoute(site).IP}),
		); err != nil {
			return fmt.Errorf("set up %s: %w", name, err)
		}
	}
	return nil
}

func hostRoute(site int) *net.IPNet {
	return &net.IPNet{IP: net.IPv4(10, 77, byte(site), 1), Mask: net.CIDRMask(32, 32)}
}

func setCongestion(name string) error {
	if name == "" {
		return nil
	}
	if err := os.WriteFile("/proc/sys/net/ipv4/tcp_congestion_control", []byte(name), 0); err != nil {
		// Not wrapped: a refusal here is not a lack of privileges.
		return fmt.Errorf("can't make %q the sites' congestion control (%s): a namespace may only choose from the machine's net.ipv4.tcp_allowed_congestion_control, so add it there or choose reno",
			name, err.Error())
	}
	return nil
}

func openTUN(name string) (int, error) {
	fd, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return 0, fmt.Errorf("open /dev/net/tun: %w", err)
	}
	request, err := unix.NewIfreq(name)
	if err == nil {
		request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI | unix.IFF_VNET_HDR)
		err = unix.IoctlIfreq(fd, unix.TUNSETIFF, request)
	}
	if err == nil {
		err = unix.IoctlSetInt(fd, unix.TUNSETOFFLOAD, unix.TUN_F_CSUM|unix.TUN_F_TSO4)
	}
	if err != nil {
		return 0, errors.Join(fmt.Errorf("create the TUN device %s: %w", name, err), unix.Close(fd))
	}
	return fd, nil
}
