//go:build linux

package cli

import "testing"

func TestDefaultScrubRateCoversEveryDisk(t *testing.T) {
	command := serverCommand{DataDir: []string{"/log"}, ArchiveDir: []string{"/first", "/second"}}
	if actual, expected := command.selectScrubRate(), uint64(3*defaultScrubRatePerDisk); actual != expected {
		t.Errorf("default scrub rate = %d, expected %d", actual, expected)
	}
	command.ScrubRate = new(byteCount(0))
	if actual := command.selectScrubRate(); actual != 0 {
		t.Errorf("scrub rate = %d with --scrub-rate 0, expected 0", actual)
	}
}
