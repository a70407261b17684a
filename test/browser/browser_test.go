//go:build tools

// Package browser_test opens the status page of a real cluster in Chromium. With
// CHAINSTORE_SCREENSHOTS set to a directory, it saves each test's last page there.
package browser_test

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

// tab is the only page of a browser process. Its methods fail the test on an error.
type tab struct {
	t   *testing.T
	ctx context.Context
}

func startBrowser(t *testing.T) *tab {
	t.Helper()
	path, err := exec.LookPath("chromium")
	if err != nil {
		t.Fatalf("%v: run .ci/install-tools", err)
	}
	options := []chromedp.ExecAllocatorOption{
		chromedp.ExecPath(path), chromedp.WindowSize(1280, 800), chromedp.WSURLReadTimeout(testutil.WaitTimeout),
		// The browser resolves no name, and trusts the test cluster's certificate.
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"), chromedp.IgnoreCertErrors,
		// Chromium does not start as root with its sandbox.
		chromedp.Flag("no-sandbox", os.Geteuid() == 0),
	}
	for _, flag := range strings.Fields("headless disable-gpu disable-quic no-first-run disable-background-networking disable-component-update disable-sync") {
		options = append(options, chromedp.Flag(flag, true))
	}
	allocator, stopProcess := chromedp.NewExecAllocator(context.Background(), options...)
	t.Cleanup(stopProcess)
	ctx, closeTab := chromedp.NewContext(allocator)
	t.Cleanup(closeTab)
	// The first call starts the process, which ends with that call's context.
	testutil.RequireNoError(t, chromedp.Do(ctx))
	b := &tab{t, ctx}
	t.Cleanup(func() { b.saveScreenshot("last") })
	return b
}

func tryAction[Result any](b *tab, action chromedp.Action[Result]) (Result, error) {
	ctx, cancel := context.WithTimeout(b.ctx, testutil.WaitTimeout)
	defer cancel()
	return chromedp.Run(ctx, action)
}

func runAction[Result any](b *tab, action chromedp.Action[Result]) Result {
	b.t.Helper()
	result, err := tryAction(b, action)
	testutil.RequireNoError(b.t, err)
	return result
}

func (b *tab) saveScreenshot(label string) {
	directory := os.Getenv("CHAINSTORE_SCREENSHOTS")
	if directory == "" {
		return
	}
	image := runAction(b, chromedp.CaptureScreenshot())
	testutil.RequireNoError(b.t, os.WriteFile(filepath.Join(directory, b.t.Name()+"-"+label+".png"), image, 0o600))
}

func (b *tab) openPage(url string) {
	b.t.Helper()
	runAction(b, chromedp.Navigate(url))
}

// evaluateScript returns the value of a JavaScript expression as text.
func (b *tab) evaluateScript(expression string) string {
	b.t.Helper()
	return runAction(b, chromedp.Evaluate[string]("String("+expression+")"))
}

func quoteString(text string) string {
	quoted, _ := json.Marshal(text)
	return string(quoted)
}

// clickLink follows the visible link or summary with text.
func (b *tab) clickLink(text string) {
	b.t.Helper()
	b.evaluateScript(fmt.Sprintf(`[...document.querySelectorAll("a, summary")].find(link => link.checkVisibility() && link.innerText === %s).click()`, quoteString(text)))
}

// waitForText waits until the visible text of selector's element, with single spaces, matches pattern. It returns that text.
func (b *tab) waitForText(selector, pattern string) (text string) {
	b.t.Helper()
	expected := regexp.MustCompile(pattern)
	testutil.WaitUntil(b.t, fmt.Sprintf("%s shows %q", selector, pattern), func() (err error) {
		// The evaluation fails during a navigation.
		text, err = tryAction(b, chromedp.Evaluate[string](fmt.Sprintf(`document.querySelector(%s)?.innerText ?? ""`, quoteString(selector))))
		text = strings.Join(strings.Fields(text), " ")
		if err == nil && !expected.MatchString(text) {
			err = fmt.Errorf("it shows %.2000q", text)
		}
		return err
	})
	return text
}

func (b *tab) expectNoText(unexpected ...string) {
	b.t.Helper()
	text := b.waitForText("body", ".")
	for _, part := range unexpected {
		if strings.Contains(text, part) {
			b.t.Errorf("the page shows %q in %.2000q", part, text)
		}
	}
}

// waitForRefresh returns once the page shows a later time.
func (b *tab) waitForRefresh() {
	b.t.Helper()
	const expression = `document.querySelector("time").innerText`
	previous := b.evaluateScript(expression)
	testutil.WaitUntilTrue(b.t, "the page refreshes", func() bool { return b.evaluateScript(expression) != previous })
}
