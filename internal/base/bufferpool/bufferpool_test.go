package bufferpool

import "testing"

func TestGetRoundsUpToItsSizeClass(t *testing.T) {
	for range 2 {
		for size, expected := range map[int]int{0: 1024, 1024: 1024, 1025: 2048, 4 << 20: 4 << 20, 4<<20 + 1: 4<<20 + 1} {
			buffer := Get(size)
			if len(buffer.Bytes) != expected {
				t.Errorf("Get(%d) has length %d, expected %d", size, len(buffer.Bytes), expected)
			}
			buffer.Release()
		}
	}
}
