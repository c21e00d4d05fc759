package lightlink

import (
	"bytes"
	"context"
	"fmt"
	"net/url"
	"strconv"
	"time"
)

const (
	// MaxLinkCount is the number of links that one request returns at most.
	MaxLinkCount = 16
	// linksTimeout lets a link of 1 MiB arrive at 150 kbit/s.
	linksTimeout = time.Minute
)

// FetchLinks asks relay relayIndex for the links that follow afterEpoch, and passes each to handleLink, in order, until that fails.
// The relay need not serve the Dialer's epoch, and is not authenticated: a link proves itself.
func (d *Dialer) FetchLinks(ctx context.Context, relayIndex int, afterEpoch uint32, handleLink func(encoded []byte) error) error {
	ctx, cancel := context.WithTimeout(ctx, linksTimeout)
	defer cancel()
	parameters := url.Values{linksParameter: {strconv.FormatUint(uint64(afterEpoch), 10)}}
	socket, err := d.dialSocket(ctx, &d.network.Relays[relayIndex], parameters)
	if err != nil {
		return fmt.Errorf("connect to relay %d: %w", relayIndex, err)
	}
	defer socket.close()
	defer context.AfterFunc(ctx, socket.close)()
	var received messageBuffer
	defer received.release()
	for range MaxLinkCount {
		received.data = received.data[:0]
		if err = socket.readMessage(&received, MaxDownlinkSize); err == nil && len(received.data) == 0 {
			break
		} else if err == nil {
			err = handleLink(bytes.Clone(received.data))
		}
		if err != nil {
			return fmt.Errorf("links of relay %d: %w", relayIndex, err)
		}
	}
	return nil
}

// OfferLink sends an encoded link to relay relayIndex, and returns nil if the relay then has it.
func (d *Dialer) OfferLink(ctx context.Context, relayIndex int, encoded []byte) error {
	ctx, cancel := context.WithTimeout(ctx, linksTimeout)
	defer cancel()
	socket, err := d.dialSocket(ctx, &d.network.Relays[relayIndex], url.Values{offerParameter: {"1"}})
	if err != nil {
		return fmt.Errorf("connect to relay %d: %w", relayIndex, err)
	}
	defer socket.close()
	defer context.AfterFunc(ctx, socket.close)()
	var received messageBuffer
	defer received.release()
	if err = socket.writeMessage(append(make([]byte, maxHeaderSize), encoded...)); err == nil {
		err = socket.readMessage(&received, 0)
	}
	if err != nil {
		return fmt.Errorf("offer a link to relay %d: %w", relayIndex, err)
	}
	return nil
}
