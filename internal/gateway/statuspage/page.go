// Package statuspage renders the cluster's status as self-contained HTML.
package statuspage

import (
	"context"
	"html/template"
	"slices"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const (
	// cacheDuration limits how often browsers make this server ask all the others.
	cacheDuration = 2 * time.Second
	// Rates are measured between two samples that are this far apart.
	minRateInterval = time.Second
	maxRateInterval = 30 * time.Second
	sampleTimeout   = 3 * time.Second
	maxListedEpochs = 50
)

// Source is the part of *client.Client that the page uses.
type Source interface {
	Status(ctx context.Context) (client.Status, error)
	Epochs(ctx context.Context, chain int) ([]*client.Projection, error)
}

// Page renders the status page. It is safe for concurrent use.
type Page struct {
	source  Source
	flights singleflight.Group
	// latest is used only within a flight.
	latest *snapshot
}

// sample is the cluster's status at one time.
type sample struct {
	client.Status
	time time.Time
	err  error
}

// snapshot is what all requests share for cacheDuration. It is immutable.
type snapshot struct {
	sample   sample
	expiry   time.Time
	view     *clusterView
	overview template.HTML
}

// New returns a page that queries source only when it is rendered.
func New(source Source) *Page { return &Page{source: source} }

// RenderOverview returns the page of the whole cluster, for a token with scopes. A cluster
// that does not answer is a problem on the page, not an error.
func (p *Page) RenderOverview(scopes []string) ([]byte, error) {
	current, err := p.loadSnapshot()
	if err != nil {
		return nil, err
	}
	return newStatusLayout(current.view, current.overview).render(scopes)
}

// RenderChain returns the page of one chain's servers, disks and epochs.
func (p *Page) RenderChain(ctx context.Context, id int, scopes []string) ([]byte, error) {
	current, err := p.loadSnapshot()
	if err != nil {
		return nil, err
	}
	if current.sample.err != nil {
		return newStatusLayout(current.view, current.overview).render(scopes)
	}
	if id < 0 || id >= len(current.view.Chains) {
		return nil, protocol.Errorf(protocol.InvalidArgument, "chain=%d is not among the cluster's %d chains", id, len(current.view.Chains))
	}
	ctx, cancel := context.WithTimeout(ctx, sampleTimeout)
	defer cancel()
	chain := current.view.Chains[id]
	page := chainPage{Chain: chain, Problems: groupProblems([]*chainView{chain}, current.view.listProblemsBeside(chain))}
	epochs, err := p.source.Epochs(ctx, id)
	page.OmittedEpochCount = max(len(epochs)-maxListedEpochs, 0)
	page.Epochs = slices.Clone(epochs[page.OmittedEpochCount:])
	page.EpochsError = err
	slices.Reverse(page.Epochs)
	main, err := executeTemplate("chain.html", page)
	if err != nil {
		return nil, err
	}
	return newStatusLayout(current.view, main).render(scopes)
}

type chainPage struct {
	Chain    *chainView
	Problems []problemGroup
	// Epochs are the latest ones, newest first.
	Epochs            []*client.Projection
	OmittedEpochCount int
	EpochsError       error
}

// loadSnapshot returns the cached snapshot, or a new one that concurrent callers share.
func (p *Page) loadSnapshot() (*snapshot, error) {
	result, err, _ := p.flights.Do("", func() (any, error) {
		if p.latest == nil || time.Now().After(p.latest.expiry) {
			next, err := p.takeSnapshot()
			if err != nil {
				return nil, err
			}
			p.latest = next
		}
		return p.latest, nil
	})
	current, _ := result.(*snapshot)
	return current, err
}

func (p *Page) takeSnapshot() (*snapshot, error) {
	var previous sample
	if p.latest != nil && time.Since(p.latest.sample.time) <= maxRateInterval {
		previous = p.latest.sample
	} else {
		previous = p.takeSample()
		time.Sleep(time.Until(previous.time.Add(minRateInterval)))
	}
	current := p.takeSample()
	view := newClusterView(previous, current)
	overview, err := executeTemplate("overview.html", view)
	return &snapshot{current, time.Now().Add(cacheDuration), view, overview}, err
}

// takeSample does not use a request's context, because other requests share its result.
func (p *Page) takeSample() sample {
	ctx, cancel := context.WithTimeout(context.Background(), sampleTimeout)
	defer cancel()
	start := time.Now()
	status, err := p.source.Status(ctx)
	return sample{status, start, err}
}
