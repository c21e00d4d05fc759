package history

// CheckTransitions is declared by a run whose scenario changes the members.
const CheckTransitions Check = "transitions"

// ProposalKind says why a Proposal was published.
type ProposalKind string

const (
	// ProposalPlanned is the scenario's change.
	ProposalPlanned ProposalKind = "planned"
	// ProposalForged is another change with the administrators' signatures of the planned one.
	ProposalForged ProposalKind = "forged"
	// ProposalReplayed is the planned proposal of the previous epoch.
	ProposalReplayed ProposalKind = "replayed"
	// ProposalConflicting has valid signatures and the planned members, and is published at the same time. Either may win.
	ProposalConflicting ProposalKind = "conflicting"
)

// ProposalAttacks lists the kinds other than ProposalPlanned.
var ProposalAttacks = []ProposalKind{ProposalForged, ProposalReplayed, ProposalConflicting}

// Proposal is one attempt to start Epoch, from Started to Time. It yields either a link or an Error.
type Proposal struct {
	Time    Time         `json:"time"`
	Started Time         `json:"started"`
	Epoch   uint32       `json:"epoch"`
	Kind    ProposalKind `json:"kind"`
	Link    Link         `json:"link,omitzero"`
	Error   string       `json:"error,omitzero"`
}

// Link starts an epoch.
type Link struct {
	Hash        Hash   `json:"hash"`
	FirstHeight uint64 `json:"first_height"`
}

// ServerChain holds the links that a running server supplies at the end of the run, in ascending order of epoch.
type ServerChain struct {
	Time Time `json:"time"`
	Node Node `json:"node"`
	// IsMember is set if the last epoch lists the server.
	IsMember bool   `json:"is_member,omitzero"`
	Links    []Link `json:"links"`
	Error    string `json:"error,omitzero"`
}

// HeaderEpoch names the epoch of a header that light nodes report available, as honest servers supply it.
type HeaderEpoch struct {
	Time   Time   `json:"time"`
	Header Hash   `json:"header"`
	Epoch  uint32 `json:"epoch"`
}

func (e Proposal) getTime() Time    { return e.Time }
func (e ServerChain) getTime() Time { return e.Time }
func (e HeaderEpoch) getTime() Time { return e.Time }
