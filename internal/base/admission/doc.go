// Package admission bounds the memory of a server's requests and responses, and the processor
// time of its reads, and divides both fairly among clients. See journal/admission.md.
//
// Memory is in one of two states. Work that proceeds at the server's speed holds a
// Reservation of its whole size in the Pool of its kind and size class. Such a pool turns
// over quickly, so others can wait for it. A transfer that proceeds at a slow client's speed
// leaves that pool for Controller.Slow, where it holds only the bytes that cannot be
// recreated.
package admission
