package api

import (
	"net/http"

	"github.com/baltra/dasnet/internal/node/producer/sequencer"
	"github.com/baltra/dasnet/internal/server/service"
)

// handleActivity answers 200 only on the active producer. Like /readyz, it needs no token.
func (s *server) handleActivity(writer http.ResponseWriter, _ *http.Request) {
	activity, status := s.sequencer.GetActivity(), http.StatusServiceUnavailable
	if activity.State == sequencer.StateActive {
		status = http.StatusOK
	}
	service.WriteJSON(writer, status, activity)
}
