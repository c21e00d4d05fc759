package relay

import (
	"net"
	"slices"
	"testing"
	"testing/synctest"
)

type recordingListener struct {
	net.Listener
	events chan<- string
}

func (l recordingListener) Accept() (net.Conn, error) {
	l.events <- "accept"
	return nil, net.ErrClosed
}

func TestAcceptFollowsTheWaitingRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		semaphore, events := make(clientSemaphore, 1), make(chan string, 2)
		running, waiting := clientPermit{semaphore: semaphore}, clientPermit{semaphore: semaphore}
		running.acquire()
		go func() {
			waiting.acquire()
			events <- "request"
			waiting.release()
		}()
		synctest.Wait()
		go func() { _, _ = yieldingListener{recordingListener{events: events}, semaphore}.Accept() }()
		synctest.Wait()
		running.release()
		if actual, expected := []string{<-events, <-events}, []string{"request", "accept"}; !slices.Equal(actual, expected) {
			t.Errorf("order is %v, expected %v", actual, expected)
		}
	})
}
