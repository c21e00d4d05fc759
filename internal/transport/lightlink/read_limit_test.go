//go:build !js

package lightlink

import "testing"

func TestReadStopsAtTheLengthOfAMessageOverTheReadLimit(t *testing.T) {
	relay := startTCPRelay(t)
	client, server := relay.connect(t)
	client.SetReadLimit(MaxStandbySize)
	requireTransfer(t, server, client, MaxStandbySize)
	client.SetReadLimit(0)
	requireTransfer(t, server, client, MaxStandbySize+1)

	client.SetReadLimit(MaxStandbySize)
	previousBytes, _ := relay.dialer.GetTraffic()
	go func() { _ = server.Write(make([]byte, MaxStandbySize+1)) }()
	_, err := client.Read()
	requireErrorText(t, err, "exceeds the limit")
	if receivedBytes, _ := relay.dialer.GetTraffic(); receivedBytes-previousBytes > readBufferSize {
		t.Errorf("read %d bytes of the refused message, expected at most %d", receivedBytes-previousBytes, readBufferSize)
	}
}
