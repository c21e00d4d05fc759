package term

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
)

// history merges the reports of one election. It is safe for concurrent use.
type history struct {
	network *roster.Network

	mutex        sync.Mutex
	headers      map[fingerprint]*knownHeader
	reservations map[fingerprint]Reservation
	reporters    roster.NodeSet
	// firstTerms has the report.firstTerm of each storage node that has one.
	firstTerms []uint64
}

// knownHeader is a verified header, and the ages that servers report for it.
type knownHeader struct {
	header      header.Header
	storageAges []time.Duration
	lowestAge   time.Duration
	reportCount int
	// verifierCount counts the storage nodes that have verified the block, among those whose firstTerm is at most its term.
	verifierCount int
}

func newHistory(network *roster.Network, signed []header.Header, reservations []Reservation) *history {
	h := &history{network: network, headers: map[fingerprint]*knownHeader{}, reservations: map[fingerprint]Reservation{}, reporters: roster.NodeSet{}}
	for _, blockHeader := range signed {
		h.headers[getHashFingerprint(blockHeader.Hash())] = &knownHeader{header: blockHeader}
	}
	for _, reservation := range reservations {
		h.reservations[getFingerprint(reservation.Signature[:])] = reservation
	}
	return h
}

func (h *history) listFingerprints() []fingerprint {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	fingerprints := slices.AppendSeq(slices.Collect(maps.Keys(h.headers)), maps.Keys(h.reservations))
	return fingerprints[:min(len(fingerprints), maxFingerprintCount)]
}

func (h *history) hasReported(node roster.NodeID) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.reporters[node]
}

// addReport stops at the first forged entry. Each server counts once toward an age.
func (h *history) addReport(node roster.NodeID, received report) error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, entry := range received.entries {
		if h.headers[entry.fingerprint] == nil {
			if err := entry.Header.Verify(h.network); err != nil {
				return err
			}
			h.headers[entry.fingerprint] = &knownHeader{header: entry.Header}
		}
	}
	for _, reservation := range received.reservations {
		key := getFingerprint(reservation.Signature[:])
		if _, isKnown := h.reservations[key]; !isKnown {
			if !reservation.hasValidSignature(h.network) {
				break // Commit 22014cf stored the producer's reservations without verifying them.
			}
			h.reservations[key] = reservation
		}
	}
	entries := map[fingerprint]ReportedHeader{}
	for _, entry := range received.entries {
		entries[entry.fingerprint] = entry.ReportedHeader
	}
	hasFirstTerm := node.Role == roster.RoleStorage && received.firstTerm > 0
	if hasFirstTerm {
		h.firstTerms = append(h.firstTerms, received.firstTerm)
	}
	for key, entry := range entries {
		known := h.headers[key]
		if known.addAge(node, entry.Age); hasFirstTerm && received.firstTerm <= known.header.Term && entry.MayHaveVotes {
			known.verifierCount++
		}
	}
	h.reporters[node] = true
	return nil
}

func (k *knownHeader) addAge(node roster.NodeID, age time.Duration) {
	if k.reportCount++; k.reportCount == 1 || age < k.lowestAge {
		k.lowestAge = age
	}
	if node.Role == roster.RoleStorage {
		k.storageAges = append(k.storageAges, age)
	}
}

// getAge returns an age that more than a third of the storage nodes confirm, or else the lowest one.
// Lying servers therefore cannot make a key expire.
func (k *knownHeader) getAge(faultCount int) time.Duration {
	if len(k.storageAges) <= faultCount {
		return k.lowestAge
	}
	slices.Sort(k.storageAges)
	return k.storageAges[len(k.storageAges)-1-faultCount]
}

func (h *history) listReservations() []Reservation {
	return slices.Collect(maps.Values(h.reservations))
}

// listHeaders returns the headers that some server has reported.
func (h *history) listHeaders() (headers []ReportedHeader) {
	faultCount := h.network.StorageFaultCount()
	slices.Sort(h.firstTerms)
	for _, known := range h.headers {
		if known.reportCount > 0 {
			continuousCount, _ := slices.BinarySearch(h.firstTerms, known.header.Term+1)
			headers = append(headers, ReportedHeader{known.header, known.getAge(faultCount), continuousCount-known.verifierCount <= faultCount})
		}
	}
	return headers
}
