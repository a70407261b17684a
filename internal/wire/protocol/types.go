package protocol

// Type is the type of a frame. The comments give the request and response bodies.
type Type uint8

// Responses.
const (
	TypeReply Type = 1 // the response body of the request's type
	TypeError Type = 2 // Error
)

// Requests from clients.
const (
	TypeHello          Type = 10 // HelloRequest, HelloResponse
	TypeTopology       Type = 11 // TopologyRequest, TopologyResponse
	TypeWrite          Type = 12 // WriteRequest, Receipt
	TypeRead           Type = 13 // ReadRequest, checksum (8 bytes) and data
	TypeList           Type = 14 // ListRequest, ListResponse
	TypeStatus         Type = 15 // empty or StatusRequest, ServerStatus
	TypeRegistryStatus Type = 16 // empty, []RegistryNode
	TypeHistory        Type = 17 // HistoryRequest, HistoryResponse
	TypeSpace          Type = 18 // cluster.EpochID, the chain's ID; NoSpace if the chain takes no blob
	TypeCompare        Type = 19 // CompareRequest, Receipt
	TypeIndex          Type = 20 // IndexRequest, checksum (8 bytes) and data
	TypeCancel         Type = 21 // the call ID of an earlier request (8 bytes), no response
	TypeWatch          Type = 22 // WatchRequest, WatchResponse
	TypeUsage          Type = 25 // UsageRequest, UsageResponse
	TypeCopies         Type = 26 // cluster.EpochID, CopiesResponse
	TypeOccupancy      Type = 27 // ListRequest with NewOccupancyQuery, ListResponse
)

// IsForHead reports whether a chain's head, not its tail, answers a request of type t.
func (t Type) IsForHead() bool { return t == TypeWrite || t == TypeSpace || t == TypeCompare }

// Requests from operators.
const (
	TypeChangeMap Type = 30 // cluster.Map, empty; Written if that version exists
	TypeVerify    Type = 31 // VerifyRequest, VerifyResponse
	TypeFreeze    Type = 32 // FreezeRequest, FreezeResponse
	TypeLosses    Type = 33 // LossRequest, LossResponse

	TypeCompactRevocations Type = 34 // {}, {}
	TypeRevocationList     Type = 35 // RevocationListRequest, the encoded cluster.RevocationList

	TypeWaive Type = 36 // WaiveRequest, {}
)

// Requests of the mirror. Its agent also sends TypeFetch, TypeListPacks, TypeFetchPack and TypeRevocationList.
const (
	TypeMirrorPosition Type = 40 // MirrorPositionRequest, MirrorPosition
	TypeMirrorReport   Type = 41 // MirrorReport, {}
	TypeMirrorPoll     Type = 42 // MirrorPollRequest, []MirrorTask
	TypeMirrorResult   Type = 43 // MirrorResultHeader and a result, empty
)

// Requests between the servers of a chain.
const (
	TypeHeartbeat Type = 50 // Heartbeat, Heartbeat
	TypeConfirm   Type = 51 // ConfirmRequest, ConfirmAnswer
	TypeSeal      Type = 52 // SealRequest, SealResponse
	TypeFill      Type = 53 // FillRequest, empty
	TypeAdopt     Type = 54 // cluster.Projection, empty
	TypeLookup    Type = 55 // LookupRequest, LookupResponse
	TypeFetch     Type = 56 // FetchRequest, log bytes
	TypeReplicate Type = 57 // ReplicateRequest, log offset; then the connection carries the frames below
	TypeHoldings  Type = 58 // cluster.EpochID, the rangeset.Set of that log that the server holds
	TypePatch     Type = 59 // PatchRequest, empty
	TypeListPacks Type = 60 // PackListRequest, PackListResponse
	TypeFetchPack Type = 61 // PackFetchRequest, blocks of the file

	TypeReportDamage Type = 62 // cluster.EpochID, DamageReport
	TypeListRecords  Type = 63 // LogRange, RecordList
	TypeListPackRows Type = 64 // PackRowRequest, PackRowPage

	TypeListRetainedNames Type = 66 // RetainedNameRequest, []RetainedName
)

// TypeFrozen is a request from a later owner of the chain's slots.
const TypeFrozen Type = 65 // FrozenRequest, a FrozenAnswer for each query

// TypeQuotaReport is a request from the head of another chain.
const TypeQuotaReport Type = 67 // {}, QuotaReport

// Frames of a replication stream. They have no response.
const (
	TypeBatch     Type = 70 // one batch, downstream
	TypeDurable   Type = 71 // log offset, downstream
	TypeWatermark Type = 72 // log offset, upstream

	// Types 73 and 74 were those of the stripe streams of v0.5.

	TypePiece Type = 75 // PiecePosition and bytes of that batch, on a lane
)
