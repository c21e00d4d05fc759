package term

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/baltra/dasnet/internal/base/atomicfile"
	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/service"
)

const (
	// maxHeldReservationCount leaves room for the files of peers that differ from this server's.
	maxHeldReservationCount   = 2 * maxReservationCount
	maxReservationRequestSize = 1 + 1 + 4 + 8*maxHeldReservationCount
)

// reservationSet holds a server's reservations. A server is current only once it has those of a start quorum,
// because a header of version 1 does not name its key.
type reservationSet struct {
	runtime *service.Runtime
	file    *stateFile

	mutex        sync.Mutex
	reservations []Reservation // only appended to
	fingerprints map[fingerprint]bool
}

func newReservationSet(runtime *service.Runtime, file *stateFile) *reservationSet {
	s := &reservationSet{runtime: runtime, file: file, fingerprints: map[fingerprint]bool{}}
	for _, reservation := range loadReservations(runtime, file.getState()) {
		if !s.fingerprints[reservation.getFingerprint()] {
			s.reservations, s.fingerprints[reservation.getFingerprint()] = append(s.reservations, reservation), true
		}
	}
	return s
}

func (r Reservation) getFingerprint() fingerprint { return getFingerprint(r.Signature[:]) }

func (s *reservationSet) listReservations() []Reservation {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.reservations
}

// isExpired is the rule by which loadReservations deletes a file.
func (s *reservationSet) isExpired(reservation Reservation) bool {
	return s.file.getState().Allocation.Term > 0 && s.runtime.Now().Sub(reservation.Time) > s.runtime.Network.Retention
}

// addReservations keeps them in memory even if the write fails, which is then only an old disk for the next start.
func (s *reservationSet) addReservations(fetched []Reservation) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var slots []byte
	var err error
	for _, reservation := range fetched {
		if s.fingerprints[reservation.getFingerprint()] || s.isExpired(reservation) || len(s.reservations) >= maxHeldReservationCount {
			continue
		}
		if !reservation.hasValidSignature(s.runtime.Network) {
			err = fmt.Errorf("the reservation of height %d has an invalid signature", reservation.Height)
			break
		}
		s.reservations, s.fingerprints[reservation.getFingerprint()] = append(s.reservations, reservation), true
		slots = padToSlot(append(slots, wire.AppendChecksum(reservation.appendTo(nil))...))
	}
	if len(slots) > 0 {
		if err := s.saveSlots(slots); err != nil {
			s.runtime.Logger.Warn("cannot write the copied reservations", "error", err)
		}
	}
	return err
}

func padToSlot(content []byte) []byte {
	return append(content, make([]byte, (reservationSlotSize-len(content)%reservationSlotSize)%reservationSlotSize)...)
}

func (s *reservationSet) saveSlots(slots []byte) error {
	path := filepath.Join(s.runtime.DataDirectory, copiedFileName)
	content, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return atomicfile.Write(path, append(padToSlot(content), slots...), 0o600)
}

func (s *Server) copyReservations(ctx context.Context, peer roster.NodeID, mustBeCurrent bool) error {
	held := s.reservations.listReservations()
	request := wire.AppendList(wire.AppendBool([]byte{formatVersion}, mustBeCurrent), held[:min(len(held), maxHeldReservationCount)],
		func(reservation Reservation, dst []byte) []byte {
			return appendUint64s(dst, uint64(reservation.getFingerprint()))
		})
	reply, err := s.runtime.Mesh.Request(ctx, peer, KindGetReservations, request, 4+maxHeldReservationCount*reservationSize)
	if err != nil {
		return err
	}
	reader := wire.NewReader(reply)
	fetched := wire.ReadList(reader, reservationSize, readReservation)
	if err := reader.Finish(); err != nil {
		return err
	}
	return s.reservations.addReservations(fetched)
}

func (s *Server) serveReservations(_ context.Context, _ roster.NodeID, payload []byte) ([]byte, error) {
	reader := newMessageReader(payload)
	mustBeCurrent, known := reader.ReadBool(), wire.ReadList(reader, 8, (*wire.Reader).ReadUint64)
	if err := reader.Finish(); err != nil {
		return nil, err
	}
	if mustBeCurrent && !s.ledger.IsCurrent() {
		return nil, errNotCurrent
	}
	slices.Sort(known)
	missing := slices.DeleteFunc(slices.Clone(s.reservations.listReservations()), func(reservation Reservation) bool {
		_, isKnown := slices.BinarySearch(known, uint64(reservation.getFingerprint()))
		return isKnown || s.reservations.isExpired(reservation)
	})
	return wire.AppendList(nil, missing[:min(len(missing), maxHeldReservationCount)], Reservation.appendTo), nil
}
