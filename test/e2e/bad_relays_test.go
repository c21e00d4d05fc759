//go:build unix

package e2e

import "testing"

func TestVerdictsArriveWhileAThirdOfRelaysObstruct(t *testing.T) {
	t.Parallel()
	path := writeTestFile(t, "obstruction.toml", `
		require = ["no-block-missed"]
		settle = "60s"
		group = [
		  { name = "dropping", role = "relay", indices = [0], behavior = "obstruct" },
		  { name = "corrupting", role = "relay", indices = [1], behavior = "obstruct", options.method = "corrupt" },
		]
		block = [{ count = 14 }] # Three classes are renewed.`)
	result := runScenario(t, path, smallNetwork...)
	requireAllAvailable(t, result, 14)
	// A node that learns of the block late reports no "unknown", so only the latency shows the delay.
	if first := result.Blocks[0]; first.VerdictMax < 2000 {
		t.Errorf("the attack delayed no verdict: %v", first)
	}
}

func TestFirstRenewedCircuitsDeceiveNoNode(t *testing.T) {
	t.Parallel()
	path := writeTestFile(t, "renewed.toml", `
		settle = "6s"
		group = [
		  { name = "colluding-storage", role = "storage", collude = true },
		  { name = "colluding-relays", role = "relay", collude = true },
		  { name = "later", role = "light", fraction = "95%", offline = true },
		]
		event = [{ after_block = 5, at = "1s", action = "join", group = "later" }]
		block = [
		  { count = 5, every = "200ms" },
		  { count = 43, gap = "3s", every = "300ms" },
		  { behavior = "partial-disclosure", gap = "3s", options.disclosure = "60%" }, # An eighth of the circuits.
		]`)
	attacked := runScenario(t, path, withSmallNetwork("--light", "100", "--share-signature-checks")...).Blocks[48]
	if 2*attacked.Reporting < attacked.LightNodes || attacked.EverAvailable != 0 {
		t.Errorf("%d nodes reported a verdict, expected \"unknown\" from most: %v", attacked.Reporting, attacked)
	}
}

func TestPrunedBlockIsNotAvailableFromColluders(t *testing.T) {
	t.Parallel()
	flags := withSmallNetwork("--light", "60")
	if offered := runScenario(t, "pruned-block-offered", flags...).Blocks[1]; offered.Reporting == 0 {
		t.Errorf("no node was offered %v", offered)
	}
}

func TestBlockThatIsRenewedOnlyOnRelaysIsNotAvailable(t *testing.T) {
	t.Parallel()
	if offered := runScenario(t, "pruned-block-renewed", withSmallNetwork("--light", "60")...).Blocks[1]; offered.Reporting == 0 {
		t.Errorf("no node was offered %v", offered)
	}
}
