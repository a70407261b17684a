package scenario

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

const (
	cgroupRoot = "/sys/fs/cgroup"
	// cpuPeriod is short, so that a throttled server looks slow and not paused.
	cpuPeriod = 10 * time.Millisecond
)

type cgroupSetting struct{ file, value string }

// limitCPU limits every server to coreFraction of a core, which is at least 0.1.
func (t *Testbed) limitCPU(coreFraction float64) error {
	periodMicroseconds := cpuPeriod.Microseconds()
	quotaMicroseconds := int64(coreFraction * float64(periodMicroseconds))
	return forEach(t.listAllServers(), func(name string) error {
		return t.joinNewCgroup(name, "cpu",
			cgroupSetting{"cpu.cfs_period_us", fmt.Sprint(periodMicroseconds)}, cgroupSetting{"cpu.cfs_quota_us", fmt.Sprint(quotaMicroseconds)})
	})
}

// limitDisks limits the write rate of every server's disk. It needs Layout.HasLoopDisks.
func (t *Testbed) limitDisks(bytesPerSecond int) error {
	return forEach(t.listAllServers(), func(name string) error {
		var status unix.Stat_t
		if err := unix.Stat(t.findNode(name).DataDirectories[0], &status); err != nil {
			return err
		}
		device := uint64(status.Dev) //nolint:unconvert // The type differs between platforms.
		limit := fmt.Sprintf("%d:%d %d", unix.Major(device), unix.Minor(device), bytesPerSecond)
		return t.joinNewCgroup(name, "blkio", cgroupSetting{"blkio.throttle.write_bps_device", limit})
	})
}

// joinNewCgroup moves a node into a new version 1 cgroup below that of this process,
// until the testbed stops.
func (t *Testbed) joinNewCgroup(name, controller string, settings ...cgroupSetting) error {
	memberships, _ := os.ReadFile("/proc/self/cgroup") // Without the file, nothing matches.
	match := regexp.MustCompile(`(?m)^\d+:(?:\w+,)*` + controller + `(?:,\w+)*:(.*)$`).FindSubmatch(memberships)
	if match == nil {
		return fmt.Errorf("%w: there is no version 1 cgroup controller %q", errUnsupported, controller)
	}
	parent := filepath.Join(cgroupRoot, controller, string(match[1]))
	directory, err := os.MkdirTemp(parent, "chainstore-"+name+"-")
	if err != nil {
		return fmt.Errorf("%w: cannot create a cgroup: %w", errUnsupported, err)
	}
	t.addCleanup(func() {
		_ = t.cluster.Kill(name) // Only an empty cgroup can be removed.
		_ = os.Remove(directory)
	})
	for _, setting := range append(settings, cgroupSetting{"cgroup.procs", strconv.Itoa(t.findNode(name).PID)}) {
		if err := os.WriteFile(filepath.Join(directory, setting.file), []byte(setting.value), 0); err != nil {
			return fmt.Errorf("%w: cannot configure a cgroup: %w", errUnsupported, err)
		}
	}
	return nil
}
