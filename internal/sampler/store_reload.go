package sampler

import "github.com/baltra/dasnet/internal/protocol/header"

// ReloadStore adds the records that another node has stored since Suspend, so that its final verdicts stay final.
// The next Advance reports them.
func (s *Sampler) ReloadStore() error {
	defer s.reportLoadedVerdicts(s.collectStatuses())
	keys, err := s.loadBlocks()
	if err == nil {
		s.loadExternalChanges(keys)
	}
	return err
}

// IsObsoleteWrite reports whether write, which has failed, would now remove a record that may hold a final verdict
// and store none instead. Call it after ReloadStore. The node deletes an expired record again.
func (s *Sampler) IsObsoleteWrite(write Write) bool {
	if !IsBlockKey(write.Key) || s.hasFinalStatus(write.Key, write.Value) {
		return false
	}
	stored, err := s.Store.Get(write.Key)
	return err != nil || s.hasFinalStatus(write.Key, stored)
}

func (s *Sampler) hasFinalStatus(key string, value []byte) bool {
	record, err := s.decodeRecord(key, value)
	return err == nil && Status(record.Status&^statusFlags) != StatusUnknown
}

func (s *Sampler) collectStatuses() map[header.Hash]Status {
	statuses := map[header.Hash]Status{}
	for hash, b := range s.blocks {
		statuses[hash] = b.status
	}
	return statuses
}

// reportLoadedVerdicts reports the verdicts that differ from previous, and closes their heights.
func (s *Sampler) reportLoadedVerdicts(previous map[header.Hash]Status) {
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
}
