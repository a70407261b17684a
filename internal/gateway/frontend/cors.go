package frontend

// This file lets the scripts of configured origins read (journal/cors.md).

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/jub0bs/cors"

	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// preflightCacheTime is the longest that Chromium accepts. It does not prolong the access of a removed origin, since each response is checked too.
const preflightCacheTime = 2 * time.Hour

// OriginPolicy says which other origins may read responses. A nil policy allows none.
//
// It allows only GET and HEAD, and never the Basic credentials that a browser has stored,
// so a page reads only what its own token or presigned URL covers.
type OriginPolicy struct{ handler http.Handler }

// NewOriginPolicy returns nil without origins. hasCredentials is false on a cluster without tokens.
func NewOriginPolicy(origins []string, hasCredentials bool) (*OriginPolicy, error) {
	if len(origins) == 0 {
		return nil, nil
	}
	if !hasCredentials && slices.Contains(origins, "*") {
		return nil, errors.New(`origin "*" would let every website read a cluster without tokens; list the origins`)
	}
	middleware, err := cors.NewMiddleware(cors.Config{
		Origins: origins, RequestHeaders: []string{"Authorization", "*"}, ResponseHeaders: []string{"*"}, MaxAgeInSeconds: int(preflightCacheTime.Seconds()),
	})
	if err != nil {
		return nil, fmt.Errorf("%s; expected origins such as https://igv.org, https://*.example.org or http://localhost:*", strings.ReplaceAll(err.Error(), "\n", "; "))
	}
	return &OriginPolicy{middleware.Wrap(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))}, nil
}

// apply sets the CORS headers of the response, and returns true if the request is a preflight, which needs nothing else.
func (p *OriginPolicy) apply(x *Exchange) (isPreflight bool, err error) {
	if p == nil {
		return false, nil
	}
	recorder := &statusRecorder{ResponseWriter: x.writer}
	p.handler.ServeHTTP(recorder, x.Request)
	if recorder.status == 0 {
		return false, nil
	}
	// A preflight has no token. Closing the connection of a viewer would cost a TLS handshake for each URL.
	x.IsAnonymous = time.Since(findConnectionState(x.Context).authorizationTime) > idleTimeout
	x.Status = recorder.status
	if recorder.status >= http.StatusBadRequest {
		return true, protocol.Errorf(protocol.PermissionDenied, "origin %.300q may not send %.20q; only those of --cors-origin may, and only GET and HEAD",
			x.Request.Header.Get("Origin"), x.Request.Header.Get("Access-Control-Request-Method"))
	}
	return true, nil
}

// statusRecorder withholds the status, so that the Exchange sends it.
type statusRecorder struct {
	http.ResponseWriter
	status int
}

func (r *statusRecorder) WriteHeader(status int) { r.status = status }
