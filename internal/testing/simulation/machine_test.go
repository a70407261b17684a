//go:build long

package simulation

import (
	"errors"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/filesystem"
	"github.com/rivenmoor/chainstore/internal/testing/memoryfilesystem"
	"github.com/rivenmoor/chainstore/internal/testing/simulation/scheduler"
)

// The server reads cached bytes on the task of a request, since filesystem.CachedFile never blocks for them.
func TestDeviceFaultDelaysOnlyUncachedReads(t *testing.T) {
	const faultDuration, directory = time.Minute, archivePrefix + "0"
	for name, fault := range map[string]diskFault{
		"hung": {directory: directory, isHung: true},
		"slow": {directory: directory, extraLatency: faultDuration},
	} {
		t.Run(name, func(t *testing.T) {
			s := &simulation{Scheduler: scheduler.New(0), counters: map[string]int{}, profile: profile{hasSeekLimitedArchive: true}}
			m := &machine{disks: memoryfilesystem.New()}
			m.addArchiveDirectories(1)
			if err := m.disks.MakeDirectory(directory); err != nil {
				t.Fatal(err)
			}
			writer, err := m.disks.Open(directory+"/file", filesystem.Create)
			if err != nil {
				t.Fatal(err)
			}
			if err := errors.Join(writer.WriteBuffers([][]byte{[]byte("ab")}, 0), writer.Close()); err != nil {
				t.Fatal(err)
			}
			opened, err := s.createFileSystem(m).Open(directory+"/file", 0)
			if err != nil {
				t.Fatal(err)
			}
			file, actual := opened.(filesystem.CachedFile), make([]byte, 2)
			m.disks.Hook = func(operation memoryfilesystem.Operation, path string) error {
				return s.interceptOperation(m, operation, path)
			}
			s.NewProcess("reader").Go(func() {
				_, loadErr := file.ReadAt(make([]byte, 1), 0)
				m.diskFault = fault
				s.After(faultDuration, func() { m.diskFault = diskFault{} })
				if isCached := file.ReadCached(actual[:1], 0); !isCached || s.Now() > time.Second {
					t.Errorf("ReadCached = %t after %v, expected true without a delay", isCached, s.Now())
				}
				_, readErr := file.ReadAt(actual[1:], 1)
				if s.Now() < faultDuration || string(actual) != "ab" {
					t.Errorf("read %q after %v, expected \"ab\" after at least %v", actual, s.Now(), faultDuration)
				}
				s.Stop(errors.Join(loadErr, readErr))
			})
			if err := s.Run(); err != nil {
				t.Fatal(err)
			}
		})
	}
}
