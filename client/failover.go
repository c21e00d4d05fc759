package client

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/square"
)

const (
	// failoverTimeout exceeds the 10 s within which a standby takes over.
	failoverTimeout      = 15 * time.Second
	activityPollInterval = 250 * time.Millisecond
	activityTimeout      = 2 * time.Second
	// successorPollDelay is how long a submission waits before it looks for a producer that has replaced its own.
	successorPollDelay = time.Second
)

// ErrNoActiveProducer reports that none of a Submitter's several producers has become active within 15 s.
var ErrNoActiveProducer = errors.New("no producer is active")

// producerGroup sends each submission to the active one of several producers.
type producerGroup struct {
	members []*Submitter
	latest  atomic.Pointer[activeProducer]
}

// activeProducer is a member that has answered /activez with 200.
type activeProducer struct {
	member *Submitter
	Epoch  uint32 `json:"epoch"`
	Term   uint64 `json:"term"`
}

func (p activeProducer) isAfter(other activeProducer) bool {
	return cmp.Or(cmp.Compare(p.Epoch, other.Epoch), cmp.Compare(p.Term, other.Term)) > 0
}

func newProducerGroup(first *Submitter, options SubmitterOptions) (*producerGroup, error) {
	group, standbyURLs := &producerGroup{members: []*Submitter{first}}, options.StandbyURLs
	options.StandbyURLs = nil
	for index, standbyURL := range standbyURLs {
		member, err := NewSubmitter(standbyURL, options)
		if err != nil {
			return nil, fmt.Errorf("standby %d: %w", index+1, err)
		}
		group.members = append(group.members, member)
	}
	return group, nil
}

// readWholeBody keeps a stream for a second producer. It stops one byte above the largest block, which any producer refuses.
func readWholeBody(ctx context.Context, body io.Reader, length int64) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "", body)
	if err != nil {
		return nil, err
	}
	defer closeBodyOnCancel(request)()
	stream := cmp.Or[io.ReadCloser](request.Body, http.NoBody)
	defer stream.Close()
	buffer := bytes.NewBuffer(make([]byte, 0, min(max(length, 0), square.MaxBlockLength)+bytes.MinRead))
	_, err = buffer.ReadFrom(io.LimitReader(stream, square.MaxBlockLength+1))
	data := buffer.Bytes()
	if err == nil && length > 0 && length != int64(len(data)) && len(data) <= square.MaxBlockLength {
		err = fmt.Errorf("the body has %d bytes, expected %d", len(data), length)
	}
	return data, err
}

// postData repeats a submission, with the same key, whenever another term begins before its receipt.
func (g *producerGroup) postData(ctx context.Context, path string, data []byte) (receipt Receipt, err error) {
	ctx = WithIdempotencyKey(ctx, getIdempotencyKey(ctx, ""))
	target := g.latest.Load()
	if target == nil {
		if target, err = g.waitForAnyActive(ctx); err != nil {
			return Receipt{}, err
		}
	}
	for {
		g.latest.Store(target)
		var next *activeProducer
		receipt, next, err = g.postUntilReplaced(ctx, *target, path, data)
		if refusal, isRefusal := errors.AsType[*SubmitError](err); err == nil || ctx.Err() != nil || isRefusal && refusal.StatusCode < http.StatusInternalServerError {
			return receipt, err
		}
		if next == nil {
			var waitErr error
			if next, waitErr = g.waitForAnyActive(ctx); waitErr != nil || *next == *target {
				return Receipt{}, errors.Join(err, waitErr)
			}
		}
		target = next
	}
}

// postUntilReplaced also returns the successor of target, if that is found first. A stalled producer sends no reply.
func (g *producerGroup) postUntilReplaced(ctx context.Context, target activeProducer, path string, data []byte) (_ Receipt, successor *activeProducer, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	var search sync.WaitGroup
	search.Go(func() {
		if timing.Sleep(ctx, successorPollDelay) {
			successor, _ = g.waitForActive(ctx, func(found activeProducer) bool { return found.member != target.member && found.isAfter(target) })
			cancel()
		}
	})
	receipt, err := target.member.sendSubmission(ctx, path, bytes.NewReader(data), int64(len(data)))
	cancel()
	search.Wait()
	return receipt, successor, err
}

func (g *producerGroup) waitForAnyActive(ctx context.Context) (*activeProducer, error) {
	waitCtx, cancel := context.WithTimeout(ctx, failoverTimeout)
	defer cancel()
	found, causes := g.waitForActive(waitCtx, func(activeProducer) bool { return true })
	if found == nil {
		return nil, errors.Join(cmp.Or(ctx.Err(), ErrNoActiveProducer), causes)
	}
	return found, nil
}

// waitForActive polls every member until one is active and isSuitable, or ctx ends. causes has the latest failure of each.
func (g *producerGroup) waitForActive(ctx context.Context, isSuitable func(activeProducer) bool) (_ *activeProducer, causes error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var first atomic.Pointer[activeProducer]
	var polls sync.WaitGroup
	failures := make([]error, len(g.members))
	for index, member := range g.members {
		polls.Go(func() {
			for delay := time.Duration(0); timing.Sleep(ctx, delay); delay = activityPollInterval {
				if found, err := member.fetchActivity(ctx); err == nil && isSuitable(found) {
					first.CompareAndSwap(nil, &found)
					cancel()
				} else if ctx.Err() == nil {
					failures[index] = err
				}
			}
		})
	}
	polls.Wait()
	return first.Load(), errors.Join(failures...)
}

// fetchActivity returns an error unless the producer is active.
func (s *Submitter) fetchActivity(ctx context.Context) (activeProducer, error) {
	ctx, cancel := context.WithTimeout(ctx, activityTimeout)
	defer cancel()
	found, location := activeProducer{member: s}, strings.TrimSuffix(s.endpoint, "v1")+"activez"
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, location, nil)
	if err != nil {
		return found, err
	}
	response, err := s.options.HTTPClient.Do(request)
	if err != nil {
		return found, err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(io.LimitReader(response.Body, maxReplySize))
	if err == nil && (response.StatusCode != http.StatusOK || json.Unmarshal(content, &found) != nil) {
		err = fmt.Errorf("GET %s answered %d: %.300q", location, response.StatusCode, bytes.TrimSpace(content))
	}
	return found, err
}
