package fleet

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/meshvault/meshvault/internal/admin/jobs"
	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/clock"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/pin"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/members"
	"github.com/meshvault/meshvault/internal/trust"
	"github.com/meshvault/meshvault/internal/wait"
)

const (
	// nodePatience and sitePatience bound the wait for a node of this site, and for another site, which waits for its own nodes.
	nodePatience, sitePatience = 2 * time.Second, 5 * time.Second
	// nextNodeAfter is how long one node of another site is waited for before another is asked as well.
	nextNodeAfter = time.Second
)

var inquire = rpc.Method[inquiry, hearsay]{Path: "/fleet/1/inquire", Allow: rpc.MeshNodes, Reserve: 16 << 20}

// inquireNode is apart from inquire, whose handler makes it, so that the two do not wait for one budget.
var inquireNode = rpc.Method[inquiry, hearsay]{Path: "/fleet/1/node", Allow: rpc.SiteNodes, Reserve: 8 << 20}

// inquiry asks what is known of some hosts.
type inquiry struct {
	// Hosts are patterns. A host must also come after After, and not after Last unless that is empty.
	Hosts       []string
	After, Last string
	// Ask, with Post, is to wait for their agents, once these have Revision of its job. Without, a Key chooses runs.
	Ask      api.Ask
	Revision uint64
	Post     bool
	// Runs adds those that are running, Failed the failed ones, and Stored the hosts that were seen only long ago.
	Runs, Failed, Stored bool
	// Since, unless zero, leaves out the runs that failed longer ago.
	Since time.Duration

	// asker is known only to the node that was asked, which sifts what the others say.
	asker trust.Identity
}

func (q *inquiry) matcher() func(host string) bool {
	patterns := jobs.Compile(q.Hosts...)
	return func(host string) bool {
		return host > q.After && (q.Last == "" || host <= q.Last) && patterns.Match(host) && q.asker.Sees(host)
	}
}

// hearsay is what some nodes know.
type hearsay struct {
	Hosts   []sighting
	Failed  []api.Run
	Unheard []string
}

// sighting is what one node knows of a host. Ages are counted back from the answer.
type sighting struct {
	Host, Version string
	// Seen is negative if it never was.
	Seen time.Duration
	// Agents has several if the host was copied, or its agent restarted.
	Agents []agentSighting `cbor:",omitzero"`
	// Begun are the backups that began at the node.
	Begun []api.AgentRun `cbor:",omitzero"`
}

type agentSighting struct {
	Instance  record.Key
	Polled    time.Duration
	Connected bool
	Runs      []api.AgentRun `cbor:",omitzero"`
}

func (seen sighting) connected() bool {
	return slices.ContainsFunc(seen.Agents, func(a agentSighting) bool { return a.Connected })
}

// together calls each of n askers at once, and joins what they hear.
func together(n int, ask func(i int) (name string, heard *hearsay)) (all hearsay) {
	var mu sync.Mutex
	var asking sync.WaitGroup
	for i := range n {
		asking.Go(func() {
			name, heard := ask(i)
			if heard == nil {
				heard = &hearsay{Unheard: []string{name}}
			}
			mu.Lock()
			defer mu.Unlock()
			all = hearsay{append(all.Hosts, heard.Hosts...), append(all.Failed, heard.Failed...), append(all.Unheard, heard.Unheard...)}
		})
	}
	asking.Wait()
	slices.Sort(all.Unheard)
	return all
}

func (s *Service) otherSites(r kv.Reader) []members.Member {
	sites := s.Catalog.Mesh.Members(r) //nolint:forbidigo // An agent may poll any site.
	return slices.DeleteFunc(sites, func(m members.Member) bool { return m.Name == s.Catalog.Site || m.Retired || len(m.Nodes) == 0 })
}

// askMesh asks every node of every site.
func (s *Service) askMesh(ctx context.Context, q inquiry) (heard hearsay) {
	rpc.Aside(ctx, func() { heard = s.askSites(ctx, q) })
	return heard
}

func (s *Service) askSites(ctx context.Context, q inquiry) hearsay {
	var sites []members.Member
	s.Group.Look(func(r kv.Reader) { sites = s.otherSites(r) })
	ctx, cancel := context.WithTimeout(ctx, sitePatience)
	defer cancel()
	return together(len(sites)+1, func(i int) (string, *hearsay) {
		if i == len(sites) {
			return s.Catalog.Site, s.askSite(ctx, &q)
		}
		site := sites[i]
		heard, _ := wait.First(ctx, len(site.Nodes), nextNodeAfter, func(ctx context.Context, i int) (*hearsay, error) {
			return inquire.Call(ctx, s.clientFor(site.Name), site.Nodes[i], &q)
		})
		return site.Name, heard
	})
}

func (s *Service) clientFor(site string) *rpc.Client {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.clients[site] == nil {
		s.clients[site] = rpc.NewClient(s.Credentials, rpc.Options{Site: site, Dial: s.Mux.Dial})
	}
	return s.clients[site]
}

func (s *Service) closeClients() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, c := range s.clients {
		c.Close()
	}
}

// answer speaks for this site.
func (s *Service) answer(ctx context.Context, q *inquiry) (*hearsay, error) {
	if !s.Group.KeepsUp() {
		return nil, rpc.Errorf(rpc.Unavailable, "%s is catching up", s.Group.Self().Name)
	}
	return s.askSite(ctx, q), nil
}

// askSite asks the site's nodes that are up, and adds what the site has stored.
func (s *Service) askSite(ctx context.Context, q *inquiry) *hearsay {
	ctx, cancel := context.WithTimeout(ctx, nodePatience)
	defer cancel()
	kept := make(chan error, 1)
	if q.Post {
		go func() { kept <- s.keepAsk(ctx, q) }()
	}
	nodes := s.Group.Live()
	heard := together(len(nodes), func(i int) (string, *hearsay) {
		heard, _ := inquireNode.Call(ctx, s.Client, nodes[i].Addr, q)
		return nodes[i].Name, heard
	})
	if q.Post && <-kept != nil {
		heard.Unheard = append(heard.Unheard, "the leader of "+s.Catalog.Site)
	}
	if !q.Failed && !q.Stored {
		return &heard
	}
	_, _ = s.Group.Barrier(ctx) // Without a leader there is no later state.
	matches, now := q.matcher(), clock.Now()
	var since time.Time
	if q.Since > 0 {
		since = now.Add(-q.Since)
	}
	s.Group.Look(func(r kv.Reader) {
		for key, value := range r.Scan([]byte(failedPrefix+q.After), kv.PrefixEnd([]byte(failedPrefix+q.Last))) {
			if q.Failed && matches(string(key[len(failedPrefix):])) {
				heard.Failed = append(heard.Failed, s.failuresIn(value, since)...)
			}
		}
		for key, value := range kv.Prefix(r, []byte(sightingPrefix)) {
			if !q.Stored {
				break
			} else if matches(string(key[len(sightingPrefix):])) {
				seen := kv.Decode[lastSeen](value)
				heard.Hosts = append(heard.Hosts, sighting{Host: seen.Host, Version: seen.Version, Seen: max(0, now.Sub(seen.Time))})
			}
		}
	})
	return &heard
}

// answerAlone speaks for this node.
func (s *Service) answerAlone(ctx context.Context, q *inquiry) (*hearsay, error) {
	if q.Post {
		if err := s.post(askOf(q), 0); err != nil {
			return nil, err
		}
	}
	if q.Runs {
		_, _ = s.Group.Barrier(ctx) // A backup that has just been saved is not to be shown as running.
	}
	heard, matches := new(hearsay), q.matcher()
	s.Group.Look(func(r kv.Reader) {
		s.board.mu.Lock()
		defer s.board.mu.Unlock()
		for name, h := range s.board.hosts {
			if matches(name) {
				heard.Hosts = append(heard.Hosts, h.sighting(r, name, q))
			}
		}
	})
	return heard, nil
}

func (h *host) sighting(r kv.Reader, name string, q *inquiry) sighting {
	seen := sighting{Host: name, Version: h.version, Seen: -1}
	if !h.seen.IsZero() {
		seen.Seen = time.Since(h.seen)
	}
	for _, a := range h.agents {
		told := agentSighting{Instance: a.instance, Polled: time.Since(a.polled), Connected: time.Now().Before(a.until)}
		for _, run := range a.runs {
			if q.Runs && wanted(run, q.Ask.Key) && (told.Connected || run.State != api.RunRunning) {
				run.Age += told.Polled
				told.Runs = append(told.Runs, run)
			}
		}
		seen.Agents = append(seen.Agents, told)
	}
	for _, backup := range h.begun {
		if q.Runs && q.Ask.Key.IsZero() && pin.IsOpen(r, backup.key) {
			seen.Begun = append(seen.Begun, api.AgentRun{Job: backup.dataset, State: api.RunRunning, Age: time.Since(backup.at)})
		}
	}
	return seen
}

func wanted(run api.AgentRun, ask record.Key) bool {
	return ask.IsZero() || slices.Contains(run.Asks, ask) || slices.Contains(run.Queued, ask)
}

// latest joins the sightings of each host. Of each agent, only the last poll counts.
func (h hearsay) latest() map[string]sighting {
	newer := func(a, b time.Duration) bool { return a >= 0 && (b < 0 || a < b) }
	all := make(map[string]sighting, len(h.Hosts))
	for _, next := range h.Hosts {
		seen, known := all[next.Host]
		if !known {
			seen = sighting{Host: next.Host, Seen: -1}
		}
		if next.Version != "" && (seen.Version == "" || newer(next.Seen, seen.Seen)) {
			seen.Version = next.Version
		}
		if newer(next.Seen, seen.Seen) {
			seen.Seen = next.Seen
		}
		for _, a := range next.Agents {
			if i := slices.IndexFunc(seen.Agents, func(old agentSighting) bool { return old.Instance == a.Instance }); i < 0 {
				seen.Agents = append(seen.Agents, a)
			} else if a.Polled < seen.Agents[i].Polled {
				seen.Agents[i] = a
			}
		}
		seen.Begun = append(seen.Begun, next.Begun...)
		all[next.Host] = seen
	}
	return all
}
