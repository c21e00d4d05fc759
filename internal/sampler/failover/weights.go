package failover

import "slices"

// listWeights returns the weight of each of relayIndices, or nil if the hints have none. It adds the same
// amount to all, so that none exceeds 1.25 times their mean: the producer can cause overload, and an entry can lie.
func (m *Manager) listWeights(relayIndices []int) (weights []int, total int) {
	if len(m.weights) == 0 || len(relayIndices) == 0 {
		return nil, 0
	}
	count := len(relayIndices)
	for _, relayIndex := range relayIndices {
		weights = append(weights, count*max(int(m.weights[relayIndex]), 1))
		total += weights[len(weights)-1]
	}
	added := max(0, 4*slices.Max(weights)-5*total/count)
	for index := range weights {
		weights[index] += added
	}
	return weights, total + count*added
}

// DrawRelay returns one of relayIndices, with a probability that follows its weight.
func (m *Manager) DrawRelay(relayIndices []int) int {
	weights, total := m.listWeights(relayIndices)
	if weights == nil {
		return relayIndices[m.Random.IntN(len(relayIndices))]
	}
	index := 0
	for remaining := m.Random.IntN(total); remaining >= weights[index]; index++ {
		remaining -= weights[index]
	}
	return relayIndices[index]
}

// DrawSlowRelays returns those of relayIndices that lose a draw, which each wins with a probability proportional to its weight.
func (m *Manager) DrawSlowRelays(relayIndices []int) (slowIndices []int) {
	weights, _ := m.listWeights(relayIndices)
	for index, weight := range weights {
		if m.Random.IntN(slices.Max(weights)) >= weight {
			slowIndices = append(slowIndices, relayIndices[index])
		}
	}
	return slowIndices
}

// newSlowPredicate returns a function that is false for a candidate with a probability proportional to its weight.
// The result for one connection changes only with the weights, so the node does not move back and forth.
func (m *Manager) newSlowPredicate() func(*candidate) bool {
	var relayIndices []int
	for _, c := range m.candidates {
		relayIndices = append(relayIndices, c.RelayIndex)
	}
	weights, _ := m.listWeights(relayIndices)
	return func(c *candidate) bool {
		return weights != nil && float64(weights[slices.Index(m.candidates, c)]) <= c.minWeight*float64(slices.Max(weights))
	}
}
