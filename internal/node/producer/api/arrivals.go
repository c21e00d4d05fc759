package api

import (
	"sync"
	"time"

	"github.com/baltra/dasnet/internal/node/producer/blocklog"
)

// arrivalCount is the number of latest heights whose arrival times are kept.
const arrivalCount = 1024

// arrivalLog holds, in memory only, when each recent block was first submitted. The zero value is empty.
type arrivalLog struct {
	mutex    sync.Mutex
	arrivals [arrivalCount]arrival // By height modulo arrivalCount.
}

type arrival struct {
	id   blocklog.ID
	time time.Time
}

// recordArrival keeps the earliest of a block's repeated submissions.
func (l *arrivalLog) recordArrival(id blocklog.ID, arrivedAt time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if entry := &l.arrivals[id.Height%arrivalCount]; entry.id != id || arrivedAt.Before(entry.time) {
		*entry = arrival{id, arrivedAt}
	}
}

// findArrival returns the zero time if id is not in the log.
func (l *arrivalLog) findArrival(id blocklog.ID) time.Time {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if entry := l.arrivals[id.Height%arrivalCount]; entry.id == id {
		return entry.time.UTC()
	}
	return time.Time{}
}
