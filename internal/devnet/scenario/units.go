package scenario

import (
	"fmt"
	"math"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"

	"github.com/baltra/dasnet/internal/base/tomlfile"
)

// Duration is a duration written as a string such as "1.5s".
type Duration = tomlfile.Duration

// Size is a number of bytes, written as an integer or as a string such as "8MiB".
type Size = tomlfile.Size

// Bandwidth is a rate in bits per second, written as a string such as "5Mbit/s".
type Bandwidth int64

// MarshalText implements encoding.TextMarshaler.
func (bandwidth Bandwidth) MarshalText() ([]byte, error) {
	return fmt.Appendf(nil, "%dbit/s", int64(bandwidth)), nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (bandwidth *Bandwidth) UnmarshalText(text []byte) error {
	value, unit, err := humanize.ParseSI(string(text))
	if err != nil || unit != "bit/s" || value < 0 || value > 1e15 {
		return fmt.Errorf("invalid bandwidth %q, expected a value such as 5Mbit/s", text)
	}
	*bandwidth = Bandwidth(value)
	return nil
}

// Fraction is a ratio, written as a number or as a string such as "1/3" or "30%".
type Fraction float64

// MarshalText implements encoding.TextMarshaler.
func (fraction Fraction) MarshalText() ([]byte, error) {
	return fmt.Append(nil, float64(fraction)), nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (fraction *Fraction) UnmarshalText(text []byte) error {
	numeratorText, denominatorText, found := strings.Cut(strings.Replace(string(text), "%", "/100", 1), "/")
	if !found {
		denominatorText = "1"
	}
	numerator, numeratorErr := strconv.ParseFloat(numeratorText, 64)
	denominator, denominatorErr := strconv.ParseFloat(denominatorText, 64)
	if numeratorErr != nil || denominatorErr != nil || denominator <= 0 {
		return fmt.Errorf("invalid fraction %q, expected a value such as 0.3, \"1/3\" or \"30%%\"", text)
	}
	*fraction = Fraction(numerator / denominator)
	return nil
}

// computeCount returns fraction x total under the rounding mode of GroupSpec.Round.
func (fraction Fraction) computeCount(total int, round string) (int, error) {
	const tolerance = 1e-9 // Absorbs the representation error of values such as 1/3.
	exact := float64(fraction) * float64(total)
	switch round {
	case "", "down":
		return int(math.Floor(exact + tolerance)), nil
	case "up":
		return int(math.Ceil(exact - tolerance)), nil
	case "below":
		return max(0, int(math.Ceil(exact-tolerance))-1), nil
	}
	return 0, fmt.Errorf("unknown round %q, expected down, up or below", round)
}
