package scenario

import (
	"fmt"
	"time"
)

// RoundTrips is the symmetric matrix of round-trip times between regions. The nodes of each role
// are distributed round-robin over the regions, so the first producer is in the first. Empty means one region without delay.
type RoundTrips [][]Duration

// GetRegion returns the index of node's region.
func (roundTrips RoundTrips) GetRegion(node Node) int { return node.Index % max(1, len(roundTrips)) }

// GetDelay returns the one-way delay between the regions of two nodes.
func (roundTrips RoundTrips) GetDelay(sender, receiver Node) time.Duration {
	if len(roundTrips) == 0 {
		return 0
	}
	return time.Duration(roundTrips[roundTrips.GetRegion(sender)][roundTrips.GetRegion(receiver)]) / 2
}

func (roundTrips RoundTrips) validate() error {
	for rowIndex, row := range roundTrips {
		if len(row) != len(roundTrips) {
			return fmt.Errorf("row %d of round_trips has %d values, expected %d, one per region", rowIndex+1, len(row), len(roundTrips))
		}
		for columnIndex, roundTrip := range row[:rowIndex+1] {
			if err := checkDuration("round_trips", roundTrip); err != nil {
				return err
			}
			if reverse := roundTrips[columnIndex][rowIndex]; roundTrip != reverse {
				return fmt.Errorf("round_trips has %v from region %d to %d, but %v in the other direction", roundTrip, rowIndex+1, columnIndex+1, reverse)
			}
		}
	}
	return nil
}
