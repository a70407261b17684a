//go:build long

package cli

import (
	"io"
	"os"
	"strings"
	"testing"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

func TestSources(t *testing.T) {
	t.Parallel()
	runSubtests(t, startCluster(t, 1), map[string]func(*shell){
		"open for writing":   testSourceWithWriter,
		"stdin at an offset": testStdinOffset,
		"hidden writers":     testHiddenWriters,
		"file in /proc":      testGeneratedSource,
	})
}

func (s *shell) openFile(name string, flags int) *os.File {
	file, err := os.OpenFile(s.resolvePath(name), flags, 0)
	testutil.RequireNoError(s, err)
	s.Cleanup(func() { file.Close() })
	return file
}

func testSourceWithWriter(s *shell) {
	s.writeFiles(map[string]string{"run/source": "ACGT"})
	reservation := decodeJSON[client.Receipt](s, s.run("reserve", "open", "4"))
	writer := s.openFile("run/source", os.O_WRONLY|os.O_APPEND)
	var commands []*command
	for _, arguments := range [][]string{
		{"put", "run/source", "open/path"}, {"put", "-", "open/stdin"}, {"put", "-r", "run", "open/tree"},
		{"append", "open", "run/source"}, {"append", "open"},
		{"write", reservation.File, "0", "run/source"}, {"write", reservation.File, "0"},
	} {
		c := s.newCommand(arguments...)
		c.Stdin = s.openFile("run/source", os.O_RDONLY)
		testutil.RequireNoError(s, c.Start())
		commands = append(commands, c)
	}
	for _, c := range commands {
		c.requireFailure("error", "open for writing")
	}
	checkEqual(s, "objects and files", s.run("ls", "-r", "open")+s.run("files", "open"), "")

	_, err := writer.WriteString("TGCA")
	testutil.RequireNoError(s, err)
	testutil.RequireNoError(s, writer.Close())
	s.run("put", "run/source", "open/path")
	checkEqual(s, "content", s.run("get", "open/path", "-"), "ACGTTGCA")
}

func testHiddenWriters(s *shell) {
	if os.Geteuid() != 0 {
		s.Skip("only root can run a command as another account")
	}
	s.writeFiles(map[string]string{"run/source": "ACGT"})
	s.run("put", "-r", "run", "hidden/stored")
	newCommand := s.prepareUnprivilegedCommands()
	for _, testCase := range []struct{ arguments, words string }{
		{"put run/source hidden/file", "error"},
		{"put - hidden/stdin", "error"},
		{"put -r run hidden/tree", "error"},
		{"append hidden run/source", "error"},
		{"sync run hidden/sync --settle 0s", "unwritten"},
		{"sync run hidden/marked --settle 0s --marker source", "unwritten"},
		{"compare run hidden/stored", "error"},
	} {
		refused, accepted := newCommand(strings.Fields(testCase.arguments)...), newCommand(strings.Fields(testCase.arguments+" --assume-closed")...)
		refused.Stdin, accepted.Stdin = s.openFile("run/source", os.O_RDONLY), s.openFile("run/source", os.O_RDONLY)
		refused.requireExit(testCase.words, "--assume-closed")
		accepted.requireSuccess()
	}
}

func testStdinOffset(s *shell) {
	s.writeFiles(map[string]string{"source": "header\nACGT"})
	// The second put finds the object, and compares it with the same part of the file.
	for _, arguments := range [][]string{{"put", "-", "offset/object"}, {"put", "-", "offset/object"}, {"append", "offset/blobs"}} {
		stdin := s.openFile("source", os.O_RDONLY)
		_, err := stdin.Seek(int64(len("header\n")), io.SeekStart)
		testutil.RequireNoError(s, err)
		c := s.newCommand(arguments...)
		c.Stdin = stdin
		c.requireSuccess()
	}
	checkEqual(s, "content", s.run("get", "offset/object", "-")+s.run("cat", "offset/blobs"), "ACGTACGT")
}

func testGeneratedSource(s *shell) {
	const path = "/proc/version"
	expected, err := os.ReadFile(path)
	testutil.RequireNoError(s, err)
	c := s.newCommand("put", "-", "generated/object")
	stdin, err := os.Open(path)
	testutil.RequireNoError(s, err)
	defer stdin.Close()
	c.Stdin = stdin
	c.requireSuccess()
	s.run("append", "generated/blobs", path)
	checkEqual(s, "content", s.run("get", "generated/object", "-")+s.run("cat", "generated/blobs"), strings.Repeat(string(expected), 2))
}
