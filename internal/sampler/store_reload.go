package sampler

import "github.com/baltra/dasnet/internal/protocol/header"

// ReloadStore adds the records that another node has stored since Suspend, so that its final verdicts stay final.
// The next Advance reports them.
func (s *Sampler) ReloadStore() error {
	previous := map[header.Hash]Status{}
	for hash, b := range s.blocks {
		previous[hash] = b.status
	}
	if err := s.loadBlocks(); err != nil {
		return err
	}
	for _, verdict := range s.ListVerdicts() {
		if verdict.Status != previous[verdict.HeaderHash] {
			s.output.Verdicts = append(s.output.Verdicts, verdict)
		}
	}
	for height := range s.openHeights {
		if s.getHeightStatus(height) == StatusAvailable {
			delete(s.openHeights, height)
		}
	}
	s.updateAvailableThrough()
	return nil
}
