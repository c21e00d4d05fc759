package relay

import (
	"net"
	"runtime"
)

// clientSemaphore gives light nodes' requests a lower priority than other relays' frames. Go schedules goroutines in
// turn, so a thousand runnable clients would delay each frame and each lock by a whole round, and beacons by seconds.
type clientSemaphore chan struct{}

func newClientSemaphore() clientSemaphore {
	return make(clientSemaphore, max(1, runtime.GOMAXPROCS(0)/2))
}

// clientPermit is one goroutine's use of a clientSemaphore. It must be released before any wait for the client.
type clientPermit struct {
	semaphore clientSemaphore
	isHeld    bool
}

func (p *clientPermit) acquire() {
	if !p.isHeld {
		p.semaphore <- struct{}{}
		p.isHeld = true
	}
}

func (p *clientPermit) release() {
	if p.isHeld {
		<-p.semaphore
		p.isHeld = false
	}
}

// yieldingListener starts one handshake per round of the scheduler, and only after the requests that are already waiting.
type yieldingListener struct {
	net.Listener
	semaphore clientSemaphore
}

func (l yieldingListener) Accept() (net.Conn, error) {
	permit := clientPermit{semaphore: l.semaphore}
	permit.acquire()
	permit.release()
	runtime.Gosched()
	return l.Listener.Accept()
}
