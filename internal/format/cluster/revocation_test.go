package cluster

import (
	"fmt"
	"slices"
	"testing"
)

func newRevokingMap(tokenIDs ...string) *Map {
	m := NewMap("cluster", [][]Server{{{Name: "a", Address: "a:1"}}})
	m.RevokedTokens = tokenIDs
	return m
}

// compactAndReload returns the successor of m as another server obtains it.
func compactAndReload(t *testing.T, m *Map) *Map {
	next, added := m.CompactRevocations()
	decoded, err := DecodeMap(next.Encode())
	if err != nil {
		t.Fatal(err)
	}
	attached, err := decoded.AttachRevocationLists(func(name string) (*RevocationList, error) {
		if list := m.FindRevocationList(name); list != nil {
			return list, nil
		}
		return DecodeRevocationList(name, added[slices.IndexFunc(added, func(list *RevocationList) bool { return list.Name == name })].Encode())
	})
	if err != nil {
		t.Fatal(err)
	}
	return attached
}

func TestCompactionKeepsEveryRevocation(t *testing.T) {
	formatID := func(number int) string { return fmt.Sprintf("%016x", uint64(number)*0x9e3779b97f4a7c15) }
	const revokedCount = maxListLength + 10
	m := newRevokingMap("not an ID")
	for number := range revokedCount {
		m.RevokedTokens = append(m.RevokedTokens, formatID(number), formatID(number))
	}
	m = compactAndReload(t, m)
	m.RevokedTokens = append(m.RevokedTokens, formatID(0))
	m = compactAndReload(t, m)
	if len(m.RevocationLists) != 2 || !slices.Equal(m.RevokedTokens, []string{"not an ID"}) {
		t.Fatalf("lists = %q, recent = %q; expected 2 lists and the malformed ID", m.RevocationLists, m.RevokedTokens)
	}
	for number := range 2 * revokedCount {
		if actual := m.IsRevoked(formatID(number)); actual != (number < revokedCount) {
			t.Fatalf("IsRevoked(token %d) = %t", number, actual)
		}
	}
	if err := m.ValidateSuccessor(m.OmitRevocations().Next()); err == nil {
		t.Error("a successor without the lists is valid, expected an error")
	}
}

func TestRevocationFormatIsStable(t *testing.T) {
	const name = "3b3a0b834f40bb7e5c57f21ad51fac05"
	const stored = `{"format":2,"sha256":"3b3a0b834f40bb7e5c57f21ad51fac05bc06edfcf204fe41f480a1d2d4a773bd","content":{"ids":"ASNFZ4mrze/+3LqYdlQyEA=="}}`
	next, added := newRevokingMap("fedcba9876543210", "0123456789abcdef").CompactRevocations()
	if actual := string(added[0].Encode()); actual != stored || added[0].Name != name {
		t.Errorf("list %s = %s, expected %s = %s", added[0].Name, actual, name, stored)
	}
	if _, err := DecodeRevocationList("00"+name[2:], []byte(stored)); err == nil {
		t.Error("a list was accepted under another name")
	}
	if plain := newRevokingMap("0123456789abcdef"); plain.SelectFormat() != 1 || next.SelectFormat() != 2 {
		t.Errorf("formats = %d and %d, expected 1 without lists and 2 with them", plain.SelectFormat(), next.SelectFormat())
	}
}
