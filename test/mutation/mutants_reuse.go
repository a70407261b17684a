package main

var _ = registerMutants([]mutant{
	{"P1", "A segment that imitates batches is reused", testID{"internal/storage", "TestPayloadThatImitatesAFutureBatchIsNeverAdopted"}, []edit{
		{"storage/segment/spare.go", "if batch.IsMisplacedHeader(block, old.Segment.Log, offset) {", "if false {"},
	}},
	{"R15", "Recovery keeps the old content after the last write", testID{"internal/storage", "TestTornOverwriteRecoversLikeATornAppend"}, []edit{
		{"storage/segment/trim.go", "return g.Truncate(end)", "_ = end\n\treturn nil"},
	}},
	{"R15", "A torn write keeps its old sectors", testID{"internal/storage", "TestTornOverwriteRecoversLikeATornAppend"}, []edit{
		{"storage/segment/trim.go", "len(suspects) == 0 || t.recycledBytes == 0", "true"},
	}},
	{"R15", "The truncation precedes the sync of the cleared sectors", testID{"internal/storage", "TestTornOverwriteRecoversLikeATornAppend"}, []edit{
		{"storage/segment/trim.go", "return t.Disk.TrackWrite(diskqueue.Live, 0, file.Sync)", "return nil"},
	}},
	{"R15", "Trimming clears committed bytes that equal the old ones", testID{"internal/storage", "TestTrimmingKeepsCorruptBatches"}, []edit{
		{"storage/segment/trim.go", "watermark = max(watermark, found.Batch.Watermark)", "watermark = 0"},
	}},
	{"R15", "Trimming takes a flipped bit for a torn write", testID{"internal/storage", "TestTrimmingKeepsCorruptBatches"}, []edit{
		{"format/batch/damage.go", " && !checksum.HasOneFlippedBit(block, expected)", ""},
	}},
	{"R15", "Trimming drops a last batch whose header is damaged", testID{"internal/storage", "TestTrimmingKeepsCorruptBatches"}, []edit{
		{"storage/segment/trim.go", "suspects = suspects.Add(found.Range)\n\t\t\tcontinue", "return found.Start, nil, nil"},
	}},
	{"R15", "Peers are offered the old content of an open segment", testID{"internal/storage", "TestOpenSegmentOffersNoOldContent"}, []edit{
		{"storage/restore/unused.go", "s.config.Extents.Trim(g)", "s.config.Extents.TrimUnlessOpen(g)"},
	}},
	{"R17", "A segment is overwritten while it is read", testID{"internal/storage", "TestSegmentIsNotOverwrittenWhileItIsRead"}, []edit{
		{"storage/disk/pins.go", "p.counts[segmentID] > 0", "false"},
	}},
	{"R17", "A segment is overwritten before it has durably lost its name", testID{"internal/storage", "TestPowerLossGivesNoOldNameToNewContent"}, []edit{
		{"storage/logwriter/spares.go", ", d.Bind(diskqueue.Archive).SyncDirectory(retired[0].Segment.Directory()))", ")\n\t\t_ = diskqueue.Archive"},
	}},
	{"R17", "The first recycled segment precedes the identity's new version", testID{"internal/storage", "TestIdentityHasVersion2BeforeTheFirstPack"}, []edit{
		{"storage/logwriter/spares.go", "w.Disks.EnableRecycling(d), ", ""},
	}},
	{"R15", "A spare file is used before its footer is durable", testID{"internal/storage", "TestTornOverwriteRecoversLikeATornAppend"}, []edit{
		{"storage/segment/spare.go", "return w.Spare.Disk.TrackWrite(diskqueue.Archive, 0, file.Sync)", "return nil"},
	}},
	{"P5", "Spare files keep their space on a full disk", testID{"internal/storage", "TestSpareFilesCountAsAvailableAndYieldTheirSpace"}, []edit{
		{"storage/disk/spare.go", "d.releaseSpares(floorBytes-min(floorBytes, space.AvailableBytes))", "false"},
	}},
})
