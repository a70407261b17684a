package ingest

// This file finds filter rules that do not select what their author meant. A stored file cannot be
// deleted, and a stored marker declares the run complete, so both directions are permanent.

import (
	"errors"
	"fmt"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"

	"golang.org/x/text/unicode/norm"

	"github.com/rivenmoor/chainstore/internal/ops/transfer"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const patternAdvice = "a pattern is case-sensitive, unquoted, one per rule and relative to DIRECTORY, and needs /** to cover a directory"

// ruleAudit has an element for each rule that the user has typed, at the index of that rule. It is safe for concurrent use.
type ruleAudit []*auditedRule

type auditedRule struct {
	rule
	hasMatched atomic.Bool
	// looseMatchers take a result of foldPath. They have the meanings that a shell, rsync, Git or Windows would give the rule.
	looseMatchers []func(path string) bool
	// isNegated means that those meanings have the opposite sign.
	isNegated bool
}

// newRuleAudit returns the audit of filter for a tree that has the local paths in directories.
func newRuleAudit(filter Filter, directories ...string) (audit ruleAudit) {
	var prefixes []string
	for _, directory := range directories {
		absolutePath, _ := filepath.Abs(directory) // An empty prefix only omits one meaning.
		prefixes = append(prefixes, filepath.ToSlash(absolutePath), filepath.ToSlash(filepath.Clean(directory)), filepath.Base(absolutePath))
	}
	for _, typed := range filter.rules {
		if typed.flag == "" {
			break
		}
		audited := &auditedRule{rule: typed}
		var patterns []string
		patterns, audited.isNegated = listLoosePatterns(typed, prefixes)
		for _, pattern := range patterns {
			if matches, err := compilePattern(pattern); err == nil {
				audited.looseMatchers = append(audited.looseMatchers, matches)
			}
		}
		audit = append(audit, audited)
	}
	return audit
}

// foldPath ignores letter case, and the two ways to encode an accent.
func foldPath(text string) string { return strings.ToLower(norm.NFC.String(text)) }

var (
	// decorationPattern captures a sign of another syntax, and the pattern without quotes and a trailing comment.
	decorationPattern = regexp.MustCompile(`(?s)^\s*(!|[-+] +)?["'“”‘’]*(.*?)["'“”‘’]*(?:\s+#.*)?$`)
	// spacedListPattern matches several patterns with stars, such as "*.csv *.txt". Other spaces are part of a name.
	spacedListPattern = regexp.MustCompile(`^\S*\*\S*(?: +\S*\*\S*)+$`)
	extensionPattern  = regexp.MustCompile(`^\.[[:alnum:]]+$`)
)

// listLoosePatterns returns patterns for what the author of typed may have meant.
func listLoosePatterns(typed rule, directoryPrefixes []string) (patterns []string, isNegated bool) {
	groups := decorationPattern.FindStringSubmatch(typed.pattern)
	sign := strings.TrimSpace(groups[1])
	isNegated = sign == "!" || sign == "+" && !typed.isInclude || sign == "-" && typed.isInclude
	parts := []string{groups[2]}
	if spacedListPattern.MatchString(groups[2]) {
		parts = append(parts, strings.Fields(groups[2])...)
	}
	if strings.ContainsAny(groups[2], ",;") && !strings.Contains(groups[2], "{") {
		for part := range strings.SplitSeq(strings.ReplaceAll(groups[2], ";", ","), ",") {
			parts = append(parts, strings.TrimSpace(part))
		}
	}
	for _, part := range parts {
		patterns = append(patterns, part)
		if extensionPattern.MatchString(part) {
			patterns = append(patterns, "*"+part)
		}
		// In a regular expression, ".*" is a star.
		if suffix, hasPrefix := strings.CutPrefix(part, ".*"); hasPrefix && !isCatchAll(suffix) {
			patterns = append(patterns, "*"+suffix)
		}
		for _, prefix := range directoryPrefixes {
			if relativePattern, hasPrefix := strings.CutPrefix(part, prefix+"/"); hasPrefix {
				patterns = append(patterns, "/"+relativePattern)
			}
		}
	}
	patterns = slices.DeleteFunc(patterns, func(pattern string) bool { return pattern == "" })
	for index, pattern := range patterns {
		// Elsewhere "**/" also matches no directory, and a pattern that matches a directory covers its files.
		pattern = strings.TrimPrefix(strings.TrimPrefix(strings.TrimSuffix(pattern, "/"), "/**/"), "**/")
		isOneLevel := typed.isInclude && path.Base(pattern) == "*"
		pattern = strings.ReplaceAll(pattern, "/**/", "/{,**/}")
		if !isOneLevel {
			pattern += "{,/**}"
		}
		patterns[index] = pattern
		// A class such as [A-Z] shows that the letter case is intended.
		if !strings.Contains(pattern, "[") {
			patterns[index] = foldPath(pattern)
		}
	}
	return patterns, isNegated
}

func (r *auditedRule) matchesLoosely(path string) bool {
	if !strings.Contains(r.pattern, "[") {
		path = foldPath(path)
	}
	return slices.ContainsFunc(r.looseMatchers, func(matches func(string) bool) bool { return matches(path) })
}

// observeDirectory records the rules that exclude a whole directory.
func (a ruleAudit) observeDirectory(path string) {
	for _, r := range a {
		if r.matchesDirectory != nil && r.matchesDirectory(path) {
			r.hasMatched.Store(true)
		}
	}
}

// visitMisreadings records the rules that match entry. It calls visit for each rule whose other meaning would
// change whether entry is selected. It skips a rule that has matched a file, unless includesMatched is set.
func (a ruleAudit) visitMisreadings(filter Filter, entry transfer.Entry, includesMatched bool, visit func(*auditedRule)) {
	if len(a) == 0 || entry.IsDirectory {
		return
	}
	for _, r := range a {
		if !r.hasMatched.Load() && r.matches(entry.Path) {
			r.hasMatched.Store(true)
		}
	}
	if entry.Err != nil || filter.isForced != nil && filter.isForced(entry.Path) {
		return
	}
	decidingIndex, isSelected := filter.findRule(entry.Path)
	for index, r := range a {
		wouldSelect := r.isInclude != r.isNegated
		switch {
		case wouldSelect == isSelected:
		case index > decidingIndex && r.isOverriddenBy(a[decidingIndex]) && r.matches(entry.Path):
			visit(r)
		case (index < decidingIndex || r.isNegated) && (includesMatched || !r.hasMatched.Load()) && r.matchesLoosely(entry.Path):
			visit(r)
		}
	}
}

// isOverriddenBy is true for an --exclude that reads like an exception to an --include. It has no effect, because --include comes first.
func (r *auditedRule) isOverriddenBy(earlier *auditedRule) bool {
	return r.flag == excludeFlag && earlier.flag == includeFlag && !isCatchAll(r.pattern)
}

// explainMisreading returns an error with protocol.InvalidArgument if r cannot have been meant as it is, and else a warning.
func (r *auditedRule) explainMisreading(path string) error {
	switch {
	case r.matches(path):
		return protocol.Errorf(protocol.InvalidArgument, "%s %q does not exclude %q, because --include has precedence; write the rules in their order with --filter", r.flag, r.pattern, path)
	case !r.hasMatched.Load():
		return protocol.Errorf(protocol.InvalidArgument, "%s %q matches no file, but seems to mean %q; correct or remove it: %s", r.flag, r.pattern, path, patternAdvice)
	}
	return fmt.Errorf("%s %q does not match %q: %s", r.flag, r.pattern, path, patternAdvice)
}

// checkEntry fails for a file that appears after checkRules, and for which that would fail.
func (a ruleAudit) checkEntry(filter Filter, entry transfer.Entry) (refusal error) {
	a.visitMisreadings(filter, entry, false, func(r *auditedRule) {
		if err := r.explainMisreading(entry.Path); refusal == nil && errors.Is(err, protocol.InvalidArgument) {
			refusal = err
		}
	})
	return refusal
}

// checkRules walks the tree, and fails for a rule that cannot have been meant as it is. It passes to
// warn each other rule that matches no file, or that misses a file which it seems to mean.
func (r *run) checkRules(warn func(error)) error {
	if len(r.audit) == 0 {
		return nil
	}
	examples := map[*auditedRule]string{}
	for entry := range r.tree.Walk(".", func(directory string) bool { return !r.prunesDirectory(directory) }) {
		r.audit.visitMisreadings(r.Filter, entry, true, func(audited *auditedRule) {
			if examples[audited] == "" || audited.matches(entry.Path) {
				examples[audited] = entry.Path
			}
		})
	}
	for _, audited := range r.audit {
		if example := examples[audited]; example != "" {
			err := audited.explainMisreading(example)
			if errors.Is(err, protocol.InvalidArgument) {
				return err
			}
			warn(err)
		} else if !audited.hasMatched.Load() {
			warn(fmt.Errorf("%s %q has matched no file", audited.flag, audited.pattern))
		}
	}
	return nil
}
