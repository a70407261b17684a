package s3api

// Every object has the SHA-256 of its content, which cannot be computed from those of its parts.
// So the parts are read back in order. The server that receives them does that during the upload.
// That state is only a cache: whatever it lacks is hashed when the upload is completed.

import (
	"context"
	"crypto/sha256"
	"hash"
	"slices"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/base/admission"
	"github.com/rivenmoor/chainstore/internal/gateway/frontend"
)

const (
	maxPrehashedUploads = 64
	// maxWaitingParts bounds the parts of one upload that wait to be hashed.
	maxWaitingParts = 2048
	// hashWindowBytes of read-ahead keep one core hashing while the upload's writes delay each read.
	hashWindowBytes = 40 << 20
)

// partsDigest covers a sequence of parts. It is not safe for concurrent use, and unusable after an error.
type partsDigest struct {
	parts    []client.Part
	sha256   hash.Hash
	checksum client.Checksum
	// extra is nil if algorithm is empty.
	algorithm string
	extra     hash.Hash
}

func newPartsDigest(algorithm string) *partsDigest {
	d := &partsDigest{sha256: sha256.New(), algorithm: algorithm}
	if algorithm != "" {
		d.extra = hashConstructors[algorithm]()
	}
	return d
}

func (d *partsDigest) Write(data []byte) (int, error) {
	d.checksum = d.checksum.Extend(data)
	if d.extra != nil {
		d.extra.Write(data)
	}
	return d.sha256.Write(data)
}

func (d *partsDigest) computeSHA256() client.SHA256 { return client.SHA256(d.sha256.Sum(nil)) }

// addParts reads parts of the object called name.
func (d *partsDigest) addParts(ctx context.Context, config Config, caller admission.Caller, name string, parts []client.Part) error {
	if len(parts) == 0 {
		return nil
	}
	memory := frontend.MemoryLease{Controller: config.Admission, Caller: caller}
	defer memory.Release()
	windowBytes, err := memory.AcquireFullWindow(hashWindowBytes)
	if err != nil {
		return err
	}
	d.parts = append(d.parts, parts...)
	return frontend.ClassifyReadError(config.PartReader.WriteParts(ctx, d, name, parts, client.BufferBytes(windowBytes)))
}

// prehasher hashes the parts that this server stores, from number 1 up to the first gap. It is safe for concurrent use.
type prehasher struct {
	config Config
	// mutex guards uploads and every prehashedUpload in it.
	mutex   sync.Mutex
	uploads *simplelru.LRU[string, *prehashedUpload]
}

type prehashedUpload struct {
	// waiting is indexed by part number.
	waiting    map[int]client.Part
	nextNumber int
	// digest belongs to the hashing goroutine while isRunning is set. It is nil after a failure.
	digest    *partsDigest
	isRunning bool
	running   sync.WaitGroup
}

func newPrehasher(config Config) *prehasher {
	uploads, _ := simplelru.NewLRU[string, *prehashedUpload](maxPrehashedUploads, nil) // Fails only for a size below 1.
	return &prehasher{config: config, uploads: uploads}
}

// addPart does not block.
func (p *prehasher) addPart(x *exchange, upload *multipartUpload, number int, part client.Part) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	state, exists := p.uploads.Get(upload.id)
	if !exists {
		state = &prehashedUpload{waiting: map[int]client.Part{}, nextNumber: 1, digest: newPartsDigest("")}
		if upload.ChecksumType == fullObjectType {
			state.digest = newPartsDigest(upload.Algorithm)
		}
		p.uploads.Add(upload.id, state)
	}
	if number >= state.nextNumber && len(state.waiting) < maxWaitingParts {
		state.waiting[number] = part
	}
	if state.isRunning || state.digest == nil {
		return
	}
	state.isRunning = true
	ctx := context.WithoutCancel(x.Context)
	caller := x.Memory.Caller
	state.running.Go(func() {
		for parts := p.takeReadyParts(state); len(parts) > 0; parts = p.takeReadyParts(state) {
			if state.digest.addParts(ctx, p.config, caller, upload.Name, parts) != nil {
				state.digest = nil
			}
		}
	})
}

// takeReadyParts returns the next parts to hash. If there are none, the hashing goroutine must end.
func (p *prehasher) takeReadyParts(state *prehashedUpload) (parts []client.Part) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for state.digest != nil {
		part, isReady := state.waiting[state.nextNumber]
		if !isReady {
			break
		}
		parts = append(parts, part)
		delete(state.waiting, state.nextNumber)
		state.nextNumber++
	}
	state.isRunning = len(parts) > 0
	return parts
}

// takeDigest forgets upload. It returns a digest of the first elements of parts, or nil.
func (p *prehasher) takeDigest(upload *multipartUpload, parts []client.Part) *partsDigest {
	p.mutex.Lock()
	state, exists := p.uploads.Peek(upload.id)
	if exists {
		p.uploads.Remove(upload.id)
		clear(state.waiting)
	}
	p.mutex.Unlock()
	if !exists || len(parts) == 0 {
		return nil
	}
	state.running.Wait()
	digest := state.digest
	if digest == nil || len(digest.parts) > len(parts) || !slices.EqualFunc(digest.parts, parts[:len(digest.parts)], client.Part.Equal) {
		return nil
	}
	return digest
}
