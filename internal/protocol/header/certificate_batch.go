package header

import (
	"github.com/baltra/dasnet/internal/crypto/bls"
	"github.com/baltra/dasnet/internal/protocol/roster"
)

// CertificateBatch verifies hundreds of certificates at a fraction of their separate cost. It is not safe for concurrent use.
type CertificateBatch struct {
	Network *roster.Network

	signatures  bls.Batch
	isMalformed bool
}

// Add adds the storage certificate and the joint certificate of hash. Each may be nil.
func (b *CertificateBatch) Add(hash Hash, storage, joint Certificate) {
	b.addCertificate(hash, storage, func(fields certificateFields) bool { return fields.relaySigners == nil })
	b.addCertificate(hash, joint, func(fields certificateFields) bool { return fields.relaySigners.Count() >= b.Network.RelayQuorum() })
}

func (b *CertificateBatch) addCertificate(hash Hash, certificate Certificate, hasExpectedRelays func(certificateFields) bool) {
	if certificate == nil {
		return
	}
	fields, err := certificate.decode(b.Network)
	if err != nil || !hasExpectedRelays(fields) || fields.checkSigners(b.Network) != nil {
		b.isMalformed = true
		return
	}
	signers := []bls.Signers{{Keys: b.Network.StorageKeys(), Indices: fields.storageSigners}}
	if fields.relaySigners != nil {
		signers = append(signers, bls.Signers{Keys: b.Network.RelayKeys(), Indices: fields.relaySigners})
	}
	b.signatures.Add(encodeVoteMessage(hash), fields.signature, signers...)
}

// Verify reports whether Certificate.VerifyStorageOnly accepts each storage certificate, and Certificate.VerifyJoint each joint one.
func (b *CertificateBatch) Verify() bool { return !b.isMalformed && b.signatures.Verify() }
