package httpapi

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"

	"github.com/rivenmoor/chainstore/internal/gateway/frontend"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const (
	// pagePolicy is for indexes and error pages. They have no scripts.
	pagePolicy = "default-src 'none'; style-src 'unsafe-inline'; img-src data:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'"
	// chainPageBytes is the charge for the status page of one chain.
	chainPageBytes = 256 << 10
)

// exchange adds the parsed query to a request of this interface.
type exchange struct {
	*frontend.Exchange
	query url.Values
}

func (x *exchange) sendJSON(status int, value any) error {
	body, err := json.Marshal(value)
	if err != nil {
		return fmt.Errorf("encode response: %w", err)
	}
	x.Status = status
	return x.SendBody("application/json", append(body, '\n'))
}

func (x *exchange) parseQueryInteger(name string, minimum, maximum int64) (int64, error) {
	return frontend.ParseQueryInteger(x.query, name, minimum, maximum)
}

// selectRanges returns the ranges to send, or nothing for the whole representation. Range applies only to GET.
func selectRanges(request *http.Request, current frontend.Validators) ([]frontend.RangeSpec, error) {
	if request.Method != http.MethodGet {
		return nil, nil
	}
	if query := request.URL.Query(); query.Has("offset") || query.Has("length") {
		// Ignoring them would return all bytes to a caller that expects a part.
		return nil, protocol.Errorf(protocol.InvalidArgument, `a read takes no query parameter offset or length; send the header "Range: bytes=FIRST-LAST"`)
	}
	return frontend.SelectRanges(request, current)
}
