package embedded

import (
	"context"
	"log/slog"
	"maps"
	"slices"

	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"
)

// newZapLogger forwards etcd's log to logger. etcd warns about every message to
// a stopped peer and reports each clean shutdown as an error, so only what ends
// the process is shown above the debug level.
func newZapLogger(logger *slog.Logger) *zap.Logger {
	return zap.New(slogCore{logger.With("component", "etcd")})
}

// slogCore implements zapcore.Core.
type slogCore struct{ logger *slog.Logger }

func convertLevel(level zapcore.Level) slog.Level {
	switch {
	case level >= zapcore.PanicLevel:
		return slog.LevelError
	case level >= zapcore.InfoLevel:
		return slog.LevelDebug
	}
	return slog.LevelDebug - 1
}

func convertFields(fields []zapcore.Field) (attributes []any) {
	encoder := zapcore.NewMapObjectEncoder()
	for _, field := range fields {
		field.AddTo(encoder)
	}
	for _, key := range slices.Sorted(maps.Keys(encoder.Fields)) {
		attributes = append(attributes, slog.Any(key, encoder.Fields[key]))
	}
	return attributes
}

func (c slogCore) Enabled(level zapcore.Level) bool {
	return c.logger.Enabled(context.Background(), convertLevel(level))
}

func (c slogCore) With(fields []zapcore.Field) zapcore.Core {
	return slogCore{c.logger.With(convertFields(fields)...)}
}

func (c slogCore) Check(entry zapcore.Entry, checked *zapcore.CheckedEntry) *zapcore.CheckedEntry {
	if c.Enabled(entry.Level) {
		return checked.AddCore(entry, c)
	}
	return checked
}

func (c slogCore) Write(entry zapcore.Entry, fields []zapcore.Field) error {
	c.logger.Log(context.Background(), convertLevel(entry.Level), entry.Message, convertFields(fields)...)
	return nil
}

func (slogCore) Sync() error { return nil }
