package api

import (
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/redact"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/timetable"
	"github.com/meshvault/meshvault/internal/trust"
)

// Poll is an agent's only call. It says how the host is, and the node answers once it has news, or after a while.
var Poll = rpc.Method[PollRequest, PollResponse]{
	Path: "/v1/agent/poll", Allow: rpc.Hosts, MaxBytes: 512 << 10, Parks: true,
	Effect: rpc.Adds, ServedBy: rpc.Members, Audit: rpc.NoEntry, AdmitsAlone: true,
}

const (
	// ShortestPoll is the least that a node has an idle agent wait for.
	ShortestPoll = 10 * time.Second
	// LongestPoll is the most, at a node with thousands of agents.
	LongestPoll = 45 * time.Second
	// AskLife is how long a request to run a job waits for an agent.
	AskLife = 30 * time.Second
	// MaxAgentRuns bounds PollRequest.Runs.
	MaxAgentRuns = 64
	// MaxAsks bounds each list of asks.
	MaxAsks = 64
)

// PollRequest describes an agent. Each replaces the one before.
type PollRequest struct {
	// Instance tells this process from others that have the host's profile.
	Instance record.Key
	Version  string
	// Hold is how long the node may wait for news.
	Hold time.Duration
	// Leaving says that the agent is stopping.
	Leaving bool `cbor:",omitzero"`
	// TakesUnions says that it takes a job of over MaxJobBytes, as two disputed versions may make.
	TakesUnions bool `cbor:",omitzero"`
	// Jobs are those that it has, without their Encoded, and those that it has dropped lately.
	Jobs []AgentJob
	// Asks are those that it has taken lately.
	Asks []record.Key `cbor:",omitzero"`
	// Shunned is as in a BeginRequest.
	Shunned []trust.Fingerprint `cbor:",omitzero"`
	// Runs are running, or were asked for and have ended lately.
	Runs []AgentRun `cbor:",omitzero"`
}

// AgentJob is one state of a central job.
type AgentJob struct {
	Name string
	// Revision grows with each change of the job. A site says nothing about a job of which it lacks the agent's revision.
	Revision uint64
	// Sum tells apart the states that sites have reached while they were apart. It is zero for a job that the host is not to run.
	Sum uint64
	// Encoded is a CentralJob in CBOR, so that an agent can refuse one with a field that it does not know.
	Encoded []byte `cbor:",omitzero"`
	// Knew has, by site, the revision of the last change that this state takes in.
	Knew map[string]uint64 `cbor:",omitempty" json:",omitempty"`
	// Age, in a poll, is how long the agent has had this state, or zero if it does not know.
	Age time.Duration `cbor:",omitzero" json:"-"`
}

// AgentRun is a Run as its agent tells it. Ages are counted back from the poll, so that clocks need not agree.
type AgentRun struct {
	Job          string
	State        RunState
	Age, Took    time.Duration
	Snapshot     record.ID    `cbor:",omitzero"`
	Message      redact.Text  `cbor:",omitzero"`
	Progress     RunProgress  `cbor:",omitzero"`
	Asks, Queued []record.Key `cbor:",omitzero"`
}

// PollResponse has what has changed for an agent.
type PollResponse struct {
	// Changed are new to it, and Dropped no longer apply to its host.
	Changed, Dropped []AgentJob `cbor:",omitzero"`
	// Places has the host's turn in each job.
	Places map[string]timetable.Place `cbor:",omitzero"`
	Asks   []Ask                      `cbor:",omitzero"`
	// Notices is as in a BeginResponse.
	Notices []trust.Notice `cbor:",omitzero"`
	// Hold is what an idle agent is to ask for next.
	Hold time.Duration `cbor:",omitzero"`
	// Nodes are the addresses of the site's live nodes, and Sites the members of the mesh. Only a poll without Hold gets them.
	Nodes []string    `cbor:",omitzero"`
	Sites []SiteNodes `cbor:",omitzero"`
}

// Ask is an operator's request to run a job now. An agent runs it once for each Key.
type Ask struct {
	Key record.Key
	Job string
}
