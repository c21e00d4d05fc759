package roster

import (
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"github.com/baltra/dasnet/internal/base/tomlfile"
)

// maxFileSize admits a roster of 400 members with over 1,500 links.
const maxFileSize = 64 << 20

// versionRange is the format version that is written, and the oldest one that is read.
type versionRange struct{ oldest, current int }

var (
	// publicFileVersions applies to network and member files.
	publicFileVersions = versionRange{oldest: 3, current: 4}
	// networkFileVersions adds the versions that only some networks need; see Network.getFileVersion.
	networkFileVersions = versionRange{oldest: publicFileVersions.oldest, current: 6}
	keyFileVersions     = versionRange{oldest: 2, current: 3}
)

// hexString holds raw bytes whose text form is hexadecimal. It is a struct
// because the TOML decoder assigns to string kinds without calling UnmarshalText.
type hexString struct{ raw string }

func newHexString(value []byte) hexString { return hexString{string(value)} }

func (h hexString) Bytes() []byte { return []byte(h.raw) }

func (h hexString) IsZero() bool { return h.raw == "" }

func (h hexString) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h.Bytes()), nil }

func (h *hexString) UnmarshalText(text []byte) error {
	value, err := hex.AppendDecode(nil, text)
	if err != nil {
		return errors.New("expected an even number of hexadecimal digits")
	}
	*h = newHexString(value)
	return nil
}

// loadFile parses the file at path; description names its kind in errors.
func loadFile[T any](description, path string, parse func([]byte) (T, error)) (value T, err error) {
	file, err := os.Open(path)
	if err != nil {
		return value, fmt.Errorf("%s: %w", description, err)
	}
	defer file.Close()
	data, err := io.ReadAll(io.LimitReader(file, maxFileSize+1))
	if err != nil {
		return value, fmt.Errorf("%s: %w", description, err)
	}
	if value, err = parse(data); err != nil {
		if actual := detectFileKind(path); actual != "" && !strings.HasSuffix(actual, description) {
			err = fmt.Errorf("it is a %s", actual)
		}
		return value, fmt.Errorf("%s %s: %w", description, path, err)
	}
	return value, nil
}

// decodeFile decodes data into target, whose version field is *version. A newer
// version is reported in preference to the unknown keys that it introduces.
func decodeFile(data []byte, target any, version *int, supported versionRange) error {
	if len(data) > maxFileSize {
		return fmt.Errorf("size exceeds the limit of %s", tomlfile.Size(maxFileSize))
	}
	err := tomlfile.Decode(data, target)
	switch {
	case *version > supported.current, *version != 0 && *version < supported.oldest && err == nil:
		return fmt.Errorf("unsupported version %d, expected %d to %d", *version, supported.oldest, supported.current)
	case *version == 0 && err == nil:
		return fmt.Errorf("missing \"version = %d\"", supported.current)
	}
	return err
}

func encodeFile(comment string, content any) ([]byte, error) {
	data, err := toml.Marshal(content)
	if err != nil {
		return nil, fmt.Errorf("encode TOML: %w", err)
	}
	return append([]byte("# "+comment+"\n"), data...), nil
}
