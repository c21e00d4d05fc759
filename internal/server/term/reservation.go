package term

import (
	"crypto/ed25519"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/service"
)

const (
	reservationVersion  = 1
	reservationDomain   = "dasnet/reservation/v1"
	reservationSize     = 1 + 8 + len(header.Hash{}) + len(header.KeyDigest{}) + 8 + 1 + ed25519.SignatureSize
	reservationSlotSize = 256
	copiedFileName      = "copied-reservations-v1"
	// maxReservationCount is the number of slots in the files of one server.
	maxReservationCount = 2 * 5120
)

var reservationFileNames = []string{"reservations-v1", copiedFileName, "deliveries-v1"}

// Reservation binds an idempotency key to a header of version 1, which has no key digest. Commit 22014cf wrote these.
type Reservation struct {
	Height    uint64
	Hash      header.Hash
	KeyDigest header.KeyDigest
	// Time is that of the first receipt if IsDelivered is set, and otherwise that of the reservation.
	Time time.Time
	// IsDelivered means that the producer may have sent the block's receipt.
	IsDelivered bool
	Signature   [ed25519.SignatureSize]byte
}

func (r Reservation) hasValidSignature(network *roster.Network) bool {
	return ed25519.Verify(network.Producers[0].IdentityKey, r.appendBody(slices.Concat([]byte(reservationDomain), network.ID[:])), r.Signature[:])
}

func (r Reservation) appendBody(dst []byte) []byte {
	dst = slices.Concat(appendUint64s(append(dst, reservationVersion), r.Height), r.Hash[:], r.KeyDigest[:])
	return wire.AppendBool(appendUint64s(dst, uint64(r.Time.UnixMilli())), r.IsDelivered)
}

func (r Reservation) appendTo(dst []byte) []byte {
	return append(append(dst, r.appendBody(nil)...), r.Signature[:]...)
}

func readReservation(reader *wire.Reader) (reservation Reservation) {
	reader.ExpectVersion(reservationVersion)
	reservation.Height, reservation.Hash = reader.ReadUint64(), reader.ReadHash()
	reader.ReadInto(reservation.KeyDigest[:])
	reservation.Time, reservation.IsDelivered = time.UnixMilli(int64(reader.ReadUint64())), reader.ReadBool()
	reader.ReadInto(reservation.Signature[:])
	return reservation
}

// loadReservations skips what it cannot read, which is as safe as an old disk. Once the node has an allocation,
// it deletes the files whose records are all older than the retention period.
func loadReservations(runtime *service.Runtime, state State) (reservations []Reservation) {
	for _, name := range reservationFileNames {
		path, isExpired := filepath.Join(runtime.DataDirectory, name), true
		content, err := os.ReadFile(path)
		if err != nil {
			if !errors.Is(err, fs.ErrNotExist) {
				runtime.Logger.Warn("ignoring unreadable reservations", "path", path, "error", err)
			}
			continue
		}
		var loaded []Reservation
		for slot := range slices.Chunk(content, reservationSlotSize) {
			reader := wire.NewCheckedReader(slot[:min(len(slot), reservationSize+wire.ChecksumSize)])
			if reservation := readReservation(reader); reader.Finish() == nil {
				loaded = append(loaded, reservation)
				isExpired = isExpired && runtime.Now().Sub(reservation.Time) > runtime.Network.Retention
			}
		}
		if isExpired && state.Allocation.Term > 0 {
			_ = os.Remove(path) // The next start repeats it.
		} else {
			reservations = append(reservations, loaded...)
		}
	}
	return reservations
}
