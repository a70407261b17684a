package cli

import (
	"fmt"
	"sync"

	"github.com/rivenmoor/chainstore/client"
)

type incompleteFlag struct {
	// AllowIncomplete gives access to the blobs that remain. It is off, because the output may then silently lack some.
	// Turn it on once the user has accepted that loss. See journal/waivers.md.
	AllowIncomplete bool `help:"Go on although blobs were lost together with their names, and an operator has waived that."`
}

// withLossWarning returns a copy of e whose context prints one warning if a listing may omit lost records.
func (e *environment) withLossWarning() *environment {
	warning := *e
	warning.ctx = client.WithLossReport(e.ctx, sync.OnceFunc(func() {
		fmt.Fprintln(e.stderr, "warning: has_unidentified_loss: records were lost together with their names, so this result may be incomplete")
	}))
	return &warning
}

// adviseAllowIncomplete names the option with which a command that failed with err would go on.
func (f *incompleteFlag) adviseAllowIncomplete(err error) error {
	if client.HasUnidentifiedLoss(err) && !f.AllowIncomplete {
		return fmt.Errorf("%w; --allow-incomplete returns what is left", err)
	}
	return err
}
