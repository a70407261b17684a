package statuspage

import (
	"bytes"
	"crypto/sha256"
	"embed"
	"encoding/base64"
	"fmt"
	"html/template"
	"strings"
	"time"

	"github.com/rivenmoor/chainstore/internal/gateway/frontend"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// An open page fetches itself every statusRefreshSeconds, and marks itself as out of date
// after statusStaleSeconds without an answer. A sample with silent servers takes up to 4 s.
const (
	statusRefreshSeconds = 2
	statusStaleSeconds   = 10
)

var (
	//go:embed templates/*.html templates/*.css
	templateFiles embed.FS
	templates     = template.Must(template.New("").Funcs(formatFunctions).ParseFS(templateFiles, "templates/*"))

	//go:embed templates/refresh.js
	refreshScript     string
	refreshScriptHash = sha256.Sum256([]byte(refreshScript))

	// Policy is the Content-Security-Policy of the pages. They run no script but refreshScript.
	Policy = "default-src 'none'; script-src 'sha256-" + base64.StdEncoding.EncodeToString(refreshScriptHash[:]) + "'; connect-src 'self'; " +
		"style-src 'unsafe-inline'; img-src data:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'"
)

// layout is what surrounds the content of a page that keeps itself current.
type layout struct {
	Title, Subtitle              string
	Time                         time.Time
	RefreshSeconds, StaleSeconds int
	Main                         template.HTML
	ObjectLinks                  []objectLink
	Script                       template.JS
}

// objectLink leads to a directory that the viewer may list.
type objectLink struct{ Scope, Path string }

func newStatusLayout(view *clusterView, main template.HTML) layout {
	result := layout{
		Title: formatSymbol(view.Severity()) + " chainstore " + view.ClusterID, Time: view.Time,
		RefreshSeconds: statusRefreshSeconds, StaleSeconds: statusStaleSeconds, Main: main,
	}
	if view.ClusterID != "" {
		result.Subtitle = fmt.Sprintf("cluster %s · map version %d", view.ClusterID, view.MapVersion)
	}
	return result
}

func (l layout) render(scopes []string) ([]byte, error) {
	const objectsPath = "v1/objects/"
	for _, scope := range scopes {
		l.ObjectLinks = append(l.ObjectLinks, objectLink{scope, objectsPath + frontend.EscapePath(scope) + "/"})
	}
	if len(scopes) == 0 {
		l.ObjectLinks = []objectLink{{Path: objectsPath}}
	}
	l.Script = template.JS(refreshScript)
	page, err := executeTemplate("layout.html", l)
	return []byte(page), err
}

var adviceByCode = map[protocol.Code]string{
	protocol.Unauthenticated:  "Reload the page, and give a valid token as the password, with any user name.",
	protocol.PermissionDenied: "Ask the operator for a token with that role or scope.",
	protocol.Overloaded:       "Try again in a moment.",
	protocol.Unavailable:      "Try again in a moment. The status page shows what is down.",
}

// RenderError returns the page that a browser gets for a failed request of the escaped path.
func RenderError(failure *protocol.Error, path string) ([]byte, error) {
	page, err := executeTemplate("error.html", map[string]string{
		"Code": failure.Code.Error(), "Message": failure.Message, "Advice": adviceByCode[failure.Code],
		// A relative link works behind a proxy.
		"RootPath": "./" + strings.Repeat("../", max(strings.Count(path, "/")-1, 0)),
	})
	return []byte(page), err
}

func executeTemplate(name string, data any) (template.HTML, error) {
	var page bytes.Buffer
	if err := templates.ExecuteTemplate(&page, name, data); err != nil {
		return "", fmt.Errorf("render %s: %w", name, err)
	}
	// The template has escaped every value.
	return template.HTML(RevealBidiControls(page.String())), nil
}
