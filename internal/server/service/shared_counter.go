package service

import (
	"errors"

	"github.com/prometheus/client_golang/prometheus"
)

// GetSharedCounter returns the process's counter with options, and registers it at the first call.
// Unlike the metrics of a Runtime, it includes the events of retained epochs, so that they fire alerts too.
func (h *Host) GetSharedCounter(options prometheus.CounterOpts) prometheus.Counter {
	counter := prometheus.NewCounter(options)
	var registered prometheus.AlreadyRegisteredError
	if err := h.Metrics.Register(counter); errors.As(err, &registered) {
		return registered.ExistingCollector.(prometheus.Counter)
	} else if err != nil {
		panic(err)
	}
	return counter
}
