package cli

import (
	"reflect"
	"slices"
	"strings"

	"github.com/alecthomas/kong"

	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/security"
)

// checkArguments refuses mistakes that parser would accept. Syntax errors are left to it.
func checkArguments(parser *kong.Kong, arguments []string) error {
	// As a name or a path, a token would end up in receipts, listings and logs.
	if index := slices.IndexFunc(arguments, security.ContainsToken); index >= 0 {
		return protocol.Errorf(protocol.InvalidArgument, "argument %d contains a token; give the path of the token's file instead", index+1)
	}
	traced, err := kong.Trace(parser, arguments)
	if err != nil {
		return err
	}
	return checkRepeatedFlags(traced.Path)
}

// checkRepeatedFlags refuses a single-valued flag with different values, of which the
// parser would keep only the last.
func checkRepeatedFlags(path []*kong.Path) error {
	firstTexts := map[*kong.Flag]string{}
	for index, element := range path {
		flag := element.Flag
		if flag == nil || flag.Target.Kind() == reflect.Slice || flag.Target.Kind() == reflect.Map {
			continue
		}
		// The first element is the program, so every flag has a predecessor.
		unparsed := path[index-1].Remainder()
		text := strings.Join(unparsed[:max(len(unparsed)-len(element.Remainder()), 0)], "=")
		if firstText, isRepeated := firstTexts[flag]; isRepeated && firstText != text {
			return protocol.Errorf(protocol.InvalidArgument, "--%s takes one value, but is given as %.200q and as %.200q", flag.Name, firstText, text)
		}
		firstTexts[flag] = text
	}
	return nil
}
