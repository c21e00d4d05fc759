package frontend

import (
	"bufio"
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/protocol/roster/rostertest"
	"github.com/baltra/dasnet/internal/server/service"
	"github.com/baltra/dasnet/internal/server/service/servicetest"
	"github.com/baltra/dasnet/internal/transport/transporttest"
)

// startLightListener serves a light port on which no client completes the upgrade.
func startLightListener(t *testing.T, options Options) (runtime *service.Runtime, address string) {
	network, keys := rostertest.NewNetwork(t, 6, 6)
	key := keys[roster.NodeID{Role: roster.RoleRelay}]
	runtime = servicetest.NewRuntime(t, transporttest.NewHub(network), network, key, t.TempDir())
	listen, err := PrepareListener(runtime.Host, options)
	if err != nil {
		t.Fatal(err)
	}
	listener, err := listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	result := make(chan error)
	go func() { result <- serveClients(t.Context(), runtime, listener, nil) }()
	t.Cleanup(func() {
		if err := <-result; err != nil {
			t.Error(err)
		}
	})
	return runtime, listener.Addr().String()
}

func TestLightPortRefusesLongRequestHeadBeforeItEnds(t *testing.T) {
	_, address := startLightListener(t, Options{})
	conn, err := net.Dial("tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	head := []byte("GET / HTTP/1.1\r\nHost: relay\r\n")
	for len(head) < 9<<10 {
		head = fmt.Appendf(head, "h%d:\r\n", len(head))
	}
	if _, err := conn.Write(head); err != nil {
		t.Fatal(err)
	}
	if statusLine, err := bufio.NewReader(conn).ReadString('\n'); !strings.Contains(statusLine, " 431 ") {
		t.Errorf("status line is %q with error %v, expected status 431", statusLine, err)
	}
}

// writeTLSFile writes a self-signed certificate and its key to one PEM file, and returns a pool that trusts it.
func writeTLSFile(t *testing.T, path string, expiry time.Time) *x509.CertPool {
	publicKey, privateKey, keyErr := ed25519.GenerateKey(nil)
	template := &x509.Certificate{NotAfter: expiry, IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}}
	certificate, certificateErr := x509.CreateCertificate(rand.Reader, template, template, publicKey, privateKey)
	encodedKey, encodingErr := x509.MarshalPKCS8PrivateKey(privateKey)
	content := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate})
	content = append(content, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey})...)
	if err := errors.Join(keyErr, certificateErr, encodingErr, os.WriteFile(path, content, 0o600)); err != nil {
		t.Fatal(err)
	}
	pool := x509.NewCertPool()
	pool.AppendCertsFromPEM(content)
	return pool
}

func TestReloadReplacesTLSCertificateUnlessItIsInvalid(t *testing.T) {
	path := filepath.Join(t.TempDir(), "tls.pem")
	expiry := time.Now().Add(time.Hour)
	trusted := writeTLSFile(t, path, expiry)
	runtime, address := startLightListener(t, Options{TLSCertificateFile: path, TLSKeyFile: path})
	requireCertificate := func() {
		t.Helper()
		conn, err := tls.Dial("tcp", address, &tls.Config{RootCAs: trusted})
		if err != nil {
			t.Fatal(err)
		}
		_ = conn.Close()
		metrics := httptest.NewRecorder()
		runtime.Mux.ServeHTTP(metrics, httptest.NewRequest(http.MethodGet, "/metrics", nil))
		sample := fmt.Appendf(nil, "\ndasnet_relay_tls_certificate_expiry_timestamp_seconds %g\n", float64(expiry.Unix()))
		if !bytes.Contains(metrics.Body.Bytes(), sample) {
			t.Errorf("/metrics lacks %q", sample)
		}
	}
	requireCertificate()

	expiry = expiry.Add(time.Hour)
	trusted = writeTLSFile(t, path, expiry)
	runtime.Reloader.Reload(runtime.Logger)
	requireCertificate()

	if err := os.Truncate(path, 100); err != nil {
		t.Fatal(err)
	}
	runtime.Reloader.Reload(runtime.Logger)
	requireCertificate()
}
