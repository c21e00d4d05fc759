package adversary

import (
	"strings"
	"testing"

	"github.com/baltra/dasnet/internal/devnet/adversary/attack"
	"github.com/baltra/dasnet/internal/devnet/scenario"
)

func compileBuiltIn(t *testing.T, name string, lightCount int) *scenario.Timeline {
	t.Helper()
	loaded, err := scenario.Load(name)
	if err != nil {
		t.Fatal(err)
	}
	network := &loaded.Network
	network.StorageCount, network.RelayCount, network.LightCount, network.BlockSize = 200, 64, lightCount, 8<<20
	timeline, err := loaded.Compile("test")
	if err != nil {
		t.Fatalf("%s: %v", name, err)
	}
	return timeline
}

func TestBuiltInScenariosAreValidAtReferenceLoad(t *testing.T) {
	for _, name := range scenario.ListBuiltInNames() {
		if err := Validate(compileBuiltIn(t, name, 50_000)); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestSamplingScenarioPoolsJustEnoughVerdicts(t *testing.T) {
	for _, lightCount := range []int{500, 2000, 50_000} {
		verdictCount := 0
		for _, block := range compileBuiltIn(t, "withhold-all-collude", lightCount).Blocks {
			if block.Behavior == attack.WithholdAllCollude {
				verdictCount += lightCount
			}
		}
		if verdictCount != 100_000 {
			t.Errorf("%d light nodes pool %d verdicts, expected 100000", lightCount, verdictCount)
		}
	}
}

func TestColludingStorageVariantKeepsItsBase(t *testing.T) {
	base, variant := compileBuiltIn(t, "bad-encoding", 100), compileBuiltIn(t, "bad-encoding-colluding-storage", 100)
	if len(variant.Blocks) != len(base.Blocks) || len(variant.Events) != len(base.Events) || variant.Name == base.Name {
		t.Errorf("variant %q has %d blocks and %d events, expected %d and %d", variant.Name, len(variant.Blocks),
			len(variant.Events), len(base.Blocks), len(base.Events))
	}
	for index := range base.Network.StorageCount {
		node := scenario.Node{Role: scenario.RoleStorage, Index: index}
		if base.IsMalicious(node) || !variant.IsMalicious(node) {
			t.Fatalf("expected %v to collude only in the variant", node)
		}
	}
}

func TestValidateNamesInvalidValue(t *testing.T) {
	for content, expected := range map[string]string{
		`block = [{behavior = "misspelled"}]`:                             `block 1: unknown behavior "misspelled"`,
		`block = [{behavior = "withhold", options = {defect = "row"}}]`:   `does not accept option "defect"`,
		`block = [{behavior = "bad-encoding", options = {quadrant = 4}}]`: `option "quadrant" has value 4`,
		`block = [{behavior = "huge-height", options = {height = 0}}]`:    `height 0 out of range`,
		`group = [{name = "a", role = "storage", behavior = "flood"}]`:    `unknown behavior "flood" for role storage`,
		`group = [{name = "a", role = "light", collude = true}]`:          `unknown behavior "" for role light`,

		`group = [{name = "a", role = "relay", behavior = "obstruct", options = {share = 2}}]`: `share 2 out of range`,
	} {
		parsed, err := scenario.Parse([]byte(content))
		if err != nil {
			t.Fatal(err)
		}
		timeline, err := parsed.Compile("test")
		if err != nil {
			t.Fatal(err)
		}
		if err := Validate(timeline); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s: error %v, expected %q", content, err, expected)
		}
	}
}
