package producer

import (
	"net/http"
	"testing"

	"github.com/baltra/dasnet/internal/protocol/roster/rostertest"
)

func TestProducerRefusesADataDirectoryOfAnotherEpoch(t *testing.T) {
	runProducerTest(t, Options{}, func(t *testing.T, f *fixture) {
		f.submitData("first", http.StatusOK, 1)
		directory, refusedDirectory := f.copyDisk(), f.copyDisk()
		f.requireNoError(f.stopProducer())
		f.Network.Epoch++
		rostertest.RequireMismatch(t, f.startProducer(refusedDirectory, Options{}), "epoch")
		f.Network.Epoch--
		f.restartProducer(directory)
		f.submitData("second", http.StatusOK, 2)
	})
}
