package httpapi

import (
	"bufio"
	"encoding/json"
	"fmt"
	"html"
	"io"
	"iter"
	"net/http"
	"path"
	"strings"
	"sync"
	"time"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/gateway/frontend"
	"github.com/rivenmoor/chainstore/internal/gateway/statuspage"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const (
	htmlContentType = "text/html; charset=utf-8"
	// After slowIndexDelay without an entry, a browser gets the start of the index, which says that it is incomplete.
	slowIndexDelay = 2 * time.Second
)

type indexedDirectory struct {
	name string
	// linkBase precedes each link. Without it links are relative, and so work behind a proxy.
	linkBase string
	// hasParent is true if there is a directory above, and the caller may list it.
	hasParent bool
}

// indexFormat renders a directory index as a stream.
type indexFormat struct {
	contentType       string
	writeStart        func(w io.Writer, directory indexedDirectory) error
	writeEntry        func(w io.Writer, directory indexedDirectory, entry client.Object) error
	separator, ending string
}

var (
	htmlIndex = indexFormat{htmlContentType, writeHTMLStart, writeHTMLEntry, "", htmlEnding}
	jsonIndex = indexFormat{"application/json", writeJSONStart, writeJSONEntry, ",", "\n]}\n"}
)

// lossEndings replace the ending of an index that may omit the objects of a waived loss, by content type.
var lossEndings = map[string]string{
	htmlIndex.contentType: htmlEnding + "<p>Records were lost together with their names, so objects may be missing here.</p>\n",
	jsonIndex.contentType: "\n],\"has_unidentified_loss\":true}\n",
}

func (h *handler) listDirectory(x *exchange) error {
	// Ignoring these would return every entry to a caller that expects a selection.
	for _, name := range []string{"since", "until", "prefix", "after", "limit"} {
		if x.query.Has(name) {
			return protocol.Errorf(protocol.InvalidArgument, "a directory index takes no query parameter %s; it lists the whole directory", name)
		}
	}
	format := htmlIndex
	switch name := x.query.Get("format"); {
	case name == "json", name == "" && strings.Contains(x.Request.Header.Get("Accept"), "application/json"):
		format = jsonIndex
	case name != "" && name != "html":
		return protocol.Errorf(protocol.InvalidArgument, "query parameter format=%.100q is not html or json", name)
	}
	isRecursive, err := x.parseQueryFlag("recursive")
	if err != nil {
		return err
	}
	if err := x.Memory.GrowTo(frontend.ListingBytes); err != nil {
		return err
	}
	if isRecursive {
		return x.sendIndex(format, h.Client.ListObjects(x.Context, x.Name))
	}
	return x.sendIndex(format, h.Client.ListObjects(x.Context, x.Name, client.Delimited()))
}

// sendIndex streams the index of the directory x.Name. It has no pages, because
// tools would take the first page for the whole directory.
func (x *exchange) sendIndex(format indexFormat, entries iter.Seq2[client.Object, error]) error {
	if !x.Request.ProtoAtLeast(1, 1) {
		return protocol.Errorf(protocol.InvalidArgument, "a directory index needs HTTP/1.1: in %s an aborted response looks complete", x.Request.Proto)
	}
	x.Header.Set("Content-Type", format.contentType)
	x.Header.Set("Content-Security-Policy", pagePolicy)
	x.Header.Add("Vary", "Accept")

	parent, _ := path.Split(strings.TrimSuffix(x.Name, "/"))
	directory := indexedDirectory{x.Name, computeLinkBase(x.Request.URL.Path), x.Name != "" && x.Principal.AuthorizeListing(parent) == nil}

	// A failure within the first buffer still gets a status code.
	body := bufio.NewWriterSize(x, frontend.RequestBytes)
	if err := format.writeStart(body, directory); err != nil {
		return err
	}
	stopTimer := x.flushIfSlow(format, body)
	defer stopTimer()
	isEmpty := true
	for entry, err := range entries {
		stopTimer()
		if err != nil || x.Request.Method == http.MethodHead {
			return err
		}
		if !isEmpty {
			body.WriteString(format.separator) //nolint:errcheck // A bufio.Writer repeats its error on the next write.
		}
		isEmpty = false
		if err := format.writeEntry(body, directory, entry); err != nil {
			return err
		}
	}
	stopTimer()
	if isEmpty && x.Name != "" {
		return protocol.Errorf(protocol.NotFound, "no object's name starts with %q", x.Name)
	}
	if ending, isKnown := lossEndings[format.contentType]; isKnown && x.HasUnidentifiedLoss() {
		format.ending = ending
	}
	body.WriteString(format.ending) //nolint:errcheck // Flush repeats the error.
	return body.Flush()
}

// flushIfSlow sends body to a browser after slowIndexDelay. A later failure is then shown below it.
// The caller must not use x or body until it has called stop.
func (x *exchange) flushIfSlow(format indexFormat, body *bufio.Writer) (stop func()) {
	if !x.isNavigation() || format.contentType != htmlContentType {
		return func() {}
	}
	flushed := make(chan struct{})
	timer := time.AfterFunc(slowIndexDelay, func() {
		defer close(flushed)
		x.AcceptsLateError = true
		_ = body.Flush() // The next write repeats its error.
		x.Flush()
	})
	return sync.OnceFunc(func() {
		if !timer.Stop() {
			<-flushed
		}
	})
}

func computeLinkBase(requestedPath string) string {
	switch {
	case strings.Contains(requestedPath, "/./"):
		// See colonGuardPattern. rclone silently drops a link that does not resolve
		// to the path that it requested, and only an encoded dot survives resolution.
		return strings.ReplaceAll(frontend.EscapePath(strings.TrimSuffix(requestedPath, "/")+"/"), "/./", "/%2E/")
	case !strings.HasSuffix(requestedPath, "/"):
		return frontend.EscapePath(path.Base(requestedPath)) + "/"
	}
	return ""
}

// redirectToDirectory adds a slash to the path. The redirect is temporary because
// an object of that name may be created later.
func (h *handler) redirectToDirectory(x *exchange) error {
	location := frontend.EscapePath(path.Base(x.Request.URL.Path)) + "/"
	if len(x.query) > 0 {
		location += "?" + x.query.Encode()
	}
	x.Header.Set("Location", location)
	x.Status = http.StatusTemporaryRedirect
	return nil
}

// htmlStart must contain no link or URL: rclone and fsspec take each for an entry.
const htmlStart = `<!doctype html>
<html lang="en">
<meta charset="utf-8">
<meta name="viewport" content="width=device-width">
<title>/%[1]s</title>
<style>
:root { color-scheme: light dark; font: 15px/1.5 system-ui, sans-serif }
body { margin: 2rem }
h1 { font-size: 1.25rem }
h1, a { white-space: pre-wrap; overflow-wrap: anywhere }
th, td { padding: 0 2rem 0 0; text-align: left; font-variant-numeric: tabular-nums }
tr > :nth-child(2) { text-align: right }
#incomplete { position: sticky; top: 0; padding: .5rem 1rem; background: #b81f2d; color: #fff }
</style>
<p id="incomplete" role="alert">This listing is incomplete. A chain that is down can delay it by 30 s. If it has stopped loading, reload it.</p>
<h1>/%[1]s</h1>
<table>
<tr><th>Name<th>Bytes<th>Created (UTC)
`

// htmlEnding hides the warning in htmlStart. A browser shows an aborted response without any error,
// and may stop parsing before the last byte that it received, so the warning precedes all other content.
const htmlEnding = "</table>\n<style>#incomplete { display: none }</style>\n"

func formatHTMLName(name string) string {
	return html.EscapeString(statuspage.RevealBidiControls(name))
}

func writeHTMLStart(w io.Writer, directory indexedDirectory) error {
	_, err := fmt.Fprintf(w, htmlStart, formatHTMLName(directory.name))
	if err == nil && directory.hasParent {
		_, err = io.WriteString(w, "<tr><td><a href=\"../\">../</a>\n")
	}
	return err
}

func writeHTMLEntry(w io.Writer, directory indexedDirectory, entry client.Object) error {
	name := strings.TrimPrefix(entry.Name, directory.name)
	link := directory.linkBase + frontend.EscapePath(name)
	if strings.HasPrefix(link, "http") {
		// fsspec takes such a link for an absolute URL and drops it from the listing.
		link = "%68" + link[1:]
	}
	var details string
	if entry.IsUnreadable {
		details = "<td>unreadable"
	} else if !entry.IsDirectory() {
		details = fmt.Sprintf("<td>%d<td>%s", entry.Size, entry.Time.UTC().Format(time.DateTime))
	}
	_, err := fmt.Fprintf(w, "<tr><td><a href=\"%s\">%s</a>%s\n", link, formatHTMLName(name), details)
	return err
}

func writeJSONStart(w io.Writer, _ indexedDirectory) error {
	_, err := io.WriteString(w, `{"entries":[`)
	return err
}

func writeJSONEntry(w io.Writer, _ indexedDirectory, entry client.Object) error {
	var value any = entry
	if entry.IsDirectory() {
		value = map[string]string{"name": entry.Name}
	}
	encoded, err := json.Marshal(value)
	if err == nil {
		_, err = fmt.Fprintf(w, "\n%s", encoded)
	}
	return err
}
