package sampler

// Evidence is what a verdict of StatusRejected rests on. It is empty for other verdicts.
type Evidence string

const (
	// EvidenceFraudProof means that the node verified a fraud proof itself.
	EvidenceFraudProof Evidence = "fraud_proof"
	// EvidenceCertificate means that two thirds of the storage nodes and half of the relays signed a rejection.
	EvidenceCertificate Evidence = "rejection_certificate"
)

// rejectionCertifiedFlag is set in the stored status of a block whose evidence is EvidenceCertificate.
const rejectionCertifiedFlag = 0x40

// explainRejection returns the evidence and the reason of a rejected block's verdict.
func (b *block) explainRejection() (Evidence, string) {
	if b.isRejectionCertified {
		return EvidenceCertificate, "a rejection certificate of storage nodes and relays states that the block is encoded incorrectly"
	}
	return EvidenceFraudProof, "a fraud proof shows that the block is encoded incorrectly"
}
