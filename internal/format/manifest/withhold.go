package manifest

// WithholdContent returns m for a caller that may describe objects but not read them.
// It has no Metadata, and a placeholder pointer replaces inline content. Clients of every
// version can decode it, and their read of the placeholder is refused like any other.
func (m *Manifest) WithholdContent() *Manifest {
	withheld := &Manifest{Summary: m.Summary, Root: m.Root}
	if len(m.Inline) > 0 {
		withheld.Root = Node{Height: 1, Pointers: []BlobPointer{{Length: m.Size, Checksum: m.Checksum, Span: m.Size}}}
	}
	return withheld
}

// IsWithheld reports whether m has the placeholder of WithholdContent. No file has epoch 0.
func (m *Manifest) IsWithheld() bool {
	return m.Root.Height == 1 && m.Root.Pointers[0].File.Epoch.Number == 0
}
