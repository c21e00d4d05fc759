package servicetest

import (
	"testing"

	"github.com/baltra/dasnet/internal/server/service"
)

// ReadMetric returns the value of a counter or gauge of runtime, or 0 if it is absent. A metric with a label needs labelValue.
func ReadMetric(t testing.TB, runtime *service.Runtime, name, labelValue string) float64 {
	t.Helper()
	families, err := runtime.Metrics.Gather()
	if err != nil {
		t.Fatal(err)
	}
	for _, family := range families {
		for _, metric := range family.GetMetric() {
			if labels := metric.GetLabel(); family.GetName() == name && (len(labels) == 0 || labels[0].GetValue() == labelValue) {
				return metric.GetCounter().GetValue() + metric.GetGauge().GetValue()
			}
		}
	}
	return 0
}

// CountDrops returns the value of dasnet_dropped_total for reason.
func CountDrops(t testing.TB, runtime *service.Runtime, reason string) int {
	t.Helper()
	return int(ReadMetric(t, runtime, "dasnet_dropped_total", reason))
}
