package cpu

import "testing"

func TestIdleShareIsOfTheTimeSinceTheLastLook(t *testing.T) {
	var m IdleMeter
	m.note([]byte("cpu  1000 0 1000 8000 0 0 0 0 0 0\ncpu0 1 2 3\n"))
	m.note([]byte("cpu  1200 0 1050 8090 10 0 0 50 0 0\n"))
	if m.share != 0.25 {
		t.Errorf("the share is %g", m.share)
	}
	m.note([]byte("something else"))
	if m.share != 0.25 {
		t.Errorf("nonsense made it %g", m.share)
	}
}
