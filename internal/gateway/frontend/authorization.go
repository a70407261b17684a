package frontend

import (
	"cmp"
	"context"
	"errors"
	"net"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/admission"
	"github.com/rivenmoor/chainstore/internal/wire/access"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

var crossOrigin = http.NewCrossOriginProtection()

// AuthorizeEveryone makes the caller an admin, on a cluster without credentials.
func (x *Exchange) AuthorizeEveryone() error {
	x.Principal = access.Principal{Role: access.RoleAdmin}
	return cmp.Or(checkOrigin(x.Request), checkRebinding(x.Request))
}

// Authorize checks that the authenticated principal has permission. Read and Write
// repeat the check, because a transfer can last for hours.
func (x *Exchange) Authorize(principal access.Principal, permission access.Permission) error {
	x.Principal = principal
	x.permission = permission
	err := x.CheckToken()
	x.IsAnonymous = errors.Is(err, protocol.Unauthenticated)
	// A browser attaches Basic credentials to requests that other origins start,
	// so the origin matters with tokens too.
	return cmp.Or(err, checkOrigin(x.Request))
}

// CheckToken fails once the caller's token has expired or is revoked.
func (x *Exchange) CheckToken() error {
	if x.permission == "" {
		return nil
	}
	clusterMap := x.gateway.ClusterMap()
	if clusterMap == nil {
		return protocol.Errorf(protocol.Unavailable, "the server has no cluster map yet, so it cannot check for revocation")
	}
	if err := x.Principal.CheckExpiry(time.Now()); err != nil {
		return err
	}
	return x.Principal.Authorize(x.permission, clusterMap.IsRevoked)
}

// EndTokenChecks is called once a write is stored, so that the end of the token no longer
// turns the answer into a refusal.
func (x *Exchange) EndTokenChecks() { x.permission = "" }

// DelegateContext returns the context for an upload. That may follow the pointers of an existing
// manifest, which any writer can forge, so it has only the caller's permissions, and pays for blobs that exceed its window.
func (x *Exchange) DelegateContext() context.Context {
	return access.WithCaller(admission.WithExcessReserver(x.Context, x.Memory.reserveExcess), x.Principal)
}

func checkOrigin(request *http.Request) error {
	if err := crossOrigin.Check(request); err != nil {
		return protocol.Errorf(protocol.PermissionDenied, "%v", err)
	}
	return nil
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
