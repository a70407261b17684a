package cli

import (
	"github.com/alecthomas/kong"

	"github.com/rivenmoor/chainstore/internal/ops/deployment"
)

// byteCount is a flag value such as 4096, 10GB or 256MiB.
type byteCount uint64

// Decode implements kong.MapperValue.
func (b *byteCount) Decode(context *kong.DecodeContext) error {
	var text string
	if err := context.Scan.PopValueInto("size", &text); err != nil {
		return err
	}
	value, err := deployment.ParseSize(text)
	*b = byteCount(value)
	return err
}
