package stamp

import (
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

// runShell runs script in the parent of directory, which is named data.
func runShell(t *testing.T, directory, script string) {
	t.Helper()
	command := exec.Command("sh", "-ec", script)
	command.Dir = filepath.Dir(directory)
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("%s: %v\n%s", script, err, output)
	}
}

func createStamp(t *testing.T) (directory string, s *Stamp) {
	t.Helper()
	directory = filepath.Join(t.TempDir(), "data")
	s, err := Create(directory)
	testutil.RequireNoError(t, err)
	t.Cleanup(s.Close)
	return directory, s
}

func TestEveryRestoreIsDetected(t *testing.T) {
	for name, testCase := range map[string]struct {
		backup, restore string
		isRenewed       bool
	}{
		"copy of the latest state":     {"cp -a data backup", "rm -r data; cp -a backup data", false},
		"renamed copy":                 {"cp -a data backup", "rm -r data; mv backup data", true},
		"copy over the files":          {"cp -a data backup", "cp -a backup/. data", true},
		"archive":                      {"tar cf backup data", "tar xf backup", true},
		"hard links":                   {"cp -al data backup", "rm -r data; mv backup data", true},
		"copy of etcd's data":          {"cp -a data/etcd backup", "rm -r data/etcd; mv backup data/etcd", true},
		"etcd's data without a record": {"mkdir -p backup/member", "rm -r data/etcd; mv backup data/etcd", false},
	} {
		t.Run(name, func(t *testing.T) {
			directory, s := createStamp(t)
			runShell(t, directory, testCase.backup)
			if testCase.isRenewed {
				testutil.RequireNoError(t, s.Renew(0))
			}
			testutil.RequireNoError(t, CheckDirectory(directory))
			runShell(t, directory, testCase.restore)
			if s.Verify() == nil || s.Renew(0) == nil {
				t.Error("a running node accepts the restored files")
			}
			if err := CheckDirectory(directory); err == nil || !strings.Contains(err.Error(), "rebuild-registry") {
				t.Errorf("CheckDirectory = %v, expected an error that names rebuild-registry", err)
			}
		})
	}
}

func TestLogIndexNeverDecreases(t *testing.T) {
	directory, s := createStamp(t)
	testutil.RequireNoError(t, s.Renew(7))
	restarted, err := Create(directory)
	testutil.RequireNoError(t, err)
	defer restarted.Close()
	testutil.RequireNoError(t, restarted.Renew(3))
	testutil.RequireNoError(t, CheckLogIndex(directory, 7))
	if CheckLogIndex(directory, 6) == nil {
		t.Error("CheckLogIndex accepts index 6, expected at least 7")
	}
}

func TestReusedInodeIsDetected(t *testing.T) {
	directory, _ := createStamp(t)
	stored, err := readRecord(directory)
	testutil.RequireNoError(t, err)
	stored.ChangeTime--
	testutil.RequireNoError(t, writeRecord(directory, stored))
	if CheckDirectory(directory) == nil {
		t.Error("CheckDirectory accepts another change time")
	}
}

func TestOriginalDirectoryIsAccepted(t *testing.T) {
	for name, script := range map[string]string{
		"copied elsewhere":                 "cp -a data backup",
		"earlier release":                  "rm data/stamp-* data/etcd/member/stamp.json",
		"emptied":                          "rm -r data/etcd",
		"power loss in the first stamp":    `echo '{"version": 1}' >data/etcd/member/stamp.json`,
		"power loss in a later stamp":      "touch data/stamp-other data/etcd/member/stamp.json.tmp",
		"moved within the same filesystem": "mv data other; mv other data",
	} {
		t.Run(name, func(t *testing.T) {
			directory, _ := createStamp(t)
			runShell(t, directory, script)
			testutil.RequireNoError(t, CheckDirectory(directory))
			next, err := Create(directory)
			testutil.RequireNoError(t, err)
			defer next.Close()
			if names, err := listStamps(directory); len(names) != 1 {
				t.Errorf("stamps = %q, %v; expected 1", names, err)
			}
			testutil.RequireNoError(t, CheckDirectory(directory))
		})
	}
}

func TestRunningNodeOutlastsAChangeOfMetadata(t *testing.T) {
	directory, s := createStamp(t)
	runShell(t, directory, "chmod -R g+r data; cp -al data backup")
	testutil.RequireNoError(t, s.Renew(0))
	testutil.RequireNoError(t, CheckDirectory(directory))
}

// checkRecord requires that a record with a name passes only if it describes the stamp exactly.
func checkRecord(t *testing.T, directory string, encoded []byte) {
	t.Helper()
	testutil.RequireNoError(t, os.WriteFile(filepath.Join(directory, RecordPath), encoded, 0o600))
	if CheckDirectory(directory) != nil {
		return
	}
	stored, err := readRecord(directory)
	testutil.RequireNoError(t, err)
	if actual, _ := measureStamp(directory, stored.Name, stored.LogIndex); stored != actual && stored != (record{Version: recordVersion}) {
		t.Errorf("record %q passes, although the stamp is %+v", encoded, actual)
	}
}

func TestDamagedRecordNeverPasses(t *testing.T) {
	directory, _ := createStamp(t)
	original, err := os.ReadFile(filepath.Join(directory, RecordPath))
	testutil.RequireNoError(t, err)
	random := rand.New(rand.NewPCG(1, 0))
	for range 1000 {
		damaged := []byte(string(original))
		damaged[random.IntN(len(damaged))] ^= 1 << random.IntN(8)
		checkRecord(t, directory, damaged)
	}
}

func FuzzRecord(f *testing.F) {
	f.Add([]byte(`{"version":1,"name":"stamp-A","inode":1,"change_time_ns":1}`))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		directory, _ := createStamp(t)
		checkRecord(t, directory, encoded)
	})
}

// A node of v0.5 that rejoins deletes etcd's data with the record, and leaves the stamp.
func TestDataWithoutARecordPassesOnlyIfItsLogReachesTheStamp(t *testing.T) {
	directory, s := createStamp(t)
	testutil.RequireNoError(t, s.Renew(7))
	runShell(t, directory, "rm -r data/etcd; mkdir -p data/etcd/member")
	testutil.RequireNoError(t, CheckDirectory(directory))
	testutil.RequireNoError(t, CheckLogIndex(directory, 7))
	if CheckLogIndex(directory, 6) == nil {
		t.Error("CheckLogIndex accepts index 6, expected at least 7")
	}

	runShell(t, directory, "mv data/stamp-* data/stamp-WITHOUTINDEX")
	if CheckDirectory(directory) == nil {
		t.Error("CheckDirectory accepts a stamp without a record and an index")
	}
}
