package config

import (
	"errors"
	"fmt"
	"net"
	"regexp"
)

// S3 is the optional [s3] table of node.toml.
type S3 struct {
	// Domains are further names of the node. Under each, BUCKET.DOMAIN is served in host style.
	Domains []string `toml:"domains,omitempty"`
	// Certificate and Key are PEM files of the operator's own, absolute or relative to node.toml.
	Certificate string `toml:"certificate,omitempty"`
	Key         string `toml:"key,omitempty"`
}

var domainPattern = regexp.MustCompile(`^([a-z0-9][a-z0-9-]{0,62}\.)*[a-z][a-z0-9-]{0,62}$`)

func (s S3) check() error {
	if (s.Certificate == "") != (s.Key == "") {
		return errors.New("s3: give both certificate and key, or neither")
	}
	for _, domain := range s.Domains {
		if len(domain) > 253 || !domainPattern.MatchString(domain) {
			return fmt.Errorf("s3: %.300q is not a lowercase DNS name, such as s3.example.com", domain)
		}
	}
	return nil
}

// certifiedNames returns the names and addresses by which browsers and S3 clients may reach the node.
func (n *Node) certifiedNames() []string {
	host, _, _ := net.SplitHostPort(n.Addr) // parse has checked it.
	names := []string{host}
	if net.ParseIP(host).IsLoopback() {
		names = append(names, "localhost")
	}
	for _, domain := range n.S3.Domains {
		names = append(names, domain, "*."+domain)
	}
	return names
}
