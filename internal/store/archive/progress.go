package archive

import (
	"context"
	"encoding/binary"
	"fmt"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/header"
)

const (
	progressVersion = 2
	encodedGapSize  = 8 + 8 + 1 + 8
	maxProgressSize = 32 << 20
)

// Progress accounts for every height in [1, NextHeight). Each writer's Progress is true by itself, and stays true
// while it ages, so writers that share an archive may overwrite each other's, and may write it rarely.
type Progress struct {
	NextHeight uint64
	Gaps       Gaps
}

func (a *Archive) formatProgressKey() string { return fmt.Sprintf("%x/progress", a.network.ID) }

// WriteProgress replaces the stored Progress.
func (a *Archive) WriteProgress(ctx context.Context, progress Progress) error {
	content := binary.BigEndian.AppendUint64([]byte{progressVersion}, progress.NextHeight)
	content = wire.AppendList(content, progress.Gaps, func(gap Gap, dst []byte) []byte {
		dst = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(dst, gap.First), gap.Last)
		return binary.BigEndian.AppendUint64(append(dst, byte(gap.State)), uint64(gap.DeniedAt))
	})
	return a.store.WriteObject(ctx, a.formatProgressKey(), wire.AppendChecksum(content))
}

// ReadProgress returns the stored Progress, or that of an empty archive with an error.
func (a *Archive) ReadProgress(ctx context.Context) (progress Progress, err error) {
	err = a.readRecord(ctx, a.formatProgressKey(), maxProgressSize, func(content []byte) (err error) {
		progress, err = decodeProgress(content)
		return err
	})
	if err != nil {
		return Progress{NextHeight: 1}, err
	}
	return progress, nil
}

func decodeProgress(content []byte) (Progress, error) {
	reader := wire.NewCheckedReader(content)
	version := reader.ReadUint8()
	progress := Progress{NextHeight: max(reader.ReadUint64(), 1)}
	var gaps []Gap
	switch version {
	case 1:
		gaps = wire.ReadList(reader, 8, func(reader *wire.Reader) Gap {
			height := reader.ReadUint64()
			return Gap{First: height, Last: height, State: StateSkipped}
		})
	case progressVersion:
		gaps = wire.ReadList(reader, encodedGapSize, func(reader *wire.Reader) Gap {
			return Gap{reader.ReadUint64(), reader.ReadUint64(), HeightState(reader.ReadUint8()), int64(reader.ReadUint64())}
		})
	default:
		reader.Fail(fmt.Errorf("version is %d, expected 1 or %d", version, progressVersion))
	}
	if progress.NextHeight > header.MaxHeight+1 {
		reader.Fail(fmt.Errorf("next height %d exceeds the highest height", progress.NextHeight))
	}
	for _, gap := range gaps {
		if gap.State > StateUnused {
			reader.Fail(fmt.Errorf("height %d has the unknown state %d", gap.First, gap.State))
		}
		gap.First, gap.Last = max(gap.First, 1), min(gap.Last, progress.NextHeight-1)
		progress.Gaps.Set(gap)
	}
	return progress, reader.Finish()
}
