// Command server serves S3 from memory on loopback, for trying real clients. Each access key is its own owner, and all have one secret.
package main

import (
	"context"
	"flag"
	"log"
	"net/http"
	"time"

	"github.com/meshvault/meshvault/internal/s3"
	"github.com/meshvault/meshvault/internal/s3/s3test"
)

func main() {
	cert := flag.String("cert", "cert.pem", "the TLS certificate")
	key := flag.String("key", "key.pem", "its private key")
	secret := flag.String("secret", "secret", "the secret of every access key")
	flag.Parse()
	handler := s3.NewHandler(s3.Config{
		Store:   s3test.NewMemory(time.Now),
		Domains: []string{"localhost"},
		Keys: func(_ context.Context, accessKey string) (s3.Key, error) {
			return s3.Key{Owner: accessKey, Secret: *secret}, nil
		},
	})
	server := func(address string) *http.Server {
		return &http.Server{Addr: address, Handler: handler, ReadHeaderTimeout: time.Minute}
	}
	// Clients sign bodies differently without TLS.
	go func() { log.Fatal(server("127.0.0.1:9080").ListenAndServe()) }()
	log.Fatal(server("127.0.0.1:9443").ListenAndServeTLS(*cert, *key))
}
