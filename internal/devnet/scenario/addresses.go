package scenario

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io/fs"
	"net/netip"
	"os"
	"path/filepath"

	"github.com/baltra/dasnet/internal/devnet/history"
)

// ConnectionsFilePattern matches the files, beside the history, that hold one Connection per line.
const ConnectionsFilePattern = "connections-*.jsonl"

// addressRangeCount is the number of /12 ranges in use: 127.16.0.0 to 127.239.255.255.
const addressRangeCount = 14

// GetLightAddress returns the loopback source address of a light node. The low
// 20 bits are lightIndex.
func GetLightAddress(lightIndex, addressChangeCount int) netip.Addr {
	rangeIndex := 1 + addressChangeCount%addressRangeCount
	return netip.AddrFrom4([4]byte{127, byte(rangeIndex<<4 | lightIndex>>16), byte(lightIndex >> 8), byte(lightIndex)})
}

// Connection is the ground truth of which light node opened a socket.
type Connection struct {
	Time          history.Time    `json:"time"`
	Light         history.LightID `json:"light"`
	LocalAddress  string          `json:"local"`
	RemoteAddress string          `json:"remote"`
}

// LoadConnections reads every connections file below directory. It ignores an
// incomplete last line, which a killed process may leave.
func LoadConnections(directory string) ([]Connection, error) {
	var connections []Connection
	err := filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		if matched, _ := filepath.Match(ConnectionsFilePattern, entry.Name()); !matched {
			return nil
		}
		content, err := os.ReadFile(path)
		for line := range bytes.Lines(content[:bytes.LastIndexByte(content, '\n')+1]) {
			var connection Connection
			if err := json.Unmarshal(line, &connection); err != nil {
				return fmt.Errorf("%s: %w", path, err)
			}
			connections = append(connections, connection)
		}
		return err
	})
	return connections, err
}
