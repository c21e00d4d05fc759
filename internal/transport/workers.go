package transport

import (
	"sync"
)

// maxIdleWorkerCount bounds the goroutines that a workerPool keeps without work.
const maxIdleWorkerCount = 4

// workerPool starts tasks in the order submitted, on as few goroutines as possible. A task may block:
// a spare worker is runnable whenever tasks wait. A goroutine per link would have a cold stack, which each
// garbage collection scans and shrinks. See journal/dispersal-costs.md.
type workerPool struct {
	goroutines *sync.WaitGroup
	// done ends the idle workers.
	done <-chan struct{}
	// wakeSignal is unbuffered, and idle workers receive from it.
	wakeSignal chan struct{}
	// Unless it is 0, each backlogLimit waiting tasks wake another worker, which the Go scheduler runs next.
	// The spare may be queued behind all the goroutines that submit tasks.
	backlogLimit int

	mutex     sync.Mutex
	tasks     []*serialTask
	hasSpare  bool // a worker was woken or created, and has not taken a task yet
	idleCount int
}

func (p *workerPool) submitTask(task *serialTask) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.tasks = append(p.tasks, task)
	if p.backlogLimit > 0 && len(p.tasks)%p.backlogLimit == 0 {
		p.hasSpare = false
	}
	p.ensureSpareLocked()
}

func (p *workerPool) ensureSpareLocked() {
	if p.hasSpare || len(p.tasks) == 0 {
		return
	}
	p.hasSpare = true
	select {
	case p.wakeSignal <- struct{}{}:
	default:
		p.goroutines.Go(p.runWorker)
	}
}

func (p *workerPool) runWorker() {
	p.mutex.Lock()
	for {
		for p.hasSpare = false; len(p.tasks) > 0; p.mutex.Lock() {
			task := p.tasks[0]
			p.tasks[0], p.tasks = nil, p.tasks[1:]
			p.ensureSpareLocked()
			p.mutex.Unlock()
			task.runWhileTriggered()
		}
		if p.idleCount == maxIdleWorkerCount {
			p.mutex.Unlock()
			return
		}
		p.idleCount++
		p.mutex.Unlock()
		select {
		case <-p.done:
			return
		case <-p.wakeSignal:
		}
		p.mutex.Lock()
		p.idleCount--
	}
}

// serialTask calls run on pool at least once after each trigger, and never concurrently.
type serialTask struct {
	pool *workerPool
	run  func()

	mutex                               sync.Mutex
	isTriggered, isSubmitted, isStopped bool
	submissions                         sync.WaitGroup
}

func (t *serialTask) trigger() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.isStopped {
		return
	}
	t.isTriggered = true
	if !t.isSubmitted {
		t.isSubmitted = true
		t.submissions.Add(1)
		t.pool.submitTask(t)
	}
}

func (t *serialTask) runWhileTriggered() {
	defer t.submissions.Done()
	for t.consumeTrigger() {
		t.run()
	}
}

func (t *serialTask) consumeTrigger() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.isSubmitted, t.isTriggered = t.isTriggered, false
	return t.isSubmitted
}

// stop ignores later triggers, and waits for the calls that earlier ones caused.
func (t *serialTask) stop() {
	t.mutex.Lock()
	t.isStopped = true
	t.mutex.Unlock()
	t.submissions.Wait()
}
