package ingest

// This file gives a pattern the meaning that it has for rclone, or refuses it.

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"
)

// tokenPattern matches an escaped character, a whole class, a run of stars, "{{", or any other character.
var tokenPattern = regexp.MustCompile(`(?s)\\[*?\\\[\]{},!^-]|\[(?:\\[\\!^-]|[^\\\[\]])*\]|\*+|\{\{|.`)

var absolutePattern = regexp.MustCompile(`^([A-Za-z]:|~)/`)

// compilePattern matches the end of a path from a segment on, or with a leading slash all of it.
func compilePattern(pattern string) (matches func(path string) bool, err error) {
	body, isRooted := strings.CutPrefix(pattern, "/")
	var expression string
	switch {
	case strings.ContainsAny(pattern, string(utf8.RuneError)+"\x00"):
		err = errors.New("it is not UTF-8")
	case body == "" || slices.ContainsFunc(strings.Split(body, "/"), func(segment string) bool { return segment == "." || segment == ".." }):
		err = errors.New(`it is empty or has a "." or ".." segment; write /NAME for a file at the top`)
	case strings.Contains(pattern, "//"):
		err = errors.New("it has an empty segment, so it matches no path")
	case absolutePattern.MatchString(pattern):
		err = errors.New("it starts with a drive letter or ~/, but patterns are relative to DIRECTORY")
	case strings.HasPrefix(pattern, "^") || strings.HasSuffix(pattern, "$"):
		err = errRegularExpression
	default:
		expression, err = translatePattern(body)
	}
	start := "(?:^|/)"
	if isRooted {
		start = "^"
	}
	var compiled *regexp.Regexp
	if err == nil {
		compiled, err = regexp.Compile("(?s)" + start + expression + "$")
	}
	if err != nil {
		return nil, fmt.Errorf("pattern %q is invalid: %w", pattern, err)
	}
	return compiled.MatchString, nil
}

var errUnsupportedSyntax = errors.New("separate directories with /, and use only * ** ? [a-z] [^a-z] {a,b}")

var errRegularExpression = errors.New(`it is no regular expression; write {a,b} for alternatives, and [|], [\^] or [$] for such a character`)

var errBackslash = errors.New(`a backslash may be a Windows separator or an escape; separate directories with /, and write [*], [?] or [\\] for such a character`)

// isUnambiguousEscape is false for a token that a Windows path can contain, as Private\*.csv does. A bracket or
// a brace after a separator leaves its partner unescaped, which is refused.
func isUnambiguousEscape(token string, braceDepth int) bool {
	return strings.ContainsAny(token[1:], "[]{}") || token == `\,` && braceDepth > 0
}

// translatePattern returns the regular expression for a pattern.
func translatePattern(pattern string) (string, error) {
	var expression strings.Builder
	braceDepth := 0
	tokens := tokenPattern.FindAllString(pattern, -1)
	for index, token := range tokens {
		switch {
		case token == "|":
			return "", errRegularExpression
		case token == " " && braceDepth > 0 && tokens[index-1] == ",":
			return "", errors.New(`a space after a comma is part of the alternative; remove it, or write "[ ]"`)
		case token == "*":
			token = "[^/]*"
		case token == "**":
			token = ".*"
		case token == "?":
			token = "[^/]"
		case token == "{":
			braceDepth++
			token = "(?:"
		case token == "," && braceDepth > 0:
			token = "|"
		case token == "}" && braceDepth > 0:
			braceDepth--
			token = ")"
		case strings.HasPrefix(token, "[!"):
			// A shell negates such a class, and rclone does not.
			return "", fmt.Errorf(`class %s is ambiguous; write [^%s to negate it, or [\%s for the character "!"`, token, token[2:], token[1:])
		case token[0] == '\\' && !isUnambiguousEscape(token, braceDepth):
			return "", errBackslash
		case slices.Contains([]string{"[", "]", "}", "{{", "[]", "[^]"}, token), strings.HasPrefix(token, "***"):
			return "", errUnsupportedSyntax
		case token[0] != '[' && token[0] != '\\':
			token = regexp.QuoteMeta(token)
		}
		expression.WriteString(token)
	}
	if braceDepth > 0 {
		return "", errUnsupportedSyntax
	}
	return expression.String(), nil
}
