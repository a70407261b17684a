// Package manual_test checks the links and the package table of the repository's Markdown pages.
package manual_test

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"regexp"
	"strings"
	"testing"
	"testing/fstest"
)

var (
	codeBlockPattern   = regexp.MustCompile("(?ms)^ *```.*?^ *```$")
	codeSpanPattern    = regexp.MustCompile("`[^`]*`")
	linkPattern        = regexp.MustCompile(`\]\(([^)\s]+)\)`)
	headingPattern     = regexp.MustCompile(`(?m)^#+ (.+)$`)
	punctuationPattern = regexp.MustCompile(`[^\p{L}\p{N} _-]`)
)

// readProse returns a page without its code blocks.
func readProse(repository fs.FS, page string) (string, error) {
	data, err := fs.ReadFile(repository, page)
	return codeBlockPattern.ReplaceAllString(string(data), ""), err
}

// formatAnchor returns the anchor that GitHub gives to a heading.
func formatAnchor(heading string) string {
	return strings.ReplaceAll(punctuationPattern.ReplaceAllString(strings.ToLower(heading), ""), " ", "-")
}

// resolveLink returns an error unless link, relative to page, names a file or one of its headings.
func resolveLink(repository fs.FS, page, link string) error {
	relativePath, anchor, hasAnchor := strings.Cut(link, "#")
	target := page
	if relativePath != "" {
		target = path.Join(path.Dir(page), relativePath)
	}
	if !hasAnchor {
		_, err := fs.Stat(repository, target)
		return err
	}
	prose, err := readProse(repository, target)
	if err != nil {
		return err
	}
	for _, match := range headingPattern.FindAllStringSubmatch(prose, -1) {
		if formatAnchor(match[1]) == anchor {
			return nil
		}
	}
	return fmt.Errorf("%s has no heading with anchor %q", target, anchor)
}

// checkLinks returns an error that lists the relative links of page that do not resolve.
func checkLinks(repository fs.FS, page string) error {
	prose, err := readProse(repository, page)
	if err != nil {
		return err
	}
	var failures []error
	for _, match := range linkPattern.FindAllStringSubmatch(codeSpanPattern.ReplaceAllString(prose, ""), -1) {
		link := match[1]
		if strings.Contains(link, "://") {
			continue
		}
		if err := resolveLink(repository, page, link); err != nil {
			failures = append(failures, fmt.Errorf("%s: link %q: %w", page, link, err))
		}
	}
	return errors.Join(failures...)
}

func TestRelativeLinksResolve(t *testing.T) {
	repository := os.DirFS("../..")
	for _, pattern := range []string{"*.md", "docs/*.md", "journal/*.md", "test/*/*.md", "internal/*/*/*.md"} {
		pages, err := fs.Glob(repository, pattern)
		if err != nil || len(pages) == 0 {
			t.Fatalf("Glob(%q) = %q, %v; expected at least one page", pattern, pages, err)
		}
		for _, page := range pages {
			if err := checkLinks(repository, page); err != nil {
				t.Error(err)
			}
		}
	}
}

func TestCheckLinksReportsOnlyBrokenLinks(t *testing.T) {
	for text, isBroken := range map[string]bool{
		"[a](../README.md)":                    false,
		"[a](../README.md#append-or-put)":      false,
		"# Own\n[a](#own)":                     false,
		"[a](https://example.org/absent.md)":   false,
		"`errors.AsType[*Error](err)`":         false,
		"[a](README.md)":                       true,
		"[a](../README.md#absent)":             true,
		"[a](../README.md#shell-comment)":      true,
		"[`a`](#append-or-put)":                true,
		"[a](../README.md) ![b](images/b.png)": true,
	} {
		repository := fstest.MapFS{
			"README.md":    {Data: []byte("## `append` or `put`?\n```sh\n# shell comment\n```\n")},
			"docs/page.md": {Data: []byte(text)},
		}
		if err := checkLinks(repository, "docs/page.md"); (err != nil) != isBroken {
			t.Errorf("checkLinks(%q) = %v, expected an error: %t", text, err, isBroken)
		}
	}
}
