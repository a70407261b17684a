package access

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

func TestAuthorizeChecksRole(t *testing.T) {
	for permission, allowedRoles := range map[Permission][]Role{
		Discover:   {RoleAppend, RoleRead, RoleReadAppend, RoleAdmin, RoleMirror, RoleMember},
		Describe:   {RoleAppend, RoleRead, RoleReadAppend, RoleAdmin, RoleMember},
		Write:      {RoleAppend, RoleReadAppend, RoleAdmin, RoleMember},
		Read:       {RoleRead, RoleReadAppend, RoleAdmin, RoleMember},
		Monitor:    {RoleRead, RoleReadAppend, RoleAdmin, RoleMirror, RoleMember},
		Administer: {RoleAdmin, RoleMember},
		Replicate:  {RoleMember},

		ListRevocations: {RoleAdmin, RoleMirror, RoleMember},
		CopyLogs:        {RoleMirror, RoleMember},
	} {
		for _, role := range []Role{RoleAppend, RoleRead, RoleReadAppend, RoleAdmin, RoleMirror, RoleMember, "unknown", ""} {
			var expected error = protocol.PermissionDenied
			if role == "" {
				expected = protocol.Unauthenticated
			} else if slices.Contains(allowedRoles, role) {
				expected = nil
			}
			if actual := (Principal{Role: role}).Authorize(permission, nil); !errors.Is(actual, expected) {
				t.Errorf("role=%q permission=%q: error = %v, expected %v", role, permission, actual, expected)
			}
		}
	}
}

func TestAuthorizeChecksRevocationAndScope(t *testing.T) {
	for principal, expected := range map[*Principal]error{
		{Role: RoleAdmin, TokenID: "valid"}:                           nil,
		{Role: RoleAdmin, TokenID: "revoked"}:                         protocol.Unauthenticated,
		{Role: RoleAdmin, TokenID: "valid", Scopes: []string{"lab1"}}: protocol.PermissionDenied,
		{Role: RoleMember}:                                            nil,
	} {
		if actual := principal.Authorize(Administer, func(tokenID string) bool { return tokenID == "revoked" || tokenID == "" }); !errors.Is(actual, expected) {
			t.Errorf("principal=%+v: error = %v, expected %v", principal, actual, expected)
		}
	}
}

func TestScopeMatchesWholeSegments(t *testing.T) {
	for _, testCase := range []struct {
		scopes, name                    string
		isNameAllowed, isListingAllowed bool
	}{
		{"", "", true, true},
		{"", "lab1", true, true},
		{"lab1", "lab1", true, false}, // The listing would include lab10.
		{"lab1", "lab1/run", true, true},
		{"lab1", "lab10", false, false},
		{"lab1", "lab10/run", false, false},
		{"lab1", "lab", false, false},
		{"lab1", "", false, false},
		{"lab1/run", "lab1/", false, false},
		{"lab1 lab2/run", "lab1/run", true, true},
		{"lab1 lab2/run", "lab2/run", true, false},
		{"lab1 lab2/run", "lab2/run/", true, true},
		{"lab1 lab2/run", "lab2/other", false, false},
		{"lab1 lab2/run", "", false, false},
	} {
		principal := Principal{Role: RoleRead, Scopes: strings.Fields(testCase.scopes)}
		nameError, listingError := principal.AuthorizeName(testCase.name), principal.AuthorizeListing(testCase.name)
		if (nameError == nil) != testCase.isNameAllowed || (listingError == nil) != testCase.isListingAllowed {
			t.Errorf("errors = %v, %v; expected %+v", nameError, listingError, testCase)
		}
	}
}
