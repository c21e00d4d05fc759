package service

import (
	"maps"
	"slices"
)

// Share makes value, a pointer, visible to ListShared in every epoch of the process, until r is closed.
func (r *Runtime) Share(value any) { r.sharedValues.Store(value, r) }

// ListShared returns the shared values of type T, of which each epoch has at most one, from the latest epoch to the earliest.
func ListShared[T any](host *Host) (values []T) {
	valuesByEpoch := map[uint32]T{}
	for value, owner := range host.sharedValues.Range {
		if typed, isMatch := value.(T); isMatch {
			valuesByEpoch[owner.(*Runtime).Epoch.number] = typed
		}
	}
	for _, number := range slices.Backward(slices.Sorted(maps.Keys(valuesByEpoch))) {
		values = append(values, valuesByEpoch[number])
	}
	return values
}

func (r *Runtime) deleteSharedValues() {
	for value := range r.sharedValues.Range {
		r.sharedValues.CompareAndDelete(value, r)
	}
}
