package ingest

import (
	"errors"
	"fmt"
	"io/fs"
	"strings"

	"github.com/rivenmoor/chainstore/internal/base/textfile"
	"github.com/rivenmoor/chainstore/internal/ops/transfer"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// DefaultTemporaryPatterns match the names under which programs write a file before they rename it.
var DefaultTemporaryPatterns = []string{
	"*.{tmp,temp,part,partial,filepart,crdownload,swp,__lock}", "*.tmp.*", "{~$,.~,.nfs,.tmp,.fuse_hidden}*", "*~", "{tmp,*.tmp,*.temp,*.partial}/**",
}

const includeFlag, excludeFlag = "--include", "--exclude"

// FilterRules holds the values of rclone's filter flags. The rules apply in the order of the fields.
type FilterRules struct {
	Include, IncludeFrom, Exclude, ExcludeFrom, Filter, FilterFrom []string
}

// Filter selects files by the first rule that matches their path. The zero value selects all.
type Filter struct {
	rules []rule
	// isForced, unless nil, selects a file whatever the rules say.
	isForced func(path string) bool
}

type rule struct {
	// flag and pattern are what the user has typed. flag is empty for the rule that --include implies.
	flag, pattern string
	isInclude     bool
	matches       func(path string) bool
	// matchesDirectory is nil unless the rule covers everything below the directories that it matches.
	matchesDirectory func(path string) bool
}

// NewFilter reads the files that rules names. Any include pattern excludes the files that no rule matches.
func NewFilter(rules FilterRules) (Filter, error) {
	var filter Filter
	for _, source := range []struct {
		flag, sign   string
		lines, paths []string
	}{
		{includeFlag, "+ ", rules.Include, rules.IncludeFrom},
		{excludeFlag, "- ", rules.Exclude, rules.ExcludeFrom},
		{"--filter", "", rules.Filter, rules.FilterFrom},
	} {
		for _, line := range source.lines {
			if err := filter.addRule(source.flag, source.sign+line); err != nil {
				return Filter{}, protocol.Errorf(protocol.InvalidArgument, "%s: %v", source.flag, err)
			}
		}
		for _, path := range source.paths {
			if err := filter.addFile(source.flag, source.sign, path); err != nil {
				return Filter{}, protocol.Errorf(protocol.InvalidArgument, "%s-from %q: %v", source.flag, path, err)
			}
		}
	}
	if len(rules.Include)+len(rules.IncludeFrom) > 0 {
		err := filter.addRule("", "- **")
		return filter, err
	}
	return filter, nil
}

func (f *Filter) addFile(flag, sign, path string) error {
	text, err := textfile.Read(path)
	if err != nil {
		return err
	}
	for index, line := range strings.Split(strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(string(text)), "\n") {
		line = strings.TrimSpace(line)
		if line == "" || line[0] == '#' || line[0] == ';' {
			continue
		}
		if err := f.addRule(flag, sign+line); err != nil {
			return fmt.Errorf("line %d: %w", index+1, err)
		}
	}
	return nil
}

func (f *Filter) addRule(flag, line string) error {
	sign, pattern, _ := strings.Cut(line, " ")
	added := rule{flag: flag, pattern: pattern, isInclude: sign == "+"}
	switch {
	case line == "!":
		f.rules = nil
		return nil
	case sign != "+" && sign != "-":
		return fmt.Errorf(`rule is %q, expected "+ PATTERN", "- PATTERN" or "!"`, line)
	case strings.TrimSpace(line) != line:
		return fmt.Errorf(`pattern %q ends with white space; remove it, or write "[ ]"`, pattern)
	case strings.HasSuffix(pattern, "/") && sign == "+":
		// It permits listing a directory, and selects no file. After --include, its author expects files.
		if flag == includeFlag && !isCatchAll(pattern) {
			added.matches = func(string) bool { return false }
			f.rules = append(f.rules, added)
		}
		return nil
	case strings.HasSuffix(pattern, "/"):
		pattern += "**"
	}
	var err error
	if added.matches, err = compilePattern(pattern); err != nil {
		return err
	}
	if directory, isRecursive := strings.CutSuffix(pattern, "/**"); isRecursive {
		added.matchesDirectory, _ = compilePattern(directory) // Without it, the directory is listed.
	}
	f.rules = append(f.rules, added)
	return nil
}

// selects is true for a directory that could not be listed, since it may hold selected files.
func (f Filter) selects(entry transfer.Entry) bool {
	// An entry that could not be examined may be such a directory.
	hasUnknownType := entry.Err != nil && !errors.Is(entry.Err, protocol.InvalidArgument) && !errors.Is(entry.Err, fs.ErrNotExist)
	if entry.IsDirectory || hasUnknownType && !f.excludesDirectory(entry.Path) || f.isForced != nil && f.isForced(entry.Path) {
		return true
	}
	_, isSelected := f.findRule(entry.Path)
	return isSelected
}

// findRule returns the index of the first rule that matches path, or the number of rules.
func (f Filter) findRule(path string) (index int, isSelected bool) {
	for index, rule := range f.rules {
		if rule.matches(path) {
			return index, rule.isInclude
		}
	}
	return len(f.rules), true
}

// isCatchAll is true for a pattern that has only stars and slashes.
// SelectsPath reports whether f selects the file at path, which has "/" between its segments.
func (f Filter) SelectsPath(path string) bool {
	_, isSelected := f.findRule(path)
	return isSelected
}

func isCatchAll(pattern string) bool { return strings.Trim(pattern, "*/") == "" }

// excludesDirectory is true only if no file below path can be selected.
func (f Filter) excludesDirectory(path string) bool {
	for _, rule := range f.rules {
		if rule.isInclude || path == "." {
			break
		}
		if rule.matchesDirectory != nil && rule.matchesDirectory(path) {
			return true
		}
	}
	return false
}
