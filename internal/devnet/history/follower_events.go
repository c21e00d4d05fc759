package history

import (
	"crypto/sha256"
	"encoding/binary"
)

// CheckFollowers is a check of every run that has a FollowerGroup.
const CheckFollowers Check = "followers"

// FollowerGroup describes the followers of one [[follower]] table at one gateway. It is recorded when they have stopped.
type FollowerGroup struct {
	Time Time `json:"time"`
	// Started and Ended enclose the period for which the scenario lets them follow.
	Started Time `json:"started"`
	Ended   Time `json:"ended"`
	Gateway int  `json:"gateway"`
	Table   int  `json:"table"`
	// Each follower is owed the heights [FirstHeight, LastHeight].
	FirstHeight uint64 `json:"first_height"`
	LastHeight  uint64 `json:"last_height"`
	// Counts holds the number of followers of each tenant.
	Counts map[string]int `json:"counts"`
}

// Deliveries holds what the followers of a FollowerGroup have received since Time.
type Deliveries struct {
	Time    Time       `json:"time"`
	Gateway int        `json:"gateway"`
	Table   int        `json:"table"`
	Results []Delivery `json:"results"`
}

// Delivery is one result that some followers of a tenant got for a height. It has a Checksum or an Error.
type Delivery struct {
	Tenant   string `json:"tenant"`
	Height   uint64 `json:"height"`
	Checksum uint32 `json:"checksum,omitzero"`
	Error    string `json:"error,omitzero"`
	// GapsMS has an element per follower: the milliseconds since the previous one's result, or since the Time of the Deliveries.
	GapsMS []int64 `json:"gaps_ms"`
}

// ComputeListChecksum identifies the blobs of a namespace in the block with the given header.
func ComputeListChecksum(header Hash, blobs []ReadBlob) uint32 {
	encoded := header[:]
	for _, blob := range blobs {
		encoded = append(binary.BigEndian.AppendUint32(encoded, uint32(blob.Offset)), blob.Digest[:]...)
	}
	digest := sha256.Sum256(encoded)
	return binary.BigEndian.Uint32(digest[:])
}

func (e FollowerGroup) getTime() Time { return e.Time }
func (e Deliveries) getTime() Time    { return e.Time }
