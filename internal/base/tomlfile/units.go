package tomlfile

import (
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/pelletier/go-toml/v2"
	"github.com/pelletier/go-toml/v2/unstable"
)

// Size is a non-negative byte count, written as "8MiB", "1.5 MB" or "4096".
// KiB, MiB and GiB are powers of 1024; KB, MB and GB are powers of 1000.
// *Size is a flag.Value and a pflag.Value.
type Size int64

// String returns the exact size in the largest binary unit that divides it.
func (s Size) String() string {
	unit := "B"
	for _, larger := range []string{"KiB", "MiB", "GiB", "TiB"} {
		if s == 0 || s%1024 != 0 {
			break
		}
		s, unit = s/1024, larger
	}
	return strconv.FormatInt(int64(s), 10) + unit
}

// Set parses text.
func (s *Size) Set(text string) error {
	// The parser computes in float64, which is exact below 2^53.
	byteCount, err := humanize.ParseBytes(text)
	if err != nil || byteCount >= 1<<53 || strings.Contains(text, ",") {
		return fmt.Errorf("invalid size %q: expected a byte count such as 4096, 64KiB or 8MiB", text)
	}
	*s = Size(byteCount)
	return nil
}

// Type names the value in command-line help.
func (*Size) Type() string { return "size" }

// MarshalText implements encoding.TextMarshaler.
func (s Size) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Size) UnmarshalText(text []byte) error { return s.Set(string(text)) }

// UnmarshalTOML parses a TOML string or number as Set does.
func (s *Size) UnmarshalTOML(value []byte) error { return setFromTOML(value, s.Set) }

// setFromTOML passes an encoded TOML value to set. The decoder itself would
// store a bare integer unchecked, and a duration without a unit as nanoseconds.
func setFromTOML(value []byte, set func(text string) error) error {
	var document struct{ Value any }
	if err := toml.Unmarshal(append([]byte("Value = "), value...), &document); err != nil {
		return set(string(value)) // A table, whose text is not a slice of the document.
	}
	text := fmt.Sprint(document.Value)
	if number, isFloat := document.Value.(float64); isFloat {
		text = strconv.FormatFloat(number, 'f', -1, 64)
	}
	if err := set(text); err != nil {
		return unstable.NewParserError(value, "%s", err) // The decoder adds the line of value.
	}
	return nil
}

// Duration is a time.Duration whose text may begin with a whole number of
// 24-hour days: "250ms", "-1h30m", "7d", "1d12h".
// *Duration is a flag.Value and a pflag.Value.
type Duration time.Duration

const day = Duration(24 * time.Hour)

// String returns the exact duration without trailing zero units.
func (d Duration) String() string {
	if d != 0 && d%day == 0 {
		return strconv.FormatInt(int64(d/day), 10) + "d"
	}
	text := time.Duration(d).String()
	for _, suffix := range []string{"m0s", "h0m"} {
		if strings.HasSuffix(text, suffix) {
			text = text[:len(text)-2]
		}
	}
	return text
}

// Set parses text.
func (d *Duration) Set(text string) error {
	value, ok := parseDuration(text)
	if !ok {
		return fmt.Errorf("invalid duration %q: expected a number with a unit such as 250ms, 5m or 7d", text)
	}
	*d = value
	return nil
}

func parseDuration(text string) (Duration, bool) {
	magnitude, negative := strings.CutPrefix(text, "-")
	dayText, remainderText, hasDays := strings.Cut(magnitude, "d")
	if !hasDays {
		value, err := time.ParseDuration(text)
		return Duration(value), err == nil
	}
	dayCount, dayErr := strconv.ParseUint(dayText, 10, 64)
	// The prefix admits an empty remainder and refuses a second sign.
	remainder, err := time.ParseDuration("0s" + remainderText)
	if dayErr != nil || err != nil || dayCount > uint64((math.MaxInt64-Duration(remainder))/day) {
		return 0, false
	}
	value := Duration(dayCount)*day + Duration(remainder)
	if negative {
		value = -value
	}
	return value, true
}

// Type names the value in command-line help.
func (*Duration) Type() string { return "duration" }

// MarshalText implements encoding.TextMarshaler.
func (d Duration) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Duration) UnmarshalText(text []byte) error { return d.Set(string(text)) }

// UnmarshalTOML parses a TOML string or number as Set does.
func (d *Duration) UnmarshalTOML(value []byte) error { return setFromTOML(value, d.Set) }
