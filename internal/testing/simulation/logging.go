package simulation

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strings"
)

// logHandler counts a server's log messages, copies them to the trace, and lets some trigger a fault. No invariant depends on them.
type logHandler struct {
	simulation *simulation
	name       string
	// machine is nil for an agent of the mirror.
	machine    *machine
	attributes []slog.Attr
}

func (h logHandler) Enabled(context.Context, slog.Level) bool { return true }

func (h logHandler) Handle(_ context.Context, record slog.Record) error {
	s := h.simulation
	s.counters["log: "+record.Message]++
	if e := event(record.Message); slices.Contains(parallelRepairEvents, e) {
		s.notifyEvent(e, h.machine)
	}
	if s.trace != nil {
		var text strings.Builder
		record.AddAttrs(h.attributes...)
		record.Attrs(func(attribute slog.Attr) bool {
			fmt.Fprint(&text, " ", attribute)
			return true
		})
		s.tracef("%s %s:%s", h.name, record.Message, text.String())
	}
	return nil
}

func (h logHandler) WithAttrs(attributes []slog.Attr) slog.Handler {
	h.attributes = slices.Concat(h.attributes, attributes)
	return h
}

func (h logHandler) WithGroup(string) slog.Handler { return h }
