//go:build linux

package main

import (
	"maps"
	"slices"
	"strings"
	"time"
)

const (
	relaysPerNode = 12
	// pollInterval is the time between two polls of a node, which asks its relays in turn.
	pollInterval   = 2300 * time.Millisecond
	beaconInterval = 2 * time.Second
	// statusLifetime is how long the relay reuses a signed status.
	statusLifetime = time.Second
	// maxStatusAge is the age at which a light node refuses a signed status.
	maxStatusAge = 5 * time.Second
)

// Link messages have no content. Their size, in bytes, identifies them.
const (
	requestSize = 20 // A poll or a subscription.
	replySize   = 60
	noticeSize  = 50
	beaconSize  = 8 + relaysPerNode*18 // A relay index and a hash chain token for each of 12 relays.
)

// A signed status is a timestamp or the probe's nonce, padding up to replySize, and a signature.
// A probe datagram is padded to the same size, so that the relay amplifies nothing.
const (
	nonceSize        = 8
	signedStatusSize = replySize + 64
)

type probeKind int

const (
	probeNone probeKind = iota // Standing links make probes unnecessary.
	probeDatagram
	probeDatagramWithNonce
	probeHTTP
)

type design struct {
	probe probeKind
	// usesTLS applies to links and to HTTP probes.
	usesTLS bool
}

var designs = map[string]design{
	"standing":         {probe: probeNone},
	"standing-tls":     {probe: probeNone, usesTLS: true},
	"beacon-udp":       {probe: probeDatagram},
	"beacon-udp-nonce": {probe: probeDatagramWithNonce},
	"beacon-get":       {probe: probeHTTP},
	"beacon-get-tls":   {probe: probeHTTP, usesTLS: true},
}

func listDesignNames() string { return strings.Join(slices.Sorted(maps.Keys(designs)), ", ") }
