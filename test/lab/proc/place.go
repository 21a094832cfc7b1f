// Package proc runs the lab's child processes at its sites, measures them, and
// sees to it that neither they nor their files outlive the lab.
package proc

import (
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"runtime"
	"strings"
	"sync"

	"github.com/meshvault/meshvault/test/lab/links"
)

// Place is where processes run: a site of a shaped or simulated network, or this machine's loopback.
type Place struct {
	network *links.Network
	site    int
	ip      string
	// simulator is nil for real processes.
	simulator Simulator
}

// Here is the place for processes that need no network.
func Here() Place { return Place{ip: "127.0.0.1"} }

// Places returns a place for each site: in the network, or on loopback if that is nil.
func Places(network *links.Network, sites int) []Place {
	places := make([]Place, sites)
	for site := range places {
		if network != nil {
			places[site] = Place{network: network, site: site, ip: network.Address(site)}
			continue
		}
		// With an address of its own, nobody takes a node's port while the node is down.
		places[site] = Place{ip: fmt.Sprintf("127.%d.%d.%d", 1+rand.N(250), rand.N(256), 1+rand.N(250))}
	}
	return places
}

// Do runs f at the place, on one thread that lives at least until f returns.
func (p Place) Do(f func() error) error {
	if p.network != nil {
		return p.network.At(p.site, f)
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	return f()
}

// FreeAddresses returns n distinct addresses to listen on, with ports that the kernel chose.
func (p Place) FreeAddresses(n int) (addresses []string, err error) {
	if p.simulator != nil {
		for range n {
			addresses = append(addresses, p.simulator.NewAddress())
		}
		return addresses, nil
	}
	err = p.Do(func() error {
		for len(addresses) < n {
			l, err := net.Listen("tcp", net.JoinHostPort(p.ip, "0"))
			if err != nil {
				return err
			}
			defer l.Close() // held until all are chosen
			if _, again := given.LoadOrStore(l.Addr().String(), true); !again {
				addresses = append(addresses, l.Addr().String())
			}
		}
		// Keep outgoing connections from taking these ports before their servers do.
		return p.reserve(addresses)
	})
	return addresses, err
}

// reserve takes ports out of a site's range for outgoing connections. It must run inside Do.
func (p Place) reserve(addresses []string) error {
	if p.network == nil {
		return nil
	}
	const file = "/proc/sys/net/ipv4/ip_local_reserved_ports"
	old, err := os.ReadFile(file)
	if err != nil {
		return err
	}
	ports := strings.Fields(string(old))
	for _, address := range addresses {
		ports = append(ports, address[strings.LastIndexByte(address, ':')+1:])
	}
	return os.WriteFile(file, []byte(strings.Join(ports, ",")), 0)
}

// given has the addresses that FreeAddresses has returned. One whose server has yet to start, or is stopped, looks free.
var given sync.Map
