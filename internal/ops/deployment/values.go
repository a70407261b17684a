package deployment

import (
	"errors"
	"fmt"
	"path"
	"slices"
	"strconv"
	"strings"
)

func expandDisks(patterns []string) ([]string, error) {
	var disks []string
	for _, pattern := range patterns {
		paths, err := expandRange(pattern)
		if err != nil {
			return nil, err
		}
		for _, disk := range paths {
			if !path.IsAbs(disk) || disk != strings.TrimSpace(disk) {
				return nil, fmt.Errorf("disk is %q, expected an absolute path without surrounding white space", disk)
			}
			disk = path.Clean(disk)
			if slices.Contains(disks, disk) {
				return nil, fmt.Errorf("disk %q is listed twice", disk)
			}
			disks = append(disks, disk)
		}
	}
	return disks, nil
}

// expandRange expands one "{FIRST..LAST}" in pattern. Numbers are padded with
// zeros to the width of FIRST.
func expandRange(pattern string) ([]string, error) {
	if !strings.ContainsAny(pattern, "{}") {
		return []string{pattern}, nil
	}
	errInvalid := fmt.Errorf("%q is not a pattern with one ascending range of at most %d numbers, such as {01..20}", pattern, maxRangeLength)
	match := rangePattern.FindStringSubmatch(pattern)
	if match == nil {
		return nil, errInvalid
	}
	before, after, _ := strings.Cut(pattern, match[0])
	first, firstErr := strconv.Atoi(match[1])
	last, lastErr := strconv.Atoi(match[2])
	if errors.Join(firstErr, lastErr) != nil || last < first || last-first >= maxRangeLength || strings.ContainsAny(before+after, "{}") {
		return nil, errInvalid
	}
	var values []string
	for number := first; number <= last; number++ {
		values = append(values, fmt.Sprintf("%s%0*d%s", before, len(match[1]), number, after))
	}
	return values, nil
}
