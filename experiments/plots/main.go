// Command plots draws the figures of docs/performance.md as SVG from the devnet's report files.
//
//	go build -C experiments -o /tmp/plots ./plots
//	/tmp/plots blocks before=old.json after=new.json > blocks.svg
//	/tmp/plots capacity after=10000.json after=20000.json after=40000.json > capacity.svg
//
// Each argument is LABEL=FILE. "blocks" draws one line per file, and "capacity" one line per label.
package main

import (
	"errors"
	"fmt"
	"io"
	"os"
)

var errUsage = errors.New("usage: plots blocks|capacity LABEL=REPORT_FILE... > FILE.svg")

func main() {
	if err := writeFigure(os.Stdout, os.Args[1:]); err != nil {
		fmt.Fprintln(os.Stderr, "plots:", err)
		os.Exit(1)
	}
}

func writeFigure(output io.Writer, arguments []string) error {
	figures := map[string]func([]run) []panel{"blocks": buildBlockPanels, "capacity": buildCapacityPanels}
	if len(arguments) < 2 || figures[arguments[0]] == nil {
		return errUsage
	}
	var runs []run
	for _, argument := range arguments[1:] {
		loaded, err := loadRun(argument)
		if err != nil {
			return err
		}
		runs = append(runs, loaded)
	}
	return writeSVG(output, figures[arguments[0]](runs))
}
