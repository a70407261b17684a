package httpapi

import (
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strings"

	"github.com/rivenmoor/chainstore/internal/gateway/frontend"
	"github.com/rivenmoor/chainstore/internal/wire/access"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const (
	filesPath   = "/v1/files/"
	objectsPath = "/v1/objects/"
)

// target says what follows a route's path, and hence how it is validated and
// compared with a token's scope.
type target int

const (
	targetNone      target = iota // nothing follows
	targetName                    // a prefix or an object name
	targetFile                    // a file name, whose prefix is in the scope
	targetDirectory               // nothing, or a name and a slash
)

type route struct {
	// operation labels the route in metrics and logs.
	operation string
	// method GET also matches HEAD, unless an earlier route does.
	method string
	path   string
	target target
	// permission is empty if the route needs no token.
	permission access.Permission
	serve      func(*handler, *exchange) error
}

// apiRoutes are matched in order. http.ServeMux is unsuitable because it redirects
// "a//b" and "a/../b" to other names, and answers an unknown path with 404.
var apiRoutes = []route{
	{"append", http.MethodPost, "/v1/append/", targetName, access.Write, (*handler).appendBlob},
	{"reserve", http.MethodPost, "/v1/reserve/", targetName, access.Write, (*handler).reserveRange},
	{"read_blobs", http.MethodGet, "/v1/blobs/", targetName, access.Read, (*handler).readBlobs},
	{"follow_objects", http.MethodGet, "/v1/new-objects/", targetDirectory, access.Read, (*handler).followObjects},
	{"list_files", http.MethodGet, "/v1/files", targetNone, access.Read, (*handler).listFiles},
	{"read", http.MethodGet, filesPath, targetFile, access.Read, (*handler).readFile},
	{"write", http.MethodPut, filesPath, targetFile, access.Write, (*handler).writeFile},
	{"list_objects", http.MethodGet, objectsPath, targetDirectory, access.Read, (*handler).listDirectory},
	{"stat_object", http.MethodHead, objectsPath, targetName, access.Describe, (*handler).statObject},
	{"get_object", http.MethodGet, objectsPath, targetName, access.Read, (*handler).getObject},
	{"put_object", http.MethodPut, objectsPath, targetName, access.Write, (*handler).putObject},
	{"list_objects", http.MethodGet, "/v1/objects", targetNone, access.Read, (*handler).redirectToDirectory},
	{"list_objects", methodPropfind, objectsPath, targetDirectory, access.Read, (*handler).findDirectoryProperties},
	{"stat_object", methodPropfind, objectsPath, targetName, access.Read, (*handler).findObjectProperties},
	{"usage", http.MethodGet, "/v1/usage", targetNone, access.Read, (*handler).serveUsage},
	{"usage", http.MethodGet, "/usage", targetNone, access.Read, (*handler).serveUsagePage},
	{"status_page", http.MethodGet, "/", targetNone, access.Monitor, (*handler).serveStatusPage},
	{"metrics", http.MethodGet, "/metrics", targetNone, access.Monitor, (*handler).serveMetrics},
	{"health", http.MethodGet, "/healthz", targetNone, "", (*handler).serveHealth},
}

// colonGuardPattern matches the "./" that RFC 3986, 4.2 puts before a relative path
// with a colon in its first segment. rclone sends it unresolved, so without this one
// exception it could not read a name such as "15:04.tif".
var colonGuardPattern = regexp.MustCompile(`/\.(/[^/]*:)`)

// dispatchRequest routes, checks and serves one request.
func (h *handler) dispatchRequest(shared *frontend.Exchange) (operation string, err error) {
	x := &exchange{Exchange: shared}
	x.IsAnonymous = h.VerifyToken != nil
	route, err := findRoute(h.routes, x)
	if err != nil {
		return "unknown", err
	}
	if err := h.admitRequest(x, route); err != nil {
		return route.operation, err
	}
	return route.operation, route.serve(h, x)
}

// findRoute returns the route of x's request and sets x.Name.
func findRoute(routes []route, x *exchange) (*route, error) {
	method := x.Request.Method
	path := x.Request.URL.Path
	if (method == http.MethodGet || method == http.MethodHead || method == methodPropfind) && strings.Contains(path, "/./") {
		path = colonGuardPattern.ReplaceAllString(path, "$1")
	}
	var allowedMethods []string
	for index := range routes {
		route := &routes[index]
		name, isMatch := strings.CutPrefix(path, route.path)
		switch {
		case !isMatch, route.target == targetNone && name != "":
		case route.target == targetDirectory && !strings.HasSuffix(path, "/"):
		case route.method == method, route.method == http.MethodGet && method == http.MethodHead:
			x.Name = name
			return route, nil
		case route.method == http.MethodGet:
			allowedMethods = append(allowedMethods, http.MethodGet, http.MethodHead)
		default:
			allowedMethods = append(allowedMethods, route.method)
		}
	}
	if len(allowedMethods) == 0 {
		// 404 would tell zarr that every chunk under a mistyped URL is zeros.
		return nil, protocol.Errorf(protocol.InvalidArgument,
			"path %.1100q is none of /v1/append/, /v1/reserve/, /v1/blobs/, /v1/files, /v1/objects/, /v1/new-objects/DIRECTORY/, /v1/usage, /metrics, /healthz and /", path)
	}
	slices.Sort(allowedMethods)
	allow := strings.Join(slices.Compact(allowedMethods), ", ")
	x.Header.Set("Allow", allow)
	return nil, protocol.Errorf(methodNotAllowed, "method %.20q is not one of %s", method, allow)
}

// admitRequest runs the checks that all routes share.
func (h *handler) admitRequest(x *exchange, route *route) (err error) {
	if route.permission == "" {
		return nil
	}
	if err := h.authorizeRequest(x, route.permission); err != nil {
		return err
	}
	if err := checkTarget(route.target, x.Name, x.Principal); err != nil {
		return err
	}
	if x.query, err = parseQuery(x.Request.URL, route); err != nil {
		return err
	}
	if route.permission == access.Monitor {
		// Monitoring must work during an overload.
		return nil
	}
	return x.Admit()
}

// queryParameters is indexed by operation. A write, a file listing or a blob stream takes only
// these parameters: ignoring another would store or list what the caller did not ask for.
// Other reads ignore unknown ones, which browsers and caches add.
var queryParameters = map[string][]string{
	"reserve":        {"length"},
	"write":          {"offset"},
	"read_blobs":     {"since", "until", "allow_incomplete", "follow", "position"},
	"follow_objects": {"position"},
	"usage":          {"prefix", "sort", "silent_for"},
	"list_files":     {"prefix", "after", "limit"},
}

// parseQuery returns the parameters of target. None has more than one value.
func parseQuery(target *url.URL, route *route) (url.Values, error) {
	query, err := url.ParseQuery(target.RawQuery)
	if err != nil {
		return nil, protocol.Errorf(protocol.InvalidArgument, "query %.1100q: %v", target.RawQuery, err)
	}
	accepted := queryParameters[route.operation]
	if accepted == nil && route.permission == access.Write && (target.ForceQuery || target.RawQuery != "") {
		return nil, protocol.Errorf(protocol.InvalidArgument, `%s %s takes no query, but has %.1100q; write a "?" in a name as %%3F`, route.method, route.path, "?"+target.RawQuery)
	}
	for name, values := range query {
		if accepted != nil && !slices.Contains(accepted, name) {
			return nil, protocol.Errorf(protocol.InvalidArgument, "query parameter %.100q is not one of %q", name, accepted)
		}
		if len(values) > 1 {
			return nil, protocol.Errorf(protocol.InvalidArgument, "query parameter %.100q has %d values, expected one", name, len(values))
		}
	}
	return query, nil
}

// checkTarget checks that name is valid and in principal's scope.
func checkTarget(kind target, name string, principal access.Principal) error {
	if kind == targetNone {
		return nil
	}
	if kind == targetDirectory {
		if name != "" {
			if err := protocol.ValidateName(strings.TrimSuffix(name, "/")); err != nil {
				return err
			}
		}
		return principal.AuthorizeListing(name)
	}
	if kind == targetFile {
		if file, err := protocol.ParseFileName(name); err == nil {
			name = file.Prefix
		}
	}
	if err := protocol.ValidateName(name); err != nil {
		return err
	}
	return principal.AuthorizeName(name)
}
