//go:build long

package cli

import (
	"fmt"
	"io"
	"os"
	"strings"
	"testing"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/ops/localcluster"
	"github.com/rivenmoor/chainstore/internal/testing/clustertest"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

func TestBlobCommands(t *testing.T) {
	runSubtests(t, startCluster(t, 1), map[string]func(*shell){
		"append, read and list":   testAppendReadAndList,
		"idempotency key":         testIdempotencyKey,
		"reserve and write":       testReserveAndWrite,
		"direct requests":         testDirectRequests,
		"zero-padded numbers":     testZeroPaddedNumbers,
		"cat follows new blobs":   testCat,
		"bad arguments and input": testBadInput,
	})
}

func (s *shell) appendBlob(content string, arguments ...string) client.Receipt {
	s.Helper()
	return decodeJSON[client.Receipt](s, s.newCommand(append([]string{"append"}, arguments...)...).withInput(content).requireSuccess())
}

func testAppendReadAndList(s *shell) {
	const prefix = "lab 1/<é>"
	checkEqual(s, "empty listing", s.run("files", prefix, "--json"), "[]\n")
	first := s.appendBlob("123456789", prefix)
	large := generateContent(1, client.MaxBlobBytes)
	checkEqual(s, "receipt", first, client.Receipt{File: first.File, Length: 9, Checksum: 0xae8b14860a799888, Copies: 3})
	s.writeFiles(map[string]string{"large": large})
	s.appendBlob("", prefix, "large", "--pin")

	size := 9 + len(large)
	checkEqual(s, "range across blobs", s.run("read", first.File, "7", fmt.Sprint(size-7)), "89"+large)
	pastEnd := s.newCommand("read", first.File, "0", fmt.Sprint(size+1))
	pastEnd.requireFailure("unwritten")
	checkEqual(s, "stdout of a refused read", pastEnd.stdout.String(), "")

	checkEqual(s, "files", s.run("files", "lab 1"), fmt.Sprintf("%13d  %s\n", size, first.File))
	checkEqual(s, "files", decodeJSON[[1]client.File](s, s.run("files", prefix, "--json"))[0], client.File{Name: first.File, Size: int64(size)})
	checkContains(s, s.run("chunks", first.File), "crc64nvme:ae8b14860a799888", client.ComputeChecksum([]byte(large)).String())
	checkEqual(s, "offset of the second chunk", decodeJSON[[2]client.Chunk](s, s.run("chunks", first.File, "--json"))[1].Offset, 9)
}

func testIdempotencyKey(s *shell) {
	expected := s.appendBlob("ACGT", "keys", "--idempotency-key", "frame-1")
	checkEqual(s, "second receipt", s.appendBlob("ACGT", "keys", "--idempotency-key", "frame-1"), expected)
	checkEqual(s, "content", s.run("cat", "keys"), "ACGT")
}

func testReserveAndWrite(s *shell) {
	file := decodeJSON[client.Receipt](s, s.run("reserve", "reserved", "8")).File
	s.newCommand("write", file, "4").withInput("5678").requireSuccess()
	s.newCommand("read", file, "0", "8").requireFailure("unwritten")
	s.newCommand("write", file, "1").withInput("2345").requireFailure("written")
	s.newCommand("write", file, "0", "-").withInput("1234").requireSuccess()
	checkEqual(s, "content", s.run("read", file, "0", "8"), "12345678")
}

func testZeroPaddedNumbers(s *shell) {
	reservation := decodeJSON[client.Receipt](s, s.run("reserve", "padded", "0020"))
	checkEqual(s, "reserved length", reservation.Length, 20)
	written := decodeJSON[client.Receipt](s, s.newCommand("write", reservation.File, "0010").withInput("abcdefghij").requireSuccess())
	checkEqual(s, "written offset", written.Offset, 10)
	checkEqual(s, "content", s.run("read", reservation.File, "0010", "0010"), "abcdefghij")
	checkEqual(s, "content", s.run("read", reservation.File, "0018", "02"), "ij")
	s.run("epochs", "0", "--from=09")
	s.newCommand("read", reservation.File, "0xa", "1").requireFailure("invalid argument", "decimal")
}

func testDirectRequests(s *shell) {
	chain := s.getStatus().Chains[0]
	head, tail := "--server="+chain.Members[0].Address, "--server="+chain.Members[2].Address
	current := fmt.Sprint("--epoch=", chain.Epoch)
	file := s.appendBlob("ACGT", "direct", head, current).File
	checkEqual(s, "content", s.run("read", file, "0", "4", tail, current), "ACGT")
	for _, epoch := range []string{fmt.Sprint("--epoch=", chain.Epoch-1), fmt.Sprint("--epoch=", chain.Epoch+1)} {
		s.newCommand("append", "direct", head, epoch).withInput("A").requireFailure("wrong epoch")
		s.newCommand("write", file, "4", head, epoch).withInput("A").requireFailure("wrong epoch")
		s.newCommand("read", file, "0", "4", tail, epoch).requireFailure("wrong epoch")
		s.newCommand("chunks", file, tail, epoch).requireFailure("wrong epoch")
	}
	checkEqual(s, "content", s.run("cat", "direct"), "ACGT")
}

func testCat(s *shell) {
	s.appendBlob("first ", "stream")
	s.appendBlob("other prefix", "stream/below")
	follower := s.newCommand("cat", "stream", "--follow", "--timeout", "5s")
	follower.Stdout = nil
	output, err := follower.StdoutPipe()
	testutil.RequireNoError(s, err)
	testutil.RequireNoError(s, follower.Start())
	checkNext := func(expected string) {
		actual := make([]byte, len(expected))
		_, err := io.ReadFull(output, actual)
		testutil.RequireNoError(s, err)
		checkEqual(s, "followed output", string(actual), expected)
	}
	checkNext("first ")
	s.appendBlob("second", "stream")
	checkNext("second")
	follower.interrupt().requireSuccess()

	checkEqual(s, "content", s.run("cat", "stream"), "first second")
	firstLine, _, _ := strings.Cut(s.run("cat", "stream", "--json"), "\n")
	checkEqual(s, "first blob", string(decodeJSON[client.Blob](s, firstLine).Data), "first ")
}

func testBadInput(s *shell) {
	file := s.appendBlob("ACGT", "input").File
	for _, testCase := range []struct {
		arguments            []string
		input, words, detail string
	}{
		{[]string{"append", "input"}, "", "invalid argument", "stdin is empty"},
		{[]string{"append", "input"}, generateContent(1, client.MaxBlobBytes+1), "too large", "chainstore put"},
		{[]string{"append", "input", "missing"}, "", "error", "missing"},
		{[]string{"append", "a/../b"}, "A", "invalid argument", "a/../b"},
		{[]string{"append", "a\xffb"}, "A", "invalid argument", `a\xffb`},
		{[]string{"append", "input", "--epoch", "1"}, "A", "invalid argument", "--server"},
		{[]string{"read", file, "-1", "4"}, "", "invalid argument", "-1 is negative"},
		{[]string{"read", file, "--", "0", "-4"}, "", "invalid argument", "-4"},
		{[]string{"read", file, "0", "0"}, "", "invalid argument", "length"},
		{[]string{"read", file, "0", "99999999999999999999"}, "", "invalid argument", "99999999999999999999"},
		{[]string{"read", "input", "0", "1"}, "", "unwritten", "not a name from a receipt"},
		{[]string{"reserve", "input", "0"}, "", "invalid argument", "length"},
		{[]string{"epochs", "7"}, "", "invalid argument", "7"},
		{[]string{"status", "--timeout", "0"}, "", "invalid argument", "--timeout"},
		{[]string{"status", "--endpoints", "no-port"}, "", "invalid argument", "no-port"},
		{[]string{"status", "--token-file", "missing"}, "", "invalid argument", "missing"},
		{[]string{"apend"}, "", "invalid argument", `"append"`},
	} {
		s.newCommand(testCase.arguments...).withInput(testCase.input).requireFailure(testCase.words, testCase.detail)
	}
	checkEqual(s, "content", s.run("cat", "input"), "ACGT")
}

func TestCredentialFlags(t *testing.T) {
	s := newShell(t, clustertest.Start(t, localcluster.Config{Chains: 1, RegistryNodes: 1, Secure: true}))
	authority := "--ca-file=" + s.cluster.CAFile()
	s.newCommand("append", "secure", authority).withInput("ACGT").requireFailure("unauthenticated")

	token, err := os.ReadFile(s.cluster.TokenFile())
	testutil.RequireNoError(t, err)
	s.writeFiles(map[string]string{"token": "\ufeff" + strings.TrimSpace(string(token)) + "\r\n\r\n"})
	s.appendBlob("ACGT", "secure", authority, "--token-file=token")
	cat := s.newCommand("cat", "secure")
	cat.Env = append(cat.Env, "CHAINSTORE_CA_FILE="+s.cluster.CAFile(), "CHAINSTORE_TOKEN_FILE=token")
	checkEqual(t, "content", cat.requireSuccess(), "ACGT")
}
