package tomlfile

import (
	"strings"
	"testing"
	"time"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"
)

type document struct {
	Name  string
	Size  Size
	Table struct{ Interval Duration }
}

const documentText = "# Comment\nname = \"\"\"é\nb\"\"\"\nsize = 4096\n[table]\ninterval = '1d12h'\n"

func TestDecodeAcceptsFilesSavedOnWindows(t *testing.T) {
	expected := document{Name: "é\nb", Size: 4096}
	expected.Table.Interval = Duration(36 * time.Hour)
	for _, charset := range []encoding.Encoding{
		unicode.UTF8, unicode.UTF8BOM, unicode.UTF16(unicode.LittleEndian, unicode.UseBOM), unicode.UTF16(unicode.BigEndian, unicode.UseBOM),
	} {
		for _, lineEnding := range []string{"\n", "\r\n"} {
			data, err := charset.NewEncoder().String(strings.ReplaceAll(documentText, "\n", lineEnding))
			if err != nil {
				t.Fatal(err)
			}
			var decoded document
			if err := Decode([]byte(data), &decoded); err != nil || decoded != expected {
				t.Errorf("%s with %q: decoded %+v (error %v), expected %+v", charset, lineEnding, decoded, err, expected)
			}
		}
	}
}

func TestDecodeErrorNamesLineAndCause(t *testing.T) {
	for text, expectedParts := range map[string][]string{
		"other = 1\n[table]\ninterva = '1s'": {`line 1: unknown key "other"`, `line 3: unknown key "table.interva"`},
		"\nsize = '8 blocks'":                {"line 2", `invalid size "8 blocks"`},
		"size = '-1'":                        {"invalid size"},
		"[table]\ninterval = '5'":            {"line 2", `invalid duration "5"`},
		"name = 'a'\nname = 'b'":             {"line 2", "name"},
		"size = -1":                          {"line 1", "invalid size"},
		"[table]\ninterval = 5":              {"line 2", `invalid duration "5"`},
		"[table.interval]\nunit = 's'":       {"invalid duration"},
		"\n\nname = 7":                       {"line 3", "name", "integer as a value of type string"},
	} {
		err := Decode([]byte(text), new(document))
		for _, expected := range expectedParts {
			if err == nil || !strings.Contains(err.Error(), expected) {
				t.Errorf("Decode(%q) returned %v, expected it to contain %q", text, err, expected)
			}
		}
	}
}

func TestDecodeErrorNamesCharacterOfFile(t *testing.T) {
	for text, expected := range map[string]string{
		"name =\u00a0'a'":       "U+00A0 (replace it with an ordinary space)",
		"name\u00a0= 'a'":       "U+00A0",
		"# é\n\u00a0name = 'a'": "U+00A0",
		"name = 'é'\u00a0":      "U+00A0",
		"name = “a”":            "U+201C '“'",
		`name = "\“"`:           "U+201C '“'",
		"name = 'caf\xe9'":      "byte 0xe9 (save the file as UTF-8)",
		"name = \x93a\x94":      "byte 0x93",
	} {
		err := Decode([]byte(text), new(document))
		if err == nil || !strings.Contains(err.Error(), expected) || strings.ContainsAny(err.Error(), "Ââ") {
			t.Errorf("Decode(%q) returned %v, expected it to name only %s", text, err, expected)
		}
	}
}

func TestSizeText(t *testing.T) {
	for text, expected := range map[string]string{"0": "0B", "4096": "4KiB", "8mib": "8MiB", "1.5 MB": "1500000B", "0.5GiB": "512MiB"} {
		var size Size
		if err := size.Set(text); err != nil || size.String() != expected {
			t.Errorf("size %q is %s (error %v), expected %s", text, size, err, expected)
		}
	}
	for _, text := range []string{"", "-1", "1,5MB", "MiB", "9EiB"} {
		if new(Size).Set(text) == nil {
			t.Errorf("size %q was accepted", text)
		}
	}
}

func TestDurationText(t *testing.T) {
	for text, expected := range map[string]string{"0": "0s", "250ms": "250ms", "168h": "7d", "1d12h": "36h", "-1d30m": "-24h30m", "600s": "10m"} {
		var duration Duration
		if err := duration.Set(text); err != nil || duration.String() != expected {
			t.Errorf("duration %q is %s (error %v), expected %s", text, duration, err, expected)
		}
	}
	for _, text := range []string{"", "5", "d", "1.5d", "1d-1h", "1d5", "999999d"} {
		if new(Duration).Set(text) == nil {
			t.Errorf("duration %q was accepted", text)
		}
	}
}

func FuzzDecodedUnitsSurviveFormatting(f *testing.F) {
	f.Add([]byte(documentText))
	f.Fuzz(func(t *testing.T, data []byte) {
		var decoded document
		if Decode(data, &decoded) != nil {
			return
		}
		parsed := document{Name: decoded.Name}
		if parsed.Size.Set(decoded.Size.String()) != nil || parsed.Table.Interval.Set(decoded.Table.Interval.String()) != nil || parsed != decoded {
			t.Errorf("%+v became %+v after formatting and parsing", decoded, parsed)
		}
	})
}
