package cli

import (
	"fmt"
	"reflect"
	"strconv"

	"github.com/alecthomas/kong"
)

// registerDecimalMappers replaces the parser's own integer decoders, which take a leading zero for octal.
func registerDecimalMappers(parser *kong.Kong) error {
	for _, kind := range []reflect.Kind{
		reflect.Int, reflect.Int8, reflect.Int16, reflect.Int32, reflect.Int64,
		reflect.Uint, reflect.Uint8, reflect.Uint16, reflect.Uint32, reflect.Uint64,
	} {
		if err := kong.KindMapper(kind, kong.MapperFunc(decodeDecimal)).Apply(parser); err != nil {
			return err
		}
	}
	return nil
}

func decodeDecimal(decoding *kong.DecodeContext, target reflect.Value) error {
	token, err := decoding.Scan.PopValue("integer")
	if err != nil {
		return err
	}
	// The value is a string, or a number from a configuration file.
	text, bitCount := fmt.Sprint(token.Value), target.Type().Bits()
	if target.CanInt() {
		value, err := strconv.ParseInt(text, 10, bitCount)
		if err != nil {
			return fmt.Errorf("value is %q, expected a decimal integer of %d bits", text, bitCount)
		}
		target.SetInt(value)
		return nil
	}
	value, err := strconv.ParseUint(text, 10, bitCount)
	if err != nil {
		return fmt.Errorf("value is %q, expected an unsigned decimal integer of %d bits", text, bitCount)
	}
	target.SetUint(value)
	return nil
}
