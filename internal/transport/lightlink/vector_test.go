//go:build !js

package lightlink

import (
	"bytes"
	"encoding/hex"
	"io"
	"slices"
	"testing"

	"github.com/flynn/noise"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/roster"
)

// vectors are transcripts of the link in docs/formats/light-link.md: the handshake, "ping" and "pong", in session 0.
var vectors = []struct {
	cipherID                        byte
	cipher                          noise.CipherFunc
	hello, answer, uplink, downlink string
}{
	{
		cipherID: cipherAESGCM, cipher: noise.CipherAESGCM,
		hello: "0601" + hex.EncodeToString(vectorDigest) +
			"5dfedd3b6bd47f6fa28ee15d969d5bb0ea53774d488bdaf9df1c6e0124b3ef223f77198d0c6a93e6e2ad3981b4fc57af",
		answer:   "00ac01b2209e86354fb853237b5de0f4fab13c7fcbf433a61c019369617fecf10b73e5700a6d227cbb8d5095da3f89fa7b",
		uplink:   "b73bd296ce925a4b07243ea85f137a62f390035800",
		downlink: "bd3244e45334af93ed7b87b6eacc91dbf671b5ed00",
	},
	{
		cipherID: cipherChaChaPoly, cipher: noise.CipherChaChaPoly,
		hello: "0602" + hex.EncodeToString(vectorDigest) +
			"5dfedd3b6bd47f6fa28ee15d969d5bb0ea53774d488bdaf9df1c6e0124b3ef22157bcb9e749edd9f880b3c42e2c45055",
		answer:   "00ac01b2209e86354fb853237b5de0f4fab13c7fcbf433a61c019369617fecf10b9d8a045a39225498464759d22a7ae78f",
		uplink:   "a22bca46e4361b03a8d9228d875dd32c05692e2500",
		downlink: "92e73acf900b908a80e18c19d53b17c47ec5c69e00",
	},
}

// repeatByte returns the 32-byte inputs of the vectors.
func repeatByte(value byte) []byte { return bytes.Repeat([]byte{value}, 32) }

var vectorDigest = bytes.Repeat([]byte{5}, 48)

func getVectorDigest() roster.Digest { return roster.ReadDigest(wire.NewReader(vectorDigest)) }

func decodeHex(t testing.TB, text string) []byte {
	data, err := hex.DecodeString(text)
	requireError(t, err, nil)
	return data
}

func getVectorLinkKey(t testing.TB) noise.DHKey {
	key, err := noise.DH25519.GenerateKeypair(bytes.NewReader(repeatByte(2)))
	requireError(t, err, nil)
	return key
}

// scriptedSocket returns prepared messages and records the written ones.
type scriptedSocket struct{ unread, written [][]byte }

func (s *scriptedSocket) waitForData() error { return nil }

func (s *scriptedSocket) readMessage(buffer *messageBuffer, _ int) error {
	if len(s.unread) == 0 {
		return io.EOF
	}
	buffer.data, s.unread = append(buffer.data, s.unread[0]...), s.unread[1:]
	return nil
}

func (s *scriptedSocket) writeMessage(buffer []byte) error {
	s.written = append(s.written, bytes.Clone(buffer[maxHeaderSize:]))
	return nil
}

func (*scriptedSocket) close() {}

// runVectorClient sends "ping" on socket and returns the first downlink message.
func runVectorClient(t *testing.T, cipherID byte, socket *scriptedSocket) ([]byte, error) {
	dialer := &Dialer{
		network:  &roster.Network{ID: [32]byte(repeatByte(1))},
		preamble: preamble{cipherID: cipherID, digest: getVectorDigest()},
		random:   bytes.NewReader(repeatByte(3)),
	}
	client := &encryptedConn{socket: socket, maxReadSize: MaxDownlinkSize, maxWriteSize: MaxUplinkSize}
	state, hello, err := dialer.beginHandshake([32]byte(getVectorLinkKey(t).Public))
	requireError(t, err, nil)
	socket.written = append(socket.written, hello)
	if err := dialer.readAnswer(client, state); err != nil {
		return nil, err
	}
	first := newFirstSession(client, nil)
	requireError(t, first.Write([]byte("ping")), nil)
	return first.Read()
}

// The relay's side is computed from the specification with the library's own ciphers.
func TestTranscriptsMatchVectors(t *testing.T) {
	for _, vector := range vectors {
		compareHex := func(name string, actual []byte, expected string) {
			if hex.EncodeToString(actual) != expected {
				t.Errorf("cipher %d: %s is %x, expected %s", vector.cipherID, name, actual, expected)
			}
		}
		socket := new(scriptedSocket)
		_, err := runVectorClient(t, vector.cipherID, socket)
		requireError(t, err, io.EOF)
		compareHex("hello", socket.written[0], vector.hello)

		prologue := slices.Concat([]byte("dasnet light link"), []byte{6, vector.cipherID}, vectorDigest, repeatByte(1))
		relay, err := noise.NewHandshakeState(noise.Config{
			CipherSuite:   noise.NewCipherSuite(noise.DH25519, vector.cipher, noise.HashSHA256),
			Pattern:       noise.HandshakeNK,
			Prologue:      prologue,
			StaticKeypair: getVectorLinkKey(t), Random: bytes.NewReader(repeatByte(4)),
		})
		requireError(t, err, nil)
		_, _, _, err = relay.ReadMessage(nil, socket.written[0][50:])
		requireError(t, err, nil)
		answer, _, downlinkCipher, err := relay.WriteMessage([]byte{0}, nil)
		requireError(t, err, nil)
		downlink, err := downlinkCipher.Encrypt(nil, []byte{0}, []byte("pong"))
		requireError(t, err, nil)
		downlink = append(downlink, 0)
		compareHex("answer", answer, vector.answer)
		compareHex("downlink", downlink, vector.downlink)

		socket = &scriptedSocket{unread: [][]byte{answer, downlink}}
		message, err := runVectorClient(t, vector.cipherID, socket)
		requireError(t, err, nil)
		compareHex("uplink", socket.written[1], vector.uplink)
		compareHex("plaintext", message, "706f6e67")
	}
}

func FuzzReadHello(f *testing.F) {
	relay := &Handler{endpoints: []*endpoint{{network: &roster.Network{ID: [32]byte(repeatByte(1))}, digest: getVectorDigest(), linkKey: getVectorLinkKey(f)}}}
	valid := make(map[string]bool)
	for _, vector := range vectors {
		valid[vector.hello] = true
		f.Add(decodeHex(f, vector.hello))
		f.Add(decodeHex(f, "01"+vector.hello[2:]))
		f.Add(decodeHex(f, "0503"+vector.hello[4:]))
	}
	f.Fuzz(func(t *testing.T, hello []byte) {
		encoded := hex.EncodeToString(hello)
		isAccepted := false
		if parsed, _ := relay.parseHello(encoded); parsed != nil {
			_, err := answerHello(new(encryptedConn), parsed)
			isAccepted = err == nil
		}
		if isAccepted != valid[encoded] {
			t.Errorf("hello %x: isAccepted is %t", hello, isAccepted)
		}
	})
}

func FuzzReadDownlink(f *testing.F) {
	validAnswer, validDownlink := decodeHex(f, vectors[0].answer), decodeHex(f, vectors[0].downlink)
	f.Add(validAnswer, validDownlink)
	f.Add(decodeHex(f, vectors[1].answer), validDownlink)
	f.Fuzz(func(t *testing.T, answer, downlink []byte) {
		_, err := runVectorClient(t, vectors[0].cipherID, &scriptedSocket{unread: [][]byte{answer, downlink}})
		if (err == nil) != (bytes.Equal(answer, validAnswer) && bytes.Equal(downlink, validDownlink)) {
			t.Errorf("answer %x and downlink %x gave error %v", answer, downlink, err)
		}
	})
}
