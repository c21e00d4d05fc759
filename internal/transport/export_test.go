package transport

import (
	"context"
	"net"

	"github.com/baltra/dasnet/internal/protocol/roster"
)

// RawSession is an authenticated connection on which a test writes records
// itself and reads nothing unless asked.
type RawSession struct {
	net.Conn
	session *session
}

// DialRawSession connects to target anonymously.
func DialRawSession(ctx context.Context, network *roster.Network, dial DialFunc, target roster.NodeID) (*RawSession, error) {
	s, err := newCredentials(network, nil).dialSession(ctx, dial, target)
	if err != nil {
		return nil, err
	}
	return &RawSession{Conn: s.conn, session: s}, nil
}

// WriteRecord encrypts and sends plaintext.
func (r *RawSession) WriteRecord(plaintext []byte) error {
	record, err := sealRecord(r.session.sendCipher, append(make([]byte, recordPrefixSize, len(plaintext)+recordOverhead), plaintext...))
	if err != nil {
		return err
	}
	return r.session.writeRecords(record)
}
