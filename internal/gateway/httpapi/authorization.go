package httpapi

import (
	"errors"
	"net"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/rivenmoor/chainstore/internal/wire/access"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// authorizeRequest checks that the caller has permission and sets x.principal.
func (h *handler) authorizeRequest(x *exchange, permission access.Permission) (err error) {
	// A browser attaches Basic credentials to requests that other origins start,
	// so this check matters with tokens too.
	if err := h.crossOrigin.Check(x.request); err != nil {
		return protocol.Errorf(protocol.PermissionDenied, "%v", err)
	}
	if h.VerifyToken == nil {
		x.principal = access.Principal{Role: access.RoleAdmin}
		return checkRebinding(x.request)
	}

	token := readToken(x.request)
	if token == "" {
		return protocol.Errorf(protocol.Unauthenticated, `send a token as "Authorization: Bearer TOKEN" or as the Basic password`)
	}
	if x.principal, err = h.VerifyToken(token); err != nil {
		return protocol.Errorf(protocol.Unauthenticated, "%s", protocol.AsError(err).Message)
	}
	x.reauthorize = func() error {
		clusterMap := h.ClusterMap()
		if clusterMap == nil {
			return protocol.Errorf(protocol.Unavailable, "the server has no cluster map yet, so it cannot check for revocation")
		}
		if err := x.principal.CheckExpiry(time.Now()); err != nil {
			return err
		}
		return x.principal.Authorize(permission, clusterMap.IsRevoked)
	}
	err = x.reauthorize()
	x.isAnonymous = errors.Is(err, protocol.Unauthenticated)
	return err
}

// readToken returns the Bearer token or the Basic password of request, or "".
func readToken(request *http.Request) string {
	if _, password, isBasic := request.BasicAuth(); isBasic {
		return password
	}
	scheme, token, _ := strings.Cut(request.Header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return ""
	}
	return strings.TrimSpace(token)
}

// checkRebinding refuses a request to a loopback address under a public DNS name. A
// site that points its own name at 127.0.0.1 passes every same-origin check, and its
// GET requests have no header that identifies a browser.
func checkRebinding(request *http.Request) error {
	local, _ := request.Context().Value(http.LocalAddrContextKey).(*net.TCPAddr)
	host := strings.ToLower((&url.URL{Host: request.Host}).Hostname())
	isPrivateName := !strings.Contains(host, ".") || strings.HasSuffix(host, ".localhost") || strings.HasSuffix(host, ".internal")
	if local != nil && local.IP.IsLoopback() && !isPrivateName && net.ParseIP(host) == nil {
		return protocol.Errorf(protocol.PermissionDenied, "Host is %.300q: on loopback, address a cluster without credentials as localhost or by IP address", host)
	}
	return nil
}
