package cpu

import "testing"

func TestIdleShareIsOfTheAllowedProcessorsSinceTheLastLook(t *testing.T) {
	var m IdleMeter
	mask := allowed("Name:\tmeshvault\nCpus_allowed:\t00000002,00000000\nCpus_allowed_list:\t33\n")
	m.note("cpu  1000 0 1000 8000 0 0 0 0 0 0\ncpu0 0 0 0 0 0 0 0 0 0 0\ncpu33 1000 0 1000 8000 0 0 0 0 0 0\nintr 1\n", mask)
	m.note("cpu  1200 0 1050 8490 10 0 0 50 0 0\ncpu0 0 0 0 400 0 0 0 0 0 0\ncpu33 1200 0 1050 8090 10 0 0 50 0 0\n", mask)
	if m.share != 0.25 {
		t.Errorf("the share is %g", m.share)
	}
	m.note("something\nelse", mask)
	if m.share != 0.25 {
		t.Errorf("nonsense made it %g", m.share)
	}
}
