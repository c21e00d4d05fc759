package plan

import (
	"fmt"
	"math/rand/v2"
	"net"
)

// The range lies below the ephemeral ports of Linux (32768 by default, 16384
// on some cloud images), macOS and Windows.
const (
	firstLocalPort = 10240
	localPortLimit = 16384
	portBlockSize  = 64
	portBlockCount = (localPortLimit - firstLocalPort) / portBlockSize
)

// PortReservation hands out free local ports. It takes them in blocks and
// listens on the first port of each block until Close, so a concurrent devnet
// skips the whole block, even while one of its nodes is down.
type PortReservation struct {
	locks        []net.Listener
	nextBlock    int
	visitedCount int
	nextPort     int // a multiple of portBlockSize when no block has ports left
}

// NewPortReservation returns a reservation that starts with the block of
// preferredPort, or with a random block if that port is outside the range.
func NewPortReservation(preferredPort int) *PortReservation {
	block := (preferredPort - firstLocalPort) / portBlockSize
	if preferredPort < firstLocalPort || block >= portBlockCount {
		block = rand.IntN(portBlockCount)
	}
	return &PortReservation{nextBlock: block}
}

// NextPort is a PortSource for an address of this machine.
func (reservation *PortReservation) NextPort(address string) (int, error) {
	for {
		if reservation.nextPort%portBlockSize == 0 {
			if err := reservation.lockNextBlock(address); err != nil {
				return 0, err
			}
		}
		port := reservation.nextPort
		reservation.nextPort++
		if probe, err := net.Listen("tcp", JoinAddress(address, port)); err == nil {
			return port, probe.Close()
		}
	}
}

func (reservation *PortReservation) lockNextBlock(address string) error {
	for reservation.visitedCount < portBlockCount {
		port := firstLocalPort + reservation.nextBlock*portBlockSize
		reservation.nextBlock = (reservation.nextBlock + 1) % portBlockCount
		reservation.visitedCount++
		if lock, err := net.Listen("tcp", JoinAddress(address, port)); err == nil {
			reservation.locks = append(reservation.locks, lock)
			reservation.nextPort = port + 1
			return nil
		}
	}
	return fmt.Errorf("too few free ports at %s in [%d, %d)", address, firstLocalPort, localPortLimit)
}

// Close releases the blocks.
func (reservation *PortReservation) Close() {
	for _, lock := range reservation.locks {
		_ = lock.Close()
	}
}
