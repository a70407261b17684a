package cli

// This file ties a position of objects to its selection, because the position also covers the objects that were not printed.

import (
	"encoding/json"
	"slices"
	"time"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// objectSelection is what --include and --since select.
type objectSelection struct {
	Include []string  `json:"include,omitempty"`
	Since   time.Time `json:"since,omitzero"`
	// SinceText is the flag's value. An equal one selects no more, also after the clock was set back.
	SinceText string `json:"since_text,omitempty"`
}

// covers reports whether s selects every object that other does.
func (s objectSelection) covers(other objectSelection) bool {
	hasNewPattern := len(other.Include) == 0 || slices.ContainsFunc(other.Include, func(pattern string) bool { return !slices.Contains(s.Include, pattern) })
	return (len(s.Include) == 0 || !hasNewPattern) && (other.SinceText == s.SinceText || !other.Since.Before(s.Since))
}

// selectedPosition adds the member "selection" to the JSON of position. v0.6 ignores that, and writes none.
type selectedPosition struct {
	position  *client.ObjectPosition
	selection objectSelection
}

// MarshalJSON implements json.Marshaler.
func (p *selectedPosition) MarshalJSON() ([]byte, error) {
	members := map[string]json.RawMessage{}
	encoded, err := json.Marshal(p.position)
	if err == nil {
		err = json.Unmarshal(encoded, &members)
	}
	if err == nil {
		members["selection"], err = json.Marshal(p.selection)
	}
	if err != nil {
		return nil, err
	}
	return json.Marshal(members)
}

// UnmarshalJSON fails if data has passed objects that only p.selection selects.
func (p *selectedPosition) UnmarshalJSON(data []byte) error {
	var saved struct {
		Chains    map[string]json.RawMessage `json:"chains"`
		Selection objectSelection            `json:"selection"`
	}
	if err := json.Unmarshal(data, p.position); err != nil {
		return err
	}
	if err := json.Unmarshal(data, &saved); err != nil || len(saved.Chains) == 0 || saved.Selection.covers(p.selection) {
		return err
	}
	return protocol.Errorf(protocol.InvalidArgument, "it has passed the objects outside of --include %.500q and --since %.100q; to print those, use a new file", saved.Selection.Include, saved.Selection.SinceText)
}
