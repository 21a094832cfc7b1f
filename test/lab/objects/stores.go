package objects

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	"github.com/meshvault/meshvault/test/lab/mesh"
	"github.com/meshvault/meshvault/test/lab/proc"
)

// store is a running S3 store with a site in each place of the network.
type store struct {
	// These are as `bucket key` prints them.
	AccessKey string              `json:"access_key"`
	SecretKey string              `json:"secret_key"`
	Region    string              `json:"region"`
	CA        string              `json:"ca"`
	Endpoints map[string][]string `json:"endpoints"`

	// sites are Meshvault's.
	sites     []*mesh.Site
	processes []interface {
		Usage() proc.Usage
		Kill()
	}
}

func (s *store) usage() (total proc.Usage) {
	for _, p := range s.processes {
		total = total.Add(p.Usage())
	}
	return total
}

// profile starts or ends the profiles of Meshvault's nodes, if MESHVAULT_PPROF asks for them.
func (s *store) profile(signal syscall.Signal) {
	for _, site := range s.sites {
		for _, n := range site.Nodes {
			if os.Getenv("MESHVAULT_PPROF") != "" {
				n.Signal(signal)
			}
		}
	}
}

func (s *store) close() {
	for _, p := range s.processes {
		p.Kill()
	}
}

func (s *store) startMeshvault(ctx context.Context, cfg mesh.Config) error {
	m, err := mesh.Start(ctx, cfg)
	if err != nil {
		return err
	}
	s.sites = m.Sites
	for _, n := range m.Nodes() {
		s.processes = append(s.processes, n)
	}
	return m.Sites[0].Ask(ctx, s, "bucket", "key", "--host", "db")
}

// startMinIO gives each site as many processes as Meshvault's has, with a drive each, and joins the sites by site replication.
func (s *store) startMinIO(ctx context.Context, cfg mesh.Config) error {
	s.AccessKey, s.SecretKey, s.Region, s.Endpoints = "lab", rand.Text(), "us-east-1", map[string][]string{}
	certs := filepath.Join(cfg.Dir, "certs")
	if err := errors.Join(proc.Require("minio", "mc"), s.certify(cfg, certs)); err != nil {
		return err
	}
	env := []string{
		"HOME=" + cfg.Dir, "SSL_CERT_FILE=" + filepath.Join(certs, "public.crt"), "MINIO_ROOT_USER=" + s.AccessKey, "MINIO_ROOT_PASSWORD=" + s.SecretKey,
		"MINIO_UPDATE=off", "MINIO_CALLHOME_ENABLE=off", "MINIO_BROWSER=off", "MINIO_CI_CD=on", "AWS_EC2_METADATA_DISABLED=true",
	}
	log, err := os.Create(filepath.Join(cfg.Dir, "minio.log"))
	if err != nil {
		return err
	}
	defer log.Close()
	places, join := proc.Places(cfg.Network, cfg.Sites), []string{"admin", "replicate", "add"}
	for i, place := range places {
		site := mesh.SiteName(i)
		addresses, err := place.FreeAddresses(cfg.Nodes)
		if err != nil {
			return err
		}
		var drives []string
		for n, address := range addresses {
			s.Endpoints[site] = append(s.Endpoints[site], "https://"+address)
			drives = append(drives, fmt.Sprintf("https://%s%s/%s-%d", address, cfg.Dir, site, n))
		}
		for _, address := range addresses {
			cmd := exec.Command("minio", append([]string{"server", "--address", address, "--certs-dir", certs}, drives...)...)
			cmd.Env, cmd.Stdout, cmd.Stderr = env, log, log
			p, err := place.Start(cmd)
			if err != nil {
				return err
			}
			s.processes = append(s.processes, p)
		}
		env, join = append(env, fmt.Sprintf("MC_HOST_%s=https://%s:%s@%s", site, s.AccessKey, s.SecretKey, addresses[0])), append(join, site)
	}
	if len(places) == 1 {
		return nil
	}
	return patiently(ctx, func() error {
		cmd := exec.Command("mc", join...)
		cmd.Env = env
		_, err := places[0].Succeed(ctx, cmd)
		return err
	})
}

// certify writes one self-signed certificate for all sites.
func (s *store) certify(cfg mesh.Config, dir string) error {
	template := &x509.Certificate{NotAfter: time.Now().AddDate(0, 0, 1), IsCA: true, BasicConstraintsValid: true}
	for site := range cfg.Sites {
		template.IPAddresses = append(template.IPAddresses, net.ParseIP(cfg.Network.Address(site)))
	}
	public, private, err := ed25519.GenerateKey(nil)
	if err != nil {
		return err
	}
	cert, certErr := x509.CreateCertificate(rand.Reader, template, template, public, private)
	key, keyErr := x509.MarshalPKCS8PrivateKey(private)
	s.CA = string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: cert}))
	return errors.Join(certErr, keyErr, os.MkdirAll(dir, 0o700),
		os.WriteFile(filepath.Join(dir, "public.crt"), []byte(s.CA), 0o600),
		os.WriteFile(filepath.Join(dir, "private.key"), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}), 0o600))
}

// patiently tries for a minute, as is needed while a store starts.
func patiently(ctx context.Context, try func() error) error {
	for began := time.Now(); ; time.Sleep(500 * time.Millisecond) {
		if err := try(); err == nil || ctx.Err() != nil || time.Since(began) > time.Minute {
			return err
		}
	}
}
