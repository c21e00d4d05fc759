package client_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/baltra/dasnet/client"
)

// fakeProducers is an http.RoundTripper for the hosts "a" and "b".
type fakeProducers struct {
	mutex sync.Mutex
	// states holds "active", "overloaded" (active too), "standby", "paused" or "stopped".
	states map[string]string
	term   int
	// submissions has the host, the key and the body of each POST.
	submissions [][3]string
}

func (f *fakeProducers) setStates(term int, first, second string) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.term, f.states = term, map[string]string{"a": first, "b": second}
}

func (f *fakeProducers) RoundTrip(request *http.Request) (*http.Response, error) {
	f.mutex.Lock()
	state, term := f.states[request.URL.Host], f.term
	if request.Method == http.MethodPost {
		body, _ := io.ReadAll(request.Body)
		f.submissions = append(f.submissions, [3]string{request.URL.Host, request.Header.Get("Idempotency-Key"), string(body)})
	}
	f.mutex.Unlock()
	recorder := httptest.NewRecorder()
	switch {
	case state == "stopped":
		return nil, syscall.ECONNREFUSED
	case state == "paused":
		<-request.Context().Done()
		return nil, request.Context().Err()
	case state == "standby", state == "overloaded" && request.Method == http.MethodPost:
		recorder.WriteHeader(http.StatusServiceUnavailable)
		fmt.Fprintf(recorder, `{"error": %q}`, state)
	case request.URL.Path == "/activez":
		fmt.Fprintf(recorder, `{"state": "active", "epoch": 1, "term": %d}`, term)
	default:
		fmt.Fprintf(recorder, `{"height": %d, "header_hash": %q}`, term, strings.Repeat("11", 32))
	}
	return recorder.Result(), nil
}

func runFailoverTest(t *testing.T, test func(*testing.T, *fakeProducers, *client.Submitter)) {
	synctest.Test(t, func(t *testing.T) {
		producers := new(fakeProducers)
		submitter, err := client.NewSubmitter("a", client.SubmitterOptions{StandbyURLs: []string{"b"}, HTTPClient: &http.Client{Transport: producers}})
		if err != nil {
			t.Fatal(err)
		}
		test(t, producers, submitter)
	})
}

func TestSubmissionFollowsATakeoverWithTheSameKey(t *testing.T) {
	for _, state := range []string{"stopped", "paused", "standby"} {
		t.Run(state, func(t *testing.T) {
			runFailoverTest(t, func(t *testing.T, producers *fakeProducers, submitter *client.Submitter) {
				producers.setStates(1, "active", "standby")
				if _, err := submitter.Submit(t.Context(), []byte("first")); err != nil {
					t.Fatal(err)
				}
				producers.setStates(1, state, "standby")
				time.AfterFunc(9*time.Second, func() { producers.setStates(2, state, "active") })
				start := time.Now()
				receipt, err := submitter.SubmitStream(t.Context(), io.MultiReader(strings.NewReader("second")), -1)
				if err != nil || receipt.Height != 2 || time.Since(start) > 10*time.Second {
					t.Fatalf("receipt %+v and error %v after %s, expected that of term 2 within 10s", receipt, err, time.Since(start))
				}
				key := producers.submissions[1][1]
				if expected := [][3]string{{"a", key, "second"}, {"b", key, "second"}}; key == "" || !slices.Equal(producers.submissions[1:], expected) {
					t.Errorf("submissions are %v, expected %v", producers.submissions[1:], expected)
				}
			})
		})
	}
}

func TestRefusalOfTheActiveProducerIsNotRepeated(t *testing.T) {
	runFailoverTest(t, func(t *testing.T, producers *fakeProducers, submitter *client.Submitter) {
		producers.setStates(1, "paused", "overloaded")
		start := time.Now()
		_, err := submitter.Submit(t.Context(), []byte("block"))
		if refusal, _ := errors.AsType[*client.SubmitError](err); refusal == nil || len(producers.submissions) != 1 || time.Since(start) > 0 {
			t.Errorf("error %v after %s and %d submissions, expected one refusal at once", err, time.Since(start), len(producers.submissions))
		}
	})
}

func TestSubmissionWithoutAnActiveProducerNamesEachCause(t *testing.T) {
	runFailoverTest(t, func(t *testing.T, producers *fakeProducers, submitter *client.Submitter) {
		producers.setStates(1, "stopped", "standby")
		_, err := submitter.Submit(t.Context(), []byte("block"))
		if !errors.Is(err, client.ErrNoActiveProducer) || !errors.Is(err, syscall.ECONNREFUSED) || !strings.Contains(err.Error(), "standby") {
			t.Errorf("error is %v, expected ErrNoActiveProducer with both causes", err)
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if _, err := submitter.Submit(ctx, []byte("block")); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("error is %v, expected the deadline", err)
		}
		if _, err := submitter.SubmitStream(ctx, strings.NewReader("short"), 6); err == nil || !strings.Contains(err.Error(), "expected 6") {
			t.Errorf("error is %v, expected the wrong length", err)
		}
	})
}
