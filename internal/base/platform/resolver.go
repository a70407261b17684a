package platform

import (
	"cmp"
	"context"
	"encoding/binary"
	"io"
	"net"
	"net/netip"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/net/dns/dnsmessage"
)

// replacedResolver is the value that net.DefaultResolver had before InstallHostCache, or nil.
var replacedResolver atomic.Pointer[net.Resolver]

func findSystemResolver() *net.Resolver { return cmp.Or(replacedResolver.Load(), net.DefaultResolver) }

// InstallHostCache makes net.DefaultResolver answer from systemHosts, for libraries whose dialer
// cannot be replaced, and waits for the first lookup of each HOST:PORT in addresses. It does nothing if
// they have only IP addresses. It must be called before any task of the process resolves a name.
func InstallHostCache(ctx context.Context, addresses []string) {
	var lookups sync.WaitGroup
	for _, address := range addresses {
		host, _, _ := net.SplitHostPort(address)
		if _, err := netip.ParseAddr(host); err == nil || host == "" {
			continue
		}
		if replacedResolver.CompareAndSwap(nil, net.DefaultResolver) {
			net.DefaultResolver = systemHosts.newResolver()
		}
		lookups.Go(func() { _, _ = systemHosts.resolveHost(ctx, host) }) // A dial reports any failure.
	}
	lookups.Wait()
}

// newResolver returns a resolver whose queries c answers in memory.
func (c *hostCache) newResolver() *net.Resolver {
	return &net.Resolver{PreferGo: true, Dial: func(ctx context.Context, _, _ string) (net.Conn, error) {
		client, server := net.Pipe()
		go func() {
			defer server.Close()
			_ = c.serveQuery(ctx, server) // The resolver reports the closed pipe.
		}()
		return client, nil
	}}
}

// serveQuery answers one DNS query in the framing for TCP, in which a message follows its length.
func (c *hostCache) serveQuery(ctx context.Context, conn net.Conn) error {
	var sizeBytes uint16
	if err := binary.Read(conn, binary.BigEndian, &sizeBytes); err != nil {
		return err
	}
	query := make([]byte, sizeBytes)
	if _, err := io.ReadFull(conn, query); err != nil {
		return err
	}
	var parser dnsmessage.Parser
	header, err := parser.Start(query)
	if err != nil {
		return err
	}
	question, err := parser.Question()
	if err != nil {
		return err
	}
	response, err := c.answerQuestion(ctx, header.ID, question).Pack()
	if err != nil {
		return err
	}
	_, err = conn.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(response))), response...))
	return err
}

func (c *hostCache) answerQuestion(ctx context.Context, id uint16, question dnsmessage.Question) *dnsmessage.Message {
	response := &dnsmessage.Message{
		Header:    dnsmessage.Header{ID: id, Response: true, RecursionAvailable: true},
		Questions: []dnsmessage.Question{question},
	}
	// The name in a query ends with a dot, unlike the one that the process has dialed.
	host := question.Name.String()
	if relative := strings.TrimSuffix(host, "."); c.hasEntry(relative) {
		host = relative
	}
	addresses, err := c.resolveHost(ctx, host)
	if isHostNotFound(err) {
		response.RCode = dnsmessage.RCodeNameError
	} else if err != nil {
		response.RCode = dnsmessage.RCodeServerFailure
	}
	header := dnsmessage.ResourceHeader{Name: question.Name, Class: dnsmessage.ClassINET}
	for _, address := range addresses {
		if address.Is4() && question.Type == dnsmessage.TypeA {
			response.Answers = append(response.Answers, dnsmessage.Resource{Header: header, Body: &dnsmessage.AResource{A: address.As4()}})
		} else if address.Is6() && question.Type == dnsmessage.TypeAAAA {
			response.Answers = append(response.Answers, dnsmessage.Resource{Header: header, Body: &dnsmessage.AAAAResource{AAAA: address.As16()}})
		}
	}
	return response
}
