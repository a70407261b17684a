//go:build tools

package browser_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os/exec"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/rivenmoor/chainstore/internal/ops/localcluster"
	"github.com/rivenmoor/chainstore/internal/testing/clustertest"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
	"github.com/rivenmoor/chainstore/internal/wire/access"
)

const (
	problems = `[aria-label="Problems"]`
	// host is that of every server of a local cluster.
	host = `on host \S+`
)

// fixture is a cluster and a browser. Chain N has the servers 3N to 3N+2, and server-0 serves the page.
type fixture struct {
	*clustertest.HTTPCluster
	*tab
}

func startFixture(t *testing.T, config localcluster.Config) fixture {
	t.Parallel()
	config.RegistryNodes = 1
	c := clustertest.StartHTTP(t, config)
	if c.ServerName != "server-0" {
		t.Fatalf("the head of chain 0 is %s, expected server-0", c.ServerName)
	}
	return fixture{c, startBrowser(t)}
}

func (f fixture) runCommand(arguments ...string) string {
	f.t.Helper()
	arguments = append(arguments, "--endpoints", strings.Join(f.Endpoints(), ","))
	if config := f.ClientConfig(); config.TLS != nil {
		arguments = append(arguments, "--ca-file", f.CAFile(), "--token-file", f.TokenFile())
	}
	output, err := exec.CommandContext(f.t.Context(), clustertest.BuildExecutable(f.t), arguments...).CombinedOutput()
	if err != nil {
		f.t.Fatalf("chainstore %q: %v\n%s", arguments, err, output)
	}
	return strings.Join(strings.Fields(string(output)), " ")
}

func (f fixture) killNodes(names ...string) {
	for _, name := range names {
		testutil.RequireNoError(f.t, f.Kill(name))
	}
}

func (f fixture) appendBlobs(prefixFormat string, count, sizeBytes int) {
	for index := range count {
		_, err := f.Client.Append(f.t.Context(), fmt.Sprintf(prefixFormat, index), clustertest.GenerateContent(sizeBytes*(index+1)))
		testutil.RequireNoError(f.t, err)
	}
}

func TestPageOfFrozenServerMarksItselfOutOfDate(t *testing.T) {
	f := startFixture(t, localcluster.Config{Chains: 1})
	f.openPage(f.URL)
	f.waitForRefresh()
	f.expectNoText("out of date")

	testutil.RequireNoError(t, f.Signal(f.ServerName, syscall.SIGSTOP))
	f.waitForText("body", `^This page is out of date\. The last update was \d+ s ago: this server does not answer`)
	if actual := f.evaluateScript(`[document.title, getComputedStyle(document.getElementById("content")).filter]`); actual != "? out of date · chainstore,grayscale(1)" {
		t.Errorf("title and filter = %q, expected no sign of health", actual)
	}
	f.saveScreenshot("frozen")

	testutil.RequireNoError(t, f.Signal(f.ServerName, syscall.SIGCONT))
	f.waitForText("body", `^chainstore cluster`)
}

// The page's own refresh would fail only after 45 s.
func TestUsagePageOfFrozenServerMarksItselfOutOfDate(t *testing.T) {
	f := startFixture(t, localcluster.Config{Chains: 1})
	f.appendBlobs("lab\u202e/camera-%d", 1, 1)
	f.openPage(f.URL + "/usage")
	f.waitForText("main", `lab\\u202e/camera-0`)
	testutil.RequireNoError(t, f.Signal(f.ServerName, syscall.SIGSTOP))
	testutil.WaitUntilTrue(t, "a probe has failed", func() bool { return f.evaluateScript("isServerSilent") == "true" })
	f.waitForText("body", `^This page is out of date`)
	testutil.RequireNoError(t, f.Signal(f.ServerName, syscall.SIGCONT))
	f.waitForText("body", `^chainstore`)
}

func TestBackButtonShowsNoOutdatedPage(t *testing.T) {
	f := startFixture(t, localcluster.Config{Chains: 2})
	f.openPage(f.URL)
	f.waitForText(problems, `^✓ healthy`)
	// This keeps the page out of the back-forward cache, as an eviction would.
	f.evaluateScript(`navigator.locks.request("page", () => new Promise(() => {})), addEventListener("unload", () => {}), ""`)
	f.openPage(f.URL + "/?chain=0")
	f.killNodes("server-3", "server-4", "server-5")
	f.waitForText(problems, `no response from`)

	// Without a refresh, only the navigation can bring the current state.
	runAction(f.tab, chromedp.NavigateBack())
	if actual := f.evaluateScript(`document.querySelector(` + quoteString(problems) + `).innerText`); !strings.Contains(actual, "no response from") {
		t.Errorf("problems after Back = %q, expected the stopped servers", actual)
	}
}

func TestValuesOfSilentChainAreUnknown(t *testing.T) {
	f := startFixture(t, localcluster.Config{Chains: 2})
	f.appendBlobs("lab/instrument-%d", 20, 10_000)
	f.openPage(f.URL)
	f.waitForText(`.totals`, `Log size 2\.\d MB with headers and padding Free [\d.]+ [MGT]B fullest server \d+% used`)
	f.saveScreenshot("healthy")

	// The chain shrinks to one member first, which the page must not count once it is gone too.
	f.killNodes("server-4", "server-5")
	f.waitForText(problems, `one member remains`)
	f.killNodes("server-3")
	f.waitForText(problems, `Chain 1 no server answers.* Start server-3 `+host+` and server-4 `+host+` and server-5 `+host)
	f.waitForText(`.totals`, `Log size unknown at least [\d.]+ [kM]B 1 chain unknown Free unknown .* Repair backlog unknown`)
	f.waitForText(`tr[data-key="1"]`, `^1 ✕ unavailable unknown .* unknown unknown unknown unknown$`)
	f.expectNoText("one member remains", "declare-lost")
	f.saveScreenshot("overview")
	if actual := f.runCommand("status"); !strings.Contains(actual, "unknown unknown") || strings.Contains(actual, "one member remains") {
		t.Errorf("status = %s", actual)
	}

	f.clickLink("Usage")
	f.waitForText("main", `the usage of chain 1 is unknown.* lab at least [\d.]+ [kM]B .* at most \d+ s`)
}

func TestSafeActionComesFirstAndIsEnough(t *testing.T) {
	f := startFixture(t, localcluster.Config{Chains: 1})
	f.appendBlobs("lab/%d", 1, 100)
	// A seal is provisional if every member has restarted, and one has not reported since.
	for _, name := range []string{"server-0", "server-1", "server-2"} {
		testutil.RequireNoError(t, f.Signal(name, syscall.SIGSTOP))
	}
	f.killNodes("server-1", "server-2")
	testutil.RequireNoError(t, f.Restart("server-0"))
	testutil.WaitUntil(t, "server-0 listens", func() error {
		_, err := tryAction(f.tab, chromedp.Navigate(f.URL))
		return err
	})
	f.waitForText(problems, `Start server-1 `+host+` and server-2 `+host+`.*Start server-1 `+host+` and server-2 `+host+`, with all disks\. That is enough.* Only if .*declare-lost server server-1 --accept-data-loss`)
	f.waitForText(".totals", "Log size unknown")
	f.saveScreenshot("advice")

	status := f.runCommand("status")
	for line := range strings.Lines(f.evaluateScript(`[...document.querySelectorAll(".advice, .problems code")].map(line => line.textContent).join("\n")`)) {
		var hasLine bool
		if _, status, hasLine = strings.Cut(status, strings.TrimSpace(line)); !hasLine {
			t.Errorf("status lacks the page's advice %q at its position", line)
		}
	}

	for _, name := range []string{"server-1", "server-2"} {
		testutil.RequireNoError(t, f.Restart(name))
	}
	f.waitForText(problems, `^✓ healthy`)
}

func TestDrainedDeadAndReturningServersDiffer(t *testing.T) {
	f := startFixture(t, localcluster.Config{Chains: 3})
	f.runCommand("admin", "drain", "server-2")
	f.killNodes("server-5")
	f.openPage(f.URL)
	// The probation doubles with each removal, until a refresh falls within it.
	const conditions = `(servers => [...servers.map(server => server.innerText).sort(), new Set(servers.map(server => getComputedStyle(server).color)).size + " colors"])(
		[document.querySelector(".serving"), ...document.querySelectorAll(".server:not(.serving)")])`
	for attempt := 0; f.evaluateScript(conditions) != "server-0,server-2 drained,server-5 down,server-8 returning,4 colors"; attempt++ {
		if attempt == 6 {
			t.Fatalf("servers = %s", f.evaluateScript(conditions))
		}
		f.waitForText(`tr[data-key="2"]`, `healthy|server-8 returning`)
		testutil.RequireNoError(t, f.Restart("server-8"))
		f.waitForRefresh()
		f.waitForRefresh()
	}
	f.saveScreenshot("overview")
	f.waitForText(problems, `server-2 \(drained\) .*chainstore admin undrain server-2 .*server-5 \(down\) Start server-5 `+host)
}

func TestChainPageShowsProblemsOfTheCluster(t *testing.T) {
	f := startFixture(t, localcluster.Config{Chains: 2})
	f.killNodes("server-5")
	f.openPage(f.URL + "/?chain=0")
	f.waitForText(problems, `no response from server-5 .*problems on 1 of the other chains`)
	f.killNodes("registry-0")
	f.waitForText(problems, `^✕ registry no registry quorum`)
	f.waitForText(`[aria-label="Servers"]`, `server-0 \S+ head 0 B at least [\d.]+ [MGT]B`)
}

func TestStuckRepairShowsNoEstimate(t *testing.T) {
	f := startFixture(t, localcluster.Config{Chains: 1})
	blob := clustertest.GenerateContent(1 << 20)
	receipt, err := f.Client.Append(t.Context(), "lab", blob)
	testutil.RequireNoError(t, err)
	f.openPage(f.URL)
	var directories []string
	for _, node := range f.Nodes()[:3] {
		directories = append(directories, node.DataDirectories[0])
	}
	testutil.InvertStoredBytes(t, directories, blob[1000:1032], 1)
	if _, err := f.Client.Verify(t.Context(), nil); err != nil {
		t.Fatalf("verify after damage to %s: %v", receipt.File, err)
	}
	f.waitForText(problems, `missing, no progress now.*chainstore verify`)
	for range 4 {
		f.waitForRefresh()
		f.expectNoText("days")
		f.waitForText("main", `no progress now.* not copying`)
	}
}

func TestRefreshKeepsScrollPositionFocusAndSelection(t *testing.T) {
	f := startFixture(t, localcluster.Config{Chains: 2})
	runAction(f.tab, chromedp.EmulateViewport(500, 300))
	f.openPage(f.URL)
	f.evaluateScript(`(() => {
		document.querySelector('tr[data-key="1"] a').focus();
		getSelection().selectAllChildren(document.querySelector('.server[data-key="server-3"]'));
		document.querySelector('[data-key="chains"]').scrollLeft = 120;
		scrollTo(0, 200);
	})()`)
	const state = `[document.activeElement.getAttribute("href"), getSelection(), document.querySelector('[data-key="chains"]').scrollLeft]`
	const expected = "?chain=1,server-3,120"
	f.waitForRefresh()
	if actual := f.evaluateScript(state + `.concat(scrollY)`); actual != expected+",200" {
		t.Errorf("after a refresh, state = %q, expected %q at scroll position 200", actual, expected)
	}

	// This adds problems above the table, and moves the row in use to its top.
	f.killNodes("server-5")
	f.waitForText("tbody", `^1 ! degraded .* 0 ✓ healthy`)
	if actual := f.evaluateScript(state + `.concat(scrollY >= 200)`); actual != expected+",true" {
		t.Errorf("after a change, state = %q, expected %q", actual, expected)
	}
}

func TestScopedTokenGetsWorkingLinksAndReadableErrors(t *testing.T) {
	f := startFixture(t, localcluster.Config{Chains: 1, Secure: true})
	const markup = `<img src=x onerror="alert(1)">`
	f.appendBlobs("lab 1/sequencer-%d", 5, 200_000)
	for _, name := range []string{"lab 1/" + markup + "/a", "lab2/camera/b", "lab2/secret/c", "secret/d"} {
		f.PutObject(t, name, []byte("content"))
	}
	token, _ := f.IssueToken(t, access.RoleRead, "lab 1")
	// The browser answers the server's challenge with these credentials, and keeps them.
	f.openPage(strings.Replace(f.URL, "//", "//user:"+token+"@", 1))
	f.clickLink("Objects")
	f.waitForText("body", `^/lab 1/ Name Bytes Created \(UTC\) <img src=x`)

	token, id := f.IssueToken(t, access.RoleReadAppend, "lab 1", "lab2/camera")
	f.tab = startBrowser(t)
	f.openPage(strings.Replace(f.URL, "//", "//user:"+token+"@", 1))
	f.clickLink("Objects")
	f.waitForRefresh()
	f.clickLink("lab2/camera/")
	f.waitForText("body", `^/lab2/camera/ Name Bytes Created \(UTC\) b 7`)

	f.openPage(f.URL + "/v1/objects/lab2/" + url.PathEscape(markup))
	f.waitForText("main", `^✕ permission denied "lab2/<img src=x .* is outside the token's scopes`)
	f.saveScreenshot("error")
	f.clickLink("Back to the status page")
	f.waitForText(problems, "healthy")

	f.clickLink("Usage")
	f.waitForText(`[aria-label="Instrument"]`, `lab 1/sequencer-4 1\.0 MB .*lab 1/sequencer-0 200 kB .*lab 1/<img src=x.*lab2/camera`)
	f.expectNoText("secret")
	f.saveScreenshot("usage")
	f.clickLink("1 hour")
	f.waitForText(`[aria-label="Instrument"]`, `none$`)

	f.openPage(f.URL)
	f.runCommand("admin", "token", "revoke", id)
	f.waitForText("body", `^This page is out of date\..* is revoked`)
}

func TestListingThatIsCutOffSaysSo(t *testing.T) {
	f := startFixture(t, localcluster.Config{Chains: 1})
	for index := range 100 {
		f.PutObject(t, fmt.Sprintf("run/%03d", index), []byte("x"))
	}
	target, err := url.Parse(f.URL)
	testutil.RequireNoError(t, err)
	// The proxy aborts the response as a server does after a failure in mid-listing.
	var isAborting atomic.Bool
	abortContext, abort := context.WithCancel(t.Context())
	proxy := httputil.NewSingleHostReverseProxy(target)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if !isAborting.Load() {
			proxy.ServeHTTP(writer, request)
			return
		}
		complete := httptest.NewRecorder()
		proxy.ServeHTTP(complete, request)
		_, _ = io.CopyN(writer, complete.Body, int64(complete.Body.Len()/2))
		_ = http.NewResponseController(writer).Flush()
		// The browser discards what it has not parsed at the abort.
		<-abortContext.Done()
		panic(http.ErrAbortHandler)
	}))
	defer server.Close()
	defer abort()

	f.openPage(server.URL + "/v1/objects/run/")
	f.waitForText("body", `^/run/ Name .* 099 1 `)
	isAborting.Store(true)
	f.evaluateScript(`location.reload()`)
	const partialListing = `^This listing is incomplete.* /run/ .* 010 1 `
	f.waitForText("body", partialListing)
	abort()
	// A script cannot observe the abort: document.readyState stays "loading". Close waits for the handler.
	server.Close()
	f.waitForText("body", partialListing)
	f.expectNoText("099")
}
