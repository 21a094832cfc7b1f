package config

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"github.com/meshvault/meshvault/internal/trust"
)

// Profile is the one file that a host or an operator needs: who they are, and
// the sites to try, in order.
type Profile struct {
	Sites       []Site
	Credentials *trust.Credentials
}

type profileFile struct {
	Format      int    `toml:"format"`
	Credentials string `toml:"credentials,multiline"`
	Sites       []Site `toml:"site"`
}

// LoadProfile reads and checks a profile.
func LoadProfile(path string) (*Profile, error) {
	var file profileFile
	if err := ReadTOML(path, &file); err != nil {
		return nil, err
	}
	if file.Credentials == "" {
		return nil, fmt.Errorf("%s is not a profile: it holds no credentials", path)
	}
	credentials, err := trust.Parse([]byte(file.Credentials))
	if err := cmp.Or(checkFormat(file.Format), checkSites(file.Sites), err); err != nil {
		return nil, inFile(path, err)
	}
	return &Profile{Sites: file.Sites, Credentials: credentials}, nil
}

// Save writes the profile, in place of any file at path.
func (p *Profile) Save(path string) error {
	credentials, err := p.Credentials.Marshal()
	if err != nil {
		return err
	}
	comment := fmt.Sprintf("The Meshvault profile of %s. Keep it secret. Sites are tried in order.", p.Credentials.Identity())
	return writeTOML(path, comment, profileFile{Format: format, Credentials: string(credentials), Sites: p.Sites})
}

// Choose returns the one site with the given name, or all if the name is empty.
func (p *Profile) Choose(name string) ([]Site, error) {
	if name == "" {
		return p.Sites, nil
	}
	if i := slices.IndexFunc(p.Sites, func(s Site) bool { return s.Name == name }); i >= 0 {
		return p.Sites[i : i+1], nil
	}
	names := make([]string, len(p.Sites))
	for i, site := range p.Sites {
		names[i] = site.Name
	}
	return nil, fmt.Errorf("the profile has no site %q; it has %s", name, strings.Join(names, ", "))
}

// Learn adds a site, or the addresses of one that the profile lacks. It drops
// none, since they may be the only ones that work from this machine.
func (p *Profile) Learn(site Site) {
	sites := slices.Clone(p.Sites)
	i := slices.IndexFunc(sites, func(s Site) bool { return s.Name == site.Name })
	if i < 0 {
		i = len(sites)
		sites = append(sites, Site{Name: site.Name})
	}
	for _, addr := range site.Nodes {
		if !slices.Contains(sites[i].Nodes, addr) {
			sites[i].Nodes = append(slices.Clip(sites[i].Nodes), addr)
		}
	}
	if checkSites(sites) == nil {
		p.Sites = sites
	}
}

// Prefer moves the site with the given name, if there is one, to the front.
func (p *Profile) Prefer(name string) {
	if i := slices.IndexFunc(p.Sites, func(s Site) bool { return s.Name == name }); i > 0 {
		p.Sites = slices.Concat(p.Sites[i:i+1], p.Sites[:i], p.Sites[i+1:])
	}
}

// LoadOrMakeKey returns the key in a file, which it creates if need be.
func LoadOrMakeKey(path string) (trust.Key, error) {
	text, err := ReadText(path)
	if err == nil {
		key, err := trust.ParseKey(text)
		return key, inFile(path, err)
	}
	if !errors.Is(err, fs.ErrNotExist) {
		return trust.Key{}, err
	}
	key, err := trust.NewKey()
	if err != nil {
		return key, err
	}
	if text, err = key.Marshal(); err != nil {
		return key, err
	}
	return key, WriteFile(path, text)
}
