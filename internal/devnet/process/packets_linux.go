package process

import (
	"encoding/binary"
	"fmt"
	"strconv"
	"strings"
	"syscall"
	"unsafe"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// The layout of the socket diagnostics interface, from linux/inet_diag.h.
const (
	diagnosticMessageSize = 72
	inodeOffset           = 68
	attributeTCPInfo      = 2
	sentSegmentsOffset    = unix.SizeofRtAttr + int(unsafe.Offsetof(unix.TCPInfo{}.Segs_out))
)

// diagnosticRequest is a netlink header followed by struct inet_diag_req_v2.
type diagnosticRequest struct {
	unix.NlMsghdr
	Family, Protocol, Extensions, _ uint8
	States                          uint32
	_                               [48]byte
}

// ReadSocketPackets returns the packets that each open TCP socket of this machine has sent.
func ReadSocketPackets() (SocketPackets, error) {
	descriptor, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_RAW|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return nil, fmt.Errorf("open socket diagnostics: %w", err)
	}
	defer func() { _ = unix.Close(descriptor) }()
	packets := SocketPackets{}
	for _, family := range []uint8{unix.AF_INET, unix.AF_INET6} {
		if err := packets.addFamily(descriptor, family); err != nil {
			return nil, fmt.Errorf("list TCP sockets: %w", err)
		}
	}
	return packets, nil
}

func (packets SocketPackets) addFamily(descriptor int, family uint8) error {
	request := diagnosticRequest{
		NlMsghdr: unix.NlMsghdr{Type: unix.SOCK_DIAG_BY_FAMILY, Flags: unix.NLM_F_REQUEST | unix.NLM_F_DUMP},
		Family:   family, Protocol: unix.IPPROTO_TCP, Extensions: 1 << (attributeTCPInfo - 1),
		States: ^uint32(1 << unix.BPF_TCP_TIME_WAIT),
	}
	request.Len = uint32(binary.Size(request))
	encoded, _ := binary.Append(nil, binary.NativeEndian, request) // The type has a fixed size.
	if _, err := unix.Write(descriptor, encoded); err != nil {
		return err
	}
	for buffer := make([]byte, 64<<10); ; {
		size, err := unix.Read(descriptor, buffer)
		if err != nil {
			return err
		}
		messages, err := syscall.ParseNetlinkMessage(buffer[:size])
		if err != nil {
			return err
		}
		for _, message := range messages {
			if message.Header.Type != unix.SOCK_DIAG_BY_FAMILY {
				return nil // The list has ended, or the kernel lacks this family.
			}
			packets.addSocket(message.Data)
		}
	}
}

func (packets SocketPackets) addSocket(message []byte) {
	for attributes := message[diagnosticMessageSize:]; len(attributes) >= sentSegmentsOffset+4; {
		if binary.NativeEndian.Uint16(attributes[2:]) == attributeTCPInfo {
			packets[binary.NativeEndian.Uint32(message[inodeOffset:])] = binary.NativeEndian.Uint32(attributes[sentSegmentsOffset:])
			return
		}
		alignedSize := (int(binary.NativeEndian.Uint16(attributes)) + unix.RTA_ALIGNTO - 1) &^ (unix.RTA_ALIGNTO - 1)
		attributes = attributes[min(alignedSize, len(attributes)):]
	}
}

// CountSentPackets returns the packets that the process has sent on the sockets that were open at this
// call or an earlier one. current is a result of ReadSocketPackets. Calls must not be concurrent.
func (process *Process) CountSentPackets(current SocketPackets) (int64, error) {
	entry, err := procfs.NewProc(process.PID())
	if err != nil {
		return 0, err
	}
	targets, err := entry.FileDescriptorTargets()
	if err != nil {
		return 0, err
	}
	own := SocketPackets{}
	for _, target := range targets {
		inode, err := strconv.ParseUint(strings.TrimSuffix(strings.TrimPrefix(target, "socket:["), "]"), 10, 32)
		if count, isTCP := current[uint32(inode)]; err == nil && isTCP {
			own[uint32(inode)] = count
			process.sentPacketCount += int64(count - process.sockets[uint32(inode)])
		}
	}
	process.sockets = own
	return process.sentPacketCount, nil
}
