package main

import (
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/protocol/epoch"
	"github.com/baltra/dasnet/internal/protocol/epoch/draft"
	"github.com/baltra/dasnet/internal/protocol/roster"
)

func expectOperatorError(t *testing.T, commandLine, expected string) {
	t.Helper()
	if _, err := runOperatorCommand(commandLine); err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("%s: error %v, expected one containing %q", commandLine, err, expected)
	}
}

func requireNoOperatorError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// generateGovernedNetwork writes released.toml without administrators, network.toml with three, and unused keys in new/.
func generateGovernedNetwork(t *testing.T) {
	generateMemberFiles(t)
	for _, name := range []string{"admins/alice", "admins/bob", "admins/carol", "new/dave"} {
		expectOperatorOutput(t, "keygen --role administrator -o "+name, name+".pub")
	}
	for index := range 3 {
		expectOperatorOutput(t, fmt.Sprintf("keygen --role storage --address new%d.test:7400 -o new/s%[1]d", index), ".pub")
	}
	expectOperatorOutput(t, "keygen --role producer --address producer.test:7400 -o new/producer", ".pub")
	released := expectOperatorOutput(t, "network create --name demo -o released.toml keys", "no member or key can change")
	validityHash := regexp.MustCompile(`validity hash +\w+`).FindString(released)
	if upgraded := expectOperatorOutput(t, "network upgrade released.toml admins", "3 (threshold 2)"); !strings.Contains(upgraded, validityHash) {
		t.Errorf("the upgrade changed the %s:\n%s", validityHash, upgraded)
	}
}

// certifyProposal does what the storage nodes and "dasnet network update" do.
func certifyProposal(t *testing.T, proposalPath string, signaturePaths ...string) {
	chain, proposal, err := loadProposal("network.toml", proposalPath)
	requireNoOperatorError(t, err)
	proposal, err = approveProposal(chain, proposal, signaturePaths)
	requireNoOperatorError(t, err)
	aggregator := epoch.NewAggregator(chain.Latest(), proposal, 100)
	var link *epoch.Link
	for index := range 4 {
		key, err := roster.LoadKey(fmt.Sprint("keys/s", index))
		requireNoOperatorError(t, err)
		link, err = aggregator.Add(index, epoch.SignLink(key, proposal, 100))
		requireNoOperatorError(t, err)
	}
	chain, err = chain.Extend(link)
	requireNoOperatorError(t, err)
	requireNoOperatorError(t, appendLinks("network.toml", chain, []*epoch.Link{link}))
}

func TestAdministratorsSeeEveryChangeThatTheySign(t *testing.T) {
	generateGovernedNetwork(t)
	before := expectOperatorOutput(t, "network show network.toml", "administrator-2")
	keyPrefix := regexp.MustCompile(`storage-1 +(\S+)`).FindStringSubmatch(before)[1]
	proposed := expectOperatorOutput(t, "network propose network.toml --offline --remove s0.test:7400,administrator-0 --lost producer-0 --lost "+
		keyPrefix+" --add new --move relay-1=moved.test:1 --move relay-1=wss://moved.test --retention 1d --administrator-threshold 3", "wrote proposal.toml\n")
	description := strings.TrimPrefix(proposed, "wrote proposal.toml\n")
	for _, expected := range []string{
		"lost +producer-0", "lost +storage-1 at s1.test", "remove +storage-0", "add +storage-6 at new2.test", "add +producer-0",
		`move +relay-1 from r1.test:7400 \(wss://r1.test\) to moved.test:1 \(wss://moved.test\)`, "remove +administrator-0",
		"add +administrator-2", "retention from 7d to 1d", "administrator_threshold from 2 to 3", "needs +2 of 3", "96 heights",
		"fingerprint +" + regexp.MustCompile(`fingerprint +(\w+)`).FindStringSubmatch(before)[1],
	} {
		if !regexp.MustCompile(expected).MatchString(description) {
			t.Errorf("the description lacks %q:\n%s", expected, description)
		}
	}
	expectOperatorOutput(t, "network show network.toml proposal.toml", description)
	expectOperatorOutput(t, "network sign network.toml proposal.toml --key admins/alice -o alice.sig", description)
	expectOperatorOutput(t, "network sign network.toml proposal.toml --key admins/carol -o carol.sig", "administrator-2")

	content, err := os.ReadFile("network.toml")
	requireNoOperatorError(t, err)
	requireNoOperatorError(t, os.WriteFile("network.toml", append([]byte("# An operator's comment.\n"), content...), 0o644))
	certifyProposal(t, "proposal.toml", "alice.sig", "carol.sig")
	if content, _ := os.ReadFile("network.toml"); !strings.HasPrefix(string(content), "# An operator's comment.") {
		t.Error("the update removed a comment")
	}
	after := expectOperatorOutput(t, "network show network.toml", "from 100")
	for _, unchanged := range regexp.MustCompile(`(fingerprint|validity hash) +\w+`).FindAllString(before, -1) {
		if !strings.Contains(after, unchanged) {
			t.Errorf("the link changed the %s", unchanged)
		}
	}
	expectOperatorOutput(t, "network show network.toml --epoch 1", "1 to 99")
	expectOperatorOutput(t, "network verify network.toml --key new/s2", "storage-6 at new2.test:7400")
	expectOperatorOutput(t, "network verify network.toml --key new/dave", "administrator-2")
	for commandLine, expected := range map[string]string{
		"network verify network.toml --key keys/s0":                            "no member of epoch 2",
		"network verify network.toml --key admins/alice":                       "not an administrator's key of epoch 2",
		"network show network.toml --epoch 3":                                  "out of range [1, 2]",
		"network sign network.toml proposal.toml --key admins/bob -o bob.sig":  "already has epoch 2",
		"network propose network.toml --offline -o p --add keys/s1.pub":        "names as lost",
		"network propose network.toml --offline -o p --remove s0.test:7400":    "already removed",
		"network propose network.toml --offline -o p --remove administrator-0": "administrator_threshold 3 out of range [1, 2]",
		"network create --name demo --force keys admins":                       "replacing it would lose them",
		"network upgrade --force released.toml admins":                         "replacing it would lose them",
	} {
		expectOperatorError(t, commandLine, expected)
	}
}

func TestMistakesInTransitionsNameTheirCause(t *testing.T) {
	generateGovernedNetwork(t)
	const propose = "network propose network.toml --offline "
	expectOperatorOutput(t, propose+"--retention 1d", "wrote")
	expectOperatorOutput(t, propose+"--retention 2d -o other.toml", "wrote")
	expectOperatorOutput(t, propose+"--remove producer-0 --add new/producer.pub --share-address -o shared.toml", "wrote")
	expectOperatorOutput(t, "network sign network.toml proposal.toml --key admins/alice -o alice.sig", "wrote")
	expectOperatorOutput(t, "network sign network.toml other.toml --key admins/bob -o other.sig", "wrote")
	expectOperatorOutput(t, "network create --name demo --force --retention 7d keys", "3 (threshold 2)")
	expectOperatorOutput(t, "network create --name foreign -o foreign.toml keys admins", "3 (threshold 2)")
	chain, err := epoch.LoadChain("network.toml")
	requireNoOperatorError(t, err)
	change, err := draft.New(chain).CreateChange()
	requireNoOperatorError(t, err)
	change.CreatedAt = time.Now().Add(-epoch.ProposalLifetime - time.Minute)
	expired, err := chain.Propose(change)
	requireNoOperatorError(t, err)
	requireNoOperatorError(t, os.WriteFile("expired.toml", draft.EncodeProposal(expired), 0o644))

	for commandLine, expected := range map[string]string{
		"keygen --role administrator --address a.test:1 -o x":                  "runs no server",
		"keygen --role admin -o x":                                             "or administrator",
		"keygen --role storage -o x":                                           `"address" not set`,
		"network create --name x -o x --administrator-threshold 2 keys":        "needs the member files",
		"network create --name x -o x --administrator-threshold 4 keys admins": "out of range [1, 3]",
		"network create --name x -o x keys admins admins/bob.pub":              "same bls_key",
		"network create --name demo --force keys new/dave.pub admins":          "other administrators",
		"network upgrade -o x network.toml new/dave.pub":                       "already has administrators",
		"network upgrade -o x released.toml new":                               "add it afterwards",
		"network upgrade --force -o admins/bob released.toml admins":           "contains a private key",
		"network propose released.toml --offline -o x --retention 1d":          "lists no administrators",
		propose + "-o x":                                            "change nothing",
		propose + "--retention 1d":                                  "already exists",
		propose + "-o x --retention 0s":                             "below the minimum",
		propose + "-o x --retention 1d --lead-heights 0":            "must be positive",
		propose + "-o x --retention 1d --lead-heights 65537":        "out of range [1, 1024]",
		propose + "-o x --remove storage-6":                         `no member is called "storage-6"`,
		propose + "-o x --remove storage-1":                         "5 storage nodes, expected 6",
		propose + "-o x --remove producer-0":                        "0 producers",
		propose + "-o x --remove producer-0 --add new/producer.pub": "--share-address",
		propose + "-o x --add keys/s0.pub":                          "already a member",
		propose + "-o x --add admins/bob.pub":                       "same bls_key",
		propose + "-o x --add new/s0":                               "member file new/s0: it is a private key file",
		propose + "-o x --move storage-0":                           "neither MEMBER=HOST:PORT",
		propose + "-o x --move storage-0=s1.test:7400":              "duplicates",
		propose + "-o x --move storage-0=wss://s.test":              "light_url is not allowed",
		propose + "-o x --lost storage-0,storage-1,storage-2 --add new/s0.pub --add new/s1.pub --add new/s2.pub": "3 of the 6 storage nodes of epoch 1 would be lost",
		"network sign network.toml proposal.toml -o x --key keys/s0":                                             "not an administrator's key",
		"network sign network.toml proposal.toml -o x --key new/dave":                                            "not an administrator's of epoch 1",
		"network sign network.toml proposal.toml -o admins/bob --key admins/bob":                                 "already exists",
		"network sign network.toml proposal.toml -o x --key admins/bob.pub":                                      "key file admins/bob.pub: it is a public member file",
		"network verify network.toml --key keys/s0.pub":                                                          "key file keys/s0.pub: it is a public member file",
		"network verify network.toml --key network.toml":                                                         "key file network.toml: it is a network file",
		"network show proposal.toml network.toml":                                                                "network file proposal.toml: it is a proposal file",
		"network show alice.sig": "network file alice.sig: it is a signature file",
		"network sign network.toml expired.toml -o x --key admins/bob":   "expired",
		"network sign foreign.toml proposal.toml -o x --key admins/bob":  "network ID",
		"network sign network.toml network.toml -o x --key admins/bob":   "not a proposal file",
		"network sign network.toml alice.sig -o x --key admins/bob":      `kind is "signature"`,
		"network publish network.toml proposal.toml alice.sig alice.sig": "1 of the 3 administrators signed",
		"network publish network.toml proposal.toml alice.sig other.sig": "other.sig: it signs proposal",
	} {
		expectOperatorError(t, commandLine, expected)
	}
	if _, err := os.Stat("x"); err == nil {
		t.Error("a refused command wrote its output")
	}
}

func TestTransitionGivesVoteToRelayOfFileVersion3(t *testing.T) {
	released := generateVersion3MemberFiles(t)
	expectOperatorOutput(t, "keygen --role administrator -o alice", "alice.pub")
	requireNoOperatorError(t, os.Rename("keys/relay-0.pub", "late.pub"))
	expectOperatorOutput(t, "network upgrade --allow-missing -o upgraded.toml network.toml keys alice.pub", "non-voting")
	expectOperatorOutput(t, "network propose upgraded.toml --offline --add late.pub", "the votes of relay-0")
	chain, proposal, err := loadProposal("upgraded.toml", "proposal.toml")
	requireNoOperatorError(t, err)
	change, err := checkProposal(chain, proposal)
	requireNoOperatorError(t, err)
	if relay := change.Network.Relays[0]; relay.NonVoting || !relay.IdentityKey.Equal(released.Relays[0].IdentityKey) {
		t.Errorf("the next epoch has the relay %+v", relay)
	}
	expectOperatorOutput(t, "network propose upgraded.toml --offline -o unchanged.toml --retention 1d", "retention from")
}
