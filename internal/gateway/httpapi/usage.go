package httpapi

import (
	"context"
	"net/http"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/gateway/statuspage"
	"github.com/rivenmoor/chainstore/internal/monitoring/usagequery"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const (
	usageTimeout = 30 * time.Second
	// usageBytes is the memory of a response with a full table.
	usageBytes = 16 << 20
)

func (h *handler) serveUsage(x *exchange) error {
	_, result, err := h.fetchUsage(x)
	if err != nil {
		return err
	}
	return x.sendJSON(http.StatusOK, result)
}

func (h *handler) serveUsagePage(x *exchange) error {
	query, result, err := h.fetchUsage(x)
	if err != nil {
		return err
	}
	page, err := statuspage.RenderUsage(result, query, x.Principal.Scopes)
	if err != nil {
		return err
	}
	return x.sendPage(page)
}

func parseUsageQuery(x *exchange) (query usagequery.Query, err error) {
	query = usagequery.Query{Prefix: x.query.Get("prefix"), Sort: x.query.Get("sort")}
	if text := x.query.Get("silent_for"); text != "" {
		if query.SilentFor, err = time.ParseDuration(text); err != nil {
			return query, protocol.Errorf(protocol.InvalidArgument, "query parameter silent_for=%.100q is not a duration such as 2h", text)
		}
	}
	if err := query.Validate(); err != nil {
		return query, err
	}
	return query, x.Principal.AuthorizeUsage()
}

// fetchUsage returns the request's query, and what it selects in the caller's scopes. Concurrent callers share one survey of the chains.
func (h *handler) fetchUsage(x *exchange) (usagequery.Query, client.Usage, error) {
	query, err := parseUsageQuery(x)
	if err != nil {
		return query, client.Usage{}, err
	}
	all, err := h.usageSurveys.shareSurvey(func() (client.Usage, error) {
		ctx, cancel := context.WithTimeout(context.Background(), usageTimeout)
		defer cancel()
		return h.BulkClient.Usage(ctx)
	})
	if err == nil {
		err = x.Memory.GrowTo(usageBytes)
	}
	if err != nil {
		return query, client.Usage{}, err
	}
	return query, query.Apply(all, x.Principal.Scopes, time.Now()), nil
}

// usageSurveyGroup runs one survey at a time. It is safe for concurrent use.
type usageSurveyGroup struct {
	// pending holds the callers of the survey that has not started.
	pending singleflight.Group
	// mutex is held during a survey.
	mutex sync.Mutex
}

// shareSurvey returns the result of a survey that started after this call. One that
// is in progress may lack a write that was acknowledged before the call.
func (g *usageSurveyGroup) shareSurvey(survey func() (client.Usage, error)) (client.Usage, error) {
	shared, err, _ := g.pending.Do("", func() (any, error) {
		g.mutex.Lock()
		defer g.mutex.Unlock()
		g.pending.Forget("")
		return survey()
	})
	result, _ := shared.(client.Usage)
	return result, err
}
