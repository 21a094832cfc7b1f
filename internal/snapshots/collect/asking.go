package collect

import (
	"math/rand/v2"
	"time"

	"github.com/meshvault/meshvault/internal/clock"
	"github.com/meshvault/meshvault/internal/site/kv"
)

// asking passes an operator's request on to each leader in turn.
type asking struct {
	// ID tells it from other requests, and Began is when the operator began to wait. Both are zero from release 0.5.
	ID    uint64  `cbor:",omitzero"`
	Began *moment `cbor:",omitempty"`
	// Since is Began by the sender's time of day, for release 0.5, or zero.
	Since time.Time `cbor:",omitzero"`
}

func newAsking() *asking {
	return &asking{ID: rand.Uint64() | 1, Began: &moment{time.Now()}, Since: clock.Now()}
}

// began returns when the operator began to wait, by this node's own timer.
func (a *asking) began() time.Time {
	switch {
	case a.Began != nil:
		return a.Began.at
	case a.Since.IsZero():
		return time.Now()
	}
	return time.Now().Add(-max(clock.Now().Sub(a.Since), 0))
}

// moment is a time that travels as its age, since the nodes' clocks may differ.
type moment struct{ at time.Time }

// MarshalCBOR implements cbor.Marshaler.
func (m *moment) MarshalCBOR() ([]byte, error) { return kv.Marshal(time.Since(m.at)) }

// UnmarshalCBOR implements cbor.Unmarshaler.
func (m *moment) UnmarshalCBOR(data []byte) error {
	var age time.Duration
	err := kv.Unmarshal(data, &age)
	m.at = time.Now().Add(-age)
	return err
}
