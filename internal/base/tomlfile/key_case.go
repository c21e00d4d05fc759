package tomlfile

import (
	"bytes"
	"fmt"

	"github.com/pelletier/go-toml/v2/unstable"
)

// requireLowercaseKeys exists because the decoder matches fields without regard to
// case, so a key in another case would silently replace an earlier value or table.
func requireLowercaseKeys(text []byte) error {
	var parser unstable.Parser
	for parser.Reset(text); parser.NextExpression(); {
		if key := findUppercaseKey(parser.Expression()); key != nil {
			return fmt.Errorf("line %d: unknown key %q; keys are lowercase", parser.Shape(key.Raw).Start.Line, key.Data)
		}
	}
	return parser.Error()
}

func findUppercaseKey(node *unstable.Node) *unstable.Node {
	if node.Kind == unstable.Key && !bytes.Equal(node.Data, bytes.ToLower(node.Data)) {
		return node
	}
	for children := node.Children(); children.Next(); {
		if key := findUppercaseKey(children.Node()); key != nil {
			return key
		}
	}
	return nil
}
