// Package admission bounds the memory of a server's requests and responses, and divides
// it fairly among clients. See journal/admission.md.
package admission
