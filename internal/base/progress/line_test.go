package progress

import (
	"io"
	"strings"
	"testing"
)

func TestLineOverwritesAndErasesItsText(t *testing.T) {
	var output strings.Builder
	line := &Line{output: &output}
	line.SetText("connecting")
	if _, err := io.ReadAll(line.TrackUpload(strings.NewReader("abc"), "ok")); err != nil {
		t.Fatal(err)
	}
	line.Clear()
	line.SetText("ignored")
	if expected := "\rconnecting\rsent 3 B  \rsent 3 B, ok\r            \r"; output.String() != expected {
		t.Errorf("output is %q, expected %q", output.String(), expected)
	}
}

func TestLineWritesNothingWithoutTerminal(t *testing.T) {
	var output strings.Builder
	line := NewLine(&output)
	line.SetText("connecting")
	line.Clear()
	if output.Len() != 0 {
		t.Errorf("output is %q, expected none", output.String())
	}
}
