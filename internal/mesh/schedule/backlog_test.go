package schedule

import (
	"testing"
	"time"
)

// TestOnlyWhatWasMissedMakesWay has each case fill a link for about a minute.
func TestOnlyWhatWasMissedMakesWay(t *testing.T) {
	t.Parallel()
	const size = 100 * mib
	for name, c := range map[string]struct {
		play             func(m *mesh)
		tonight, backlog int
	}{
		"a backup with a long queue": {func(m *mesh) { m.backUp(0, "h", m.data(size)) }, size, 0},
		"a backup whose offers were not heard": {func(m *mesh) {
			m.publish(m.save(0, "h", m.data(size)))
		}, size, 0},
		"backups past the memory for offers": {func(m *mesh) {
			m.backUp(0, "first", named(m.data(size/2), offeredNames/32))
			m.backUp(0, "second", m.data(size/2))
		}, size, 0},
		"a snapshot of the day before yesterday": {func(m *mesh) {
			old := m.save(0, "h", m.data(size))
			old.Time = old.Time.Add(-48 * time.Hour)
			m.publish(old)
		}, 0, size},
		"a snapshot whose parent will never come": {func(m *mesh) {
			orphan := m.save(0, "h", m.data(size))
			orphan.Unbounded = true
			m.publish(orphan)
		}, 0, size},
		"two nights that were missed": {func(m *mesh) {
			m.publish(m.save(0, "h", m.data(size/2)), m.save(0, "h", m.data(size/2)))
		}, 0, size},
		"a backup beside two nights that were missed": {func(m *mesh) {
			m.publish(m.save(0, "h", m.data(size/4)), m.save(0, "h", m.data(size/4)))
			m.backUp(0, "other", m.data(size/2))
		}, size / 2, size / 2},
		"an old snapshot that is hurried": {func(m *mesh) {
			old := m.save(0, "h", m.data(size))
			old.Time = old.Time.Add(-48 * time.Hour)
			m.publish(old)
			m.every(tick/4, func() { m.sites[1].Hurry(old.ID) })
		}, size, 0},
	} {
		m := newMesh(t, 2)
		m.setRate(0, 1, 15)
		c.play(m)
		m.finish(m.snapshots...)
		if got := m.sites[1].asked; got[false] != c.tonight || got[true] != c.backlog {
			t.Errorf("%s: %d MiB were tonight's and %d a backlog, want %d and %d", name, got[false]/mib, got[true]/mib, c.tonight/mib, c.backlog/mib)
		}
	}
}
