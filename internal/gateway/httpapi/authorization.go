package httpapi

import (
	"errors"
	"net/http"
	"strings"

	"github.com/rivenmoor/chainstore/internal/wire/access"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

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

// authenticateToken returns the principal of the token in request.
func (h *handler) authenticateToken(request *http.Request) (access.Principal, error) {
	token := readToken(request)
	if token == "" {
		return access.Principal{}, protocol.Errorf(protocol.Unauthenticated, `send a token as "Authorization: Bearer TOKEN" or as the Basic password`)
	}
	principal, err := h.VerifyToken(token)
	if err != nil {
		return access.Principal{TokenID: principal.TokenID}, protocol.Errorf(protocol.Unauthenticated, "%s", protocol.AsError(err).Message)
	}
	return principal, nil
}

// authorizeRequest checks that the caller has permission and sets x.Principal.
func (h *handler) authorizeRequest(x *exchange, permission access.Permission) error {
	if h.VerifyToken == nil {
		return x.AuthorizeEveryone()
	}
	principal, err := h.authenticateToken(x.Request)
	if err != nil {
		x.Principal = principal // The audit log names an expired token.
		return err
	}
	err = x.Authorize(principal, permission)
	// A browser repeats its password until it is challenged, so a token with another role could not be replaced.
	if _, _, isBasic := x.Request.BasicAuth(); errors.Is(err, protocol.PermissionDenied) && isBasic && x.isNavigation() && x.Request.Method == http.MethodGet {
		return protocol.Errorf(protocol.Unauthenticated, "%s", protocol.AsError(err).Message)
	}
	return err
}
