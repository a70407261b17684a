package main

var simulationSeeds = testID{"internal/testing/simulation", "TestSeedsUntilAViolation"}

// Mutants that check the simulation's invariants. The first two misbehave only where the
// product's own log or an unrelated fault could be taken for an excuse.
var _ = registerMutants([]mutant{
	{"R4", "A keyed lookup fails in every even epoch, and counts as a miss", simulationSeeds, []edit{
		{"server/lookup/finder.go", "	err = repeatAfterLoss(func() (err error) {\n", `	if search.Key != (record.Digest{}) && view.Projection.Epoch%2 == 0 {
		return Result{}, protocol.Errorf(protocol.Unavailable, "absence is unprovable")
	}
	err = repeatAfterLoss(func() (err error) {
`},
		{"server/head/conflicts.go", "w.hasKey() || w.IsPinned", "w.IsPinned"},
	}},
	{"R1", "A member that replaced a disk acknowledges before its sync", testID{"internal/testing/simulation", "TestSeedsWithReplacedDisks"}, []edit{
		{"storage/logwriter/writer.go", "	Owner   Owner\n", "	Owner   Owner\n	HasFinalLog func() bool\n"},
		{"storage/store.go", "	s.extentMethods = s.extents\n", "	s.extentMethods = s.extents\n	s.writer.HasFinalLog = func() bool { return len(s.finalLengths) > 0 }\n"},
		{"storage/logwriter/segment.go", "	if err := filesystem.WriteSharedAndSync(", `	if !isNew && w.HasFinalLog() && w.Disks.HasReplacedDisk() {
		if err := o.file.WriteBuffers(buffers, int64(o.end-o.Start)); err != nil {
			return err
		}
		w.Runtime.Go(func() {
			if file, err := o.Disk.FileSystem.Open(o.Path(), 0); err == nil {
				_, _ = file.Sync(), file.Close()
			}
		})
		return nil
	}
	if err := filesystem.WriteSharedAndSync(`},
		{"storage/disk/set.go", "// ListUsable returns", "func (s *Set) HasReplacedDisk() bool { return s.config.FormatEmpty && len(s.listDisks(func(d *Disk) bool { return d.isLost })) > 0 }\n\n// ListUsable returns"},
	}},
	{"R14", "The simulation notices a format that does not record the loss of the replaced disk", testID{"internal/testing/simulation", "TestSeedsWithReplacedDisks"}, []edit{
		{"storage/disk/identity.go", "isReplaced && !d.isPresent()", "false && isReplaced && !d.isPresent()"},
	}},
	{"R17", "The simulation notices segments that are never reclaimed after a restart", simulationSeeds, []edit{
		{"storage/reclaim/reclaimer.go", "delay := firstReclamationDelay;", "delay := firstReclamationDelay + reclamationInterval;"},
	}},
	{"R4", "The simulation notices a key that accepts bytes of equal checksum", simulationSeeds, []edit{
		{"server/head/conflicts.go", "if errors.Is(err, lookup.ErrOtherBytes) {", "if errors.Is(err, lookup.ErrOtherBytes) { return 0, nil }; if false {"},
	}},
	{"R5", "The simulation notices a repeated sync", simulationSeeds, []edit{
		{"base/filesystem/durable.go", "return file.Sync()", "err := file.Sync(); if err != nil { _ = file.Sync() }; return err"},
	}},
})
