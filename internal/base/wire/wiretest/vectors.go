// Package wiretest compares encodings with committed test vectors.
package wiretest

import (
	"bytes"
	"encoding/json"
	"flag"
	"os"
	"testing"
)

const vectorPath = "testdata/vectors.json"

var updateVectors = flag.Bool("update-vectors", false, "rewrite "+vectorPath)

// CheckVectors fails the test unless testdata/vectors.json is the JSON form of vectors.
func CheckVectors(t *testing.T, vectors any) {
	t.Helper()
	encoded, err := json.MarshalIndent(vectors, "", "  ")
	if err == nil && *updateVectors {
		err = os.WriteFile(vectorPath, encoded, 0o644)
	}
	if err != nil {
		t.Fatal(err)
	}
	if expected, err := os.ReadFile(vectorPath); !bytes.Equal(encoded, expected) {
		t.Errorf("encodings differ from %s (read error %v); a format change needs a new version and -update-vectors", vectorPath, err)
	}
}
