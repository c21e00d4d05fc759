package service

import (
	"log/slog"
	"sync"
)

// Reloader holds what a node reads again on SIGHUP. Its zero value has nothing to reload.
type Reloader struct {
	mutex   sync.Mutex
	reloads map[string]func() error
}

// Register adds reload, which must leave the previous state in place if it fails.
func (r *Reloader) Register(subject string, reload func() error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.reloads == nil {
		r.reloads = map[string]func() error{}
	}
	r.reloads[subject] = reload
}

// Reload calls every registered function and logs its result.
func (r *Reloader) Reload(logger *slog.Logger) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.reloads) == 0 {
		logger.Info("nothing to reload; restart the node to apply a change of its files")
	}
	for subject, reload := range r.reloads {
		if err := reload(); err != nil {
			logger.Error("reload failed, the previous value stays in use", "subject", subject, "error", err)
		} else {
			logger.Info("reloaded", "subject", subject)
		}
	}
}
