package process

import (
	"os"
	"regexp"
)

// fatalLinePattern matches the line with which a dasnet process explains its exit.
var fatalLinePattern = regexp.MustCompile(`(?m)^(dasnet|panic|fatal error): .*`)

// ReadFatalLine returns the last explanation of an exit in the log at logPath, or nil.
func ReadFatalLine(logPath string) []byte {
	content, _ := os.ReadFile(logPath) // Without the log, the caller has the exit status alone.
	lines := fatalLinePattern.FindAll(content, -1)
	if len(lines) == 0 {
		return nil
	}
	return lines[len(lines)-1]
}
