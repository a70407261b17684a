package cli

import (
	"io"

	"github.com/vbauerster/mpb/v8"
	"github.com/vbauerster/mpb/v8/decor"
)

// progressBar shows a number of bytes on a terminal. It implements transfer.Progress.
type progressBar struct {
	container *mpb.Progress
	bar       *mpb.Bar
}

func startProgressBar(terminal io.Writer) *progressBar {
	container := mpb.New(mpb.WithOutput(terminal))
	return &progressBar{container, container.AddBar(0,
		mpb.PrependDecorators(decor.Counters(decor.SizeB1000(0), "% .1f / % .1f")),
		mpb.AppendDecorators(decor.AverageSpeed(decor.SizeB1000(0), "% .1f"), decor.Name("  "), decor.AverageETA(decor.ET_STYLE_GO)))}
}

func (p *progressBar) SetTotal(sizeBytes int64) { p.bar.SetTotal(sizeBytes, false) }

func (p *progressBar) Advance(sizeBytes int64) { p.bar.IncrInt64(sizeBytes) }

// Write prints lines above the bar.
func (p *progressBar) Write(data []byte) (int, error) { return p.container.Write(data) }

// remove erases the bar.
func (p *progressBar) remove() {
	p.bar.Abort(true)
	p.container.Wait()
}
