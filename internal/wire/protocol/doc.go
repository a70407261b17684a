// Package protocol defines the requests, responses, names, limits and error codes of
// the wire protocol. It does no I/O. Package transport specifies the frames,
// and Type lists every request with its bodies.
//
// # Connections
//
// Requests are pipelined over TCP or TLS, and responses may come in any order. A client
// first sends TypeHello, which carries its token and selects the connection's Version. One without
// a token may omit it, and then has OldestVersion. Writes and comparisons go to a chain's
// head, reads and listings to its tail. The server's routes name the permission that each
// type needs. A body has at most 16 MiB, and less for most types. A listing page has at
// most 1,000 entries.
//
// After an invalid magic, version or length the server sends an error with call ID 0 and
// closes the connection. It also closes one that is silent for 15 s before its first frame
// or in mid-frame, that accepts no response for 20 s, or that has had no valid credential
// for 15 s.
//
// After TypeReplicate, whose reply is the log offset at which to resume, a connection
// carries only batches and durable offsets downstream, and watermarks upstream. Package
// batch specifies a batch. A direct stream, from any member to the tail, carries no batches, and its
// durable offsets are the sender's own. On other streams they cover its predecessors too. A batch
// may instead arrive in pieces on lanes, in any order and after later batches. The end of a lane ends the stream.
// The call ID of a batch or piece counts further bytes of it, which are padding and are not sent. It is 0 before UnpaddedVersion.
//
// # Flow control
//
// A server answers TypeTopology with its Load, at once unless it has an AwaitedEpoch. While a probe waits behind a
// large body or a full queue, the server sends notices: replies with call ID 0, which are empty
// or announce a longer interval until the next. So a connection that stays quiet after a probe
// has a server that is paused, dead or cut off.
//
// TypeCancel, or the end of the connection, cancels a request, which is still answered. A
// canceled write that is in no batch gets overloaded, and never becomes visible.
//
// # Bodies
//
// A body is JSON unless it is listed below. Unknown JSON fields are ignored. An error is
// {"error": CODE, "message": "...", "projection": ...}, with the projection only for
// wrong_epoch.
//
// Integers are little-endian, a varint is unsigned LEB128, and a string is a varint length
// and its bytes. Sizes are in bytes.
//
//	epoch          number (8), the first 8 bytes of its projection's SHA-256; if those are
//	               zero, the server compares only the number
//	record         kind (1), flags (1: bit 0 has key), name (string), offset and length
//	               (varints), checksum (8), writer (16), sequence and acknowledged sequence
//	               (varints), key (16, optional), attributes (string)
//	write          epoch, flags (1: bit 0 retry, bit 1 hop is 1 with a key and pinned without,
//	               bit 2 hop follows, bit 3 forward, bit 4 start follows, bit 5 repeat only), hop and
//	               start (varints, optional), record, payload
//	receipt        file (string), offset and length (varints), checksum (8), copies (1)
//	read           epoch, ReadMode (1; bit 7 needs holder), name (string), offset and length (varints)
//	read reply     CRC-64/NVME of the data (8), data; also the reply to TypeIndex
//	compare        epoch, CompareTarget (1), flags (1: bit 0 digest is verified), key (16),
//	               name (string), offset and length (varints), payload; the reply is a receipt
//	               with checksum 0, or written for other bytes. For CompareOutcome, the payload is
//	               replaced by writer (16), sequence (varint), checksum (8). See also HasPayload
//	patch          epoch, start and end of the batch and position in the log (varints), bytes
//	list reply     per entry: record, the head's time in Unix nanoseconds (8)
//	confirm        epoch; the reply is one byte: superseded, not sealed or serving
//	frozen         epoch, flags (1: bit 0 needs manifest), per query: name (string), key (16)
//	frozen reply   per query: FrozenOutcome (1), then for present a checksum (8) and the manifest
//	               (string), for forwarded the chain (4), for failed the code and message (strings)
//	replicate      epoch; unless the stream is between neighbors, StreamKind (1) and ID (varint)
//	piece          the batch's log offset (8) and length (4), the piece's start in it (4), bytes
//
// A client should bind an unpredictable writer ID to each prefix, with record.BindWriter: listings
// reveal it, and an acknowledged sequence in any record makes servers forget that writer's requests.
// A head ignores the acknowledged sequence of an ID that is bound to another prefix.
//
// A client must set the retry flag whenever an earlier attempt with that request ID may have
// been stored on that chain. If the head cannot prove that it was not, a keyed or pinned write
// gets unavailable or data_lost, and any other is stored. For the append role, a manifest has no metadata, and one extent with epoch 0
// replaces inline content.
//
// A pinned append that may be stored on a chain goes to another only after no_space with is_fenced.
//
// # Streams
//
// The attributes of an append make it a part of a stream: see record.Part. A head accepts one only
// once the cluster map has cluster.StreamFormat, and stores its retry even after its sequence was acknowledged.
// A tail lists it only to a client that sets accepts_stream_parts.
//
// # Slots
//
// A request for an object or for hop 0 of a key goes to the slot's owner in the cluster map. After
// invalid_argument with slot_chain, send the same request to that chain, with a backoff if this repeats.
// After a handover, a listing of objects asks every chain and sets covers_all_chains.
//
// # Keyed appends
//
// A keyed append starts at hop 0, on the owner of the key's slot.
//
//  1. After no_space with bound_blob, compare the payload with that blob (TypeCompare).
//     With only next_chain, send the append to that chain with the next hop.
//  2. After no_space with neither, find a chain with space (TypeSpace), and send a forward
//     with the same hop: a redirect whose name is the prefix and whose offset is that
//     chain's ID. After invalid_argument, send the append again. Treat any other answer
//     as the append's.
//  3. If the receipt came after hop 0, send the owner a redirect with its
//     file and offset. The owner's receipt is final; if it names another blob, compare with that.
//
// A redirect's receipt states 2 copies. The blob's chain states the exact number, in answer
// to a comparison.
package protocol
