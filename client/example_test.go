package client_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"strings"

	"github.com/rivenmoor/chainstore/client"
)

func Example() {
	ctx := context.Background()
	c, err := client.New(client.Config{Endpoints: localEndpoints()}) // such as "127.0.0.1:7100"
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()

	receipt, err := c.Append(ctx, "lab1/sequencer-12", []byte("ACGTTGCA"))
	if err != nil {
		log.Fatal(err)
	}
	data, err := c.ReadReceipt(ctx, receipt)
	if err != nil {
		log.Fatal(err)
	}
	fmt.Printf("%s has %d copies\n", data, receipt.Copies)
	// Output: ACGTTGCA has 3 copies
}

func ExampleWithIdempotencyKey() {
	ctx := context.Background()
	var receipts []client.Receipt
	for range 2 { // The second client is the same program after a crash.
		c := connect()
		defer c.Close()
		receipt, err := c.Append(ctx, "lab1/camera", []byte("frame"), client.WithIdempotencyKey("run-7/frame-1"))
		if err != nil {
			log.Fatal(err)
		}
		receipts = append(receipts, receipt)
	}
	fmt.Println(receipts[0] == receipts[1])
	// Output: true
}

func ExampleClient_Reserve() {
	ctx, c := context.Background(), connect()
	defer c.Close()
	reservation, err := c.Reserve(ctx, "lab1/detector", 8)
	if err != nil {
		log.Fatal(err)
	}
	if _, err := c.Write(ctx, reservation.File, reservation.Offset+4, []byte("TGCA")); err != nil {
		log.Fatal(err)
	}
	_, err = c.Read(ctx, reservation.File, reservation.Offset, 8)
	fmt.Println("hole is unwritten:", errors.Is(err, client.ErrUnwritten))
	_, err = c.Write(ctx, reservation.File, reservation.Offset+4, []byte("AAAA"))
	fmt.Println("second write is refused:", errors.Is(err, client.ErrWritten))
	// Output:
	// hole is unwritten: true
	// second write is refused: true
}

func ExampleClient_Cat() {
	ctx, c := context.Background(), connect()
	defer c.Close()
	for _, line := range []string{"20.1 C\n", "20.4 C\n"} {
		if _, err := c.Append(ctx, "lab1/thermometer", []byte(line)); err != nil {
			log.Fatal(err)
		}
	}
	for blob, err := range c.Cat(ctx, "lab1/thermometer") {
		if err != nil {
			log.Fatal(err)
		}
		fmt.Print(string(blob.Data))
	}
	// Output:
	// 20.1 C
	// 20.4 C
}

func ExampleClient_PutObject() {
	ctx, c := context.Background(), connect()
	defer c.Close()
	if _, err := c.PutObject(ctx, "lab1/run-7/reads.fasta", strings.NewReader(">read-1\nACGTTGCA\n")); err != nil {
		log.Fatal(err)
	}
	for object, err := range c.ListObjects(ctx, "lab1/run-7/") {
		if err != nil {
			log.Fatal(err)
		}
		fmt.Println(object.Name, object.Size)
	}
	reader, err := c.OpenObject(ctx, "lab1/run-7/reads.fasta")
	if err != nil {
		log.Fatal(err)
	}
	if err := reader.WriteRange(ctx, os.Stdout, 8, 9); err != nil {
		log.Fatal(err)
	}
	// Output:
	// lab1/run-7/reads.fasta 17
	// ACGTTGCA
}
