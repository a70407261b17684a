// Package s3api serves the S3 interface of a server (docs/s3.md, journal/s3.md). The bucket is
// the first segment of an object's name, and the key is the rest. Like the HTTP interface it is
// a gateway over the Go client, and all of its state is in the cluster.
package s3api

import (
	"cmp"
	"fmt"
	"net/http"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/gateway/frontend"
	"github.com/rivenmoor/chainstore/internal/wire/access"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const unknownOperation = "s3_unknown"

// Config holds the dependencies of the S3 interface.
type Config struct {
	*frontend.Gateway
	// PartReader is like Gateway.BulkClient. It reads parts back, on connections where no upload is queued.
	PartReader *client.Client
	// VerifyAccessKey returns the principal of accessKeyID if isSigner accepts its secret. It is
	// nil on a cluster without credentials, where every caller is an admin.
	VerifyAccessKey func(accessKeyID string, isSigner func(secret string) bool) (access.Principal, error)
}

type handler struct {
	Config
	prehasher *prehasher
}

// NewHandler returns the handler for a server of config.Gateway.
func NewHandler(config Config) http.Handler {
	return &handler{Config: config, prehasher: newPrehasher(config)}
}

func (h *handler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	// net/http omits this for an empty body. botocore then takes the final status line for
	// that of the connection's next response too, and waits for a body until its timeout.
	if request.ContentLength == 0 && frontend.HasHeader(request, "Expect") && request.ProtoAtLeast(1, 1) {
		writer.WriteHeader(http.StatusContinue)
	}
	h.Serve(writer, request, h.dispatchRequest, sendError)
}

// dispatchRequest checks, routes and serves one request.
func (h *handler) dispatchRequest(shared *frontend.Exchange) (operation string, err error) {
	shared.IsAnonymous = h.VerifyAccessKey != nil
	x, err := parseRequest(shared)
	if err != nil {
		return unknownOperation, err
	}
	route, err := findRoute(x)
	if err != nil {
		return unknownOperation, err
	}
	if err = h.admitRequest(x, route); err == nil {
		err = route.serve(h, x)
	}
	if err != nil && route.operation == listObjectsOperation {
		x.startAbortedError(err)
	}
	return route.operation, err
}

func (h *handler) admitRequest(x *exchange, route *route) error {
	if err := h.authorizeRequest(x, route.permission); err != nil {
		return err
	}
	if err := cmp.Or(route.checkSupport(x), x.checkTarget()); err != nil {
		return err
	}
	if err := x.Admit(); err != nil {
		return err
	}
	return h.refuseAmbiguousName(x, x.Name, x.literalName)
}

func (h *handler) authorizeRequest(x *exchange, permission access.Permission) error {
	if h.VerifyAccessKey == nil {
		if err := x.checkURLExpiry(); err != nil {
			return err
		}
		return x.AuthorizeEveryone()
	}
	principal, err := x.verifySignature(h.VerifyAccessKey)
	if err != nil {
		// The audit log records a refusal, whatever S3 calls it, and the token if the signature is authentic.
		x.Principal.TokenID = principal.TokenID
		return fmt.Errorf("%w (%w)", err, protocol.Unauthenticated)
	}
	return x.Authorize(principal, permission)
}
