package report

import "github.com/baltra/dasnet/internal/devnet/history"

// Machine divides the cores of all hosts during the load into shares between 0 and 1.
type Machine struct {
	CoreCount   int     `json:"core_count"`
	DevnetShare float64 `json:"devnet_share"`
	// OtherShare went to processes outside the devnet and to the kernel's own threads.
	OtherShare float64 `json:"other_share"`
	// StealShare was withheld by a hypervisor.
	StealShare float64 `json:"steal_share"`
	IdleShare  float64 `json:"idle_share"`
}

// measureMachine requires samples in time order.
func measureMachine(samples []history.MachineSample) (machine Machine) {
	var coreSeconds, devnetSeconds, stealSeconds, idleSeconds float64
	latest := map[string]history.MachineSample{}
	for _, sample := range samples {
		if previous := latest[sample.Host]; previous.PID == sample.PID {
			coreSeconds += float64(sample.CoreCount) * sample.Time.Sub(previous.Time).Seconds()
			devnetSeconds += sample.DevnetSeconds - previous.DevnetSeconds
			stealSeconds += sample.StealSeconds - previous.StealSeconds
			idleSeconds += sample.IdleSeconds - previous.IdleSeconds
		}
		latest[sample.Host] = sample
	}
	if coreSeconds == 0 {
		return machine
	}
	for _, sample := range latest {
		machine.CoreCount += sample.CoreCount
	}
	machine.DevnetShare, machine.StealShare, machine.IdleShare = devnetSeconds/coreSeconds, stealSeconds/coreSeconds, idleSeconds/coreSeconds
	machine.OtherShare = max(0, 1-machine.DevnetShare-machine.StealShare-machine.IdleShare)
	return machine
}
