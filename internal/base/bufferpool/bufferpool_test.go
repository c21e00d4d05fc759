package bufferpool

import "testing"

func TestGetRoundsUpToItsSizeClass(t *testing.T) {
	for range 2 {
		for size, expected := range map[int]int{0: 1024, 1024: 1024, 1025: 1280, 2048: 2048, 17600: 20480, 4 << 20: 4 << 20, 4<<20 + 1: 4<<20 + 1} {
			buffer := Get(size)
			if len(buffer.Bytes) != expected {
				t.Errorf("Get(%d) has length %d, expected %d", size, len(buffer.Bytes), expected)
			}
			buffer.Release()
		}
	}
}

func TestExactBufferRegainsItsLengthForTheNextUser(t *testing.T) {
	exact := GetExact(3000)
	if len(exact.Bytes) != 3000 {
		t.Fatalf("length %d, expected 3000", len(exact.Bytes))
	}
	exact.Release()
	if length := len(Get(3050).Bytes); length != 3072 {
		t.Errorf("length %d, expected 3072", length)
	}
}
