package client_test

import (
	"errors"
	"testing"

	"github.com/rivenmoor/chainstore/client"
)

func TestNewRefusesTokenWithoutTLS(t *testing.T) {
	_, err := client.New(client.Config{Endpoints: []string{"127.0.0.1:1"}, Token: "secret"})
	if !errors.Is(err, client.ErrUnauthenticated) {
		t.Errorf("New = %v, expected %v", err, client.ErrUnauthenticated)
	}
}
