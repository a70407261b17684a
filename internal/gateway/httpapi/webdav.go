package httpapi

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"iter"
	"net/http"
	"path"
	"strings"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/gateway/frontend"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// methodPropfind is the listing of WebDAV (RFC 4918). Unlike links in HTML it states
// sizes, so a tool needs no request per entry whose failure it could ignore.
const methodPropfind = "PROPFIND"

const (
	multistatusStart = `<?xml version="1.0" encoding="utf-8"?>` + "\n" + `<multistatus xmlns="DAV:">` + "\n"
	multistatusEnd   = "</multistatus>\n"
)

var webdavIndex = indexFormat{"application/xml; charset=utf-8", writeWebDAVStart, writeWebDAVEntry, "", multistatusEnd}

// findDirectoryProperties ignores the request's body, and sends every property.
func (h *handler) findDirectoryProperties(x *exchange) error {
	depth := x.Request.Header.Get("Depth")
	if depth != "0" && depth != "1" {
		return protocol.Errorf(protocol.InvalidArgument, "header Depth=%.100q is not 0 or 1", depth)
	}
	if err := x.Memory.GrowTo(frontend.ListingBytes); err != nil {
		return err
	}
	format := webdavIndex
	entries := h.Client.ListObjects(x.Context, x.Name, client.Delimited())
	if depth == "0" {
		// The first entry proves that the directory exists.
		format.writeEntry = func(io.Writer, indexedDirectory, client.Object) error { return nil }
		entries = takeFirst(entries)
	}
	x.Status = http.StatusMultiStatus
	return x.sendIndex(format, entries)
}

func takeFirst(entries iter.Seq2[client.Object, error]) iter.Seq2[client.Object, error] {
	return func(yield func(client.Object, error) bool) {
		for entry, err := range entries {
			yield(entry, err)
			return
		}
	}
}

func (h *handler) findObjectProperties(x *exchange) error {
	object, err := h.Client.StatObject(x.Context, x.Name)
	if errors.Is(err, protocol.NotFound) {
		// rclone follows no redirect to the name with a slash.
		x.Name += "/"
		return h.findDirectoryProperties(x)
	}
	if err != nil {
		return err
	}
	var body strings.Builder
	body.WriteString(multistatusStart)
	if err := writeProperties(&body, frontend.EscapePath(path.Base(x.Name)), object); err != nil {
		return err
	}
	body.WriteString(multistatusEnd)
	x.Status = http.StatusMultiStatus
	return x.SendBody(webdavIndex.contentType, []byte(body.String()))
}

func writeWebDAVStart(w io.Writer, directory indexedDirectory) error {
	if _, err := io.WriteString(w, multistatusStart); err != nil {
		return err
	}
	return writeProperties(w, cmp.Or(directory.linkBase, "./"), client.Object{Name: "/"})
}

func writeWebDAVEntry(w io.Writer, directory indexedDirectory, entry client.Object) error {
	return writeProperties(w, directory.linkBase+frontend.EscapePath(strings.TrimPrefix(entry.Name, directory.name)), entry)
}

// writeProperties writes one response element. link needs no escaping in XML.
func writeProperties(w io.Writer, link string, entry client.Object) error {
	properties := "<resourcetype><collection/></resourcetype>"
	if !entry.IsDirectory() {
		properties = fmt.Sprintf("<resourcetype/><getcontentlength>%d</getcontentlength><getlastmodified>%s</getlastmodified>",
			frontend.SelectListedSize(entry), entry.Time.UTC().Format(http.TimeFormat))
	}
	_, err := fmt.Fprintf(w, "<response><href>%s</href><propstat><prop>%s</prop><status>HTTP/1.1 200 OK</status></propstat></response>\n", link, properties)
	return err
}
