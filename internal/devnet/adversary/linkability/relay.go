package linkability

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/baltra/dasnet/internal/node/relay"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/server/service"
	"github.com/baltra/dasnet/internal/transport"
	"github.com/baltra/dasnet/internal/transport/lightlink"
)

// Behavior is the behavior of a scenario group whose relays call RunRelay.
const Behavior = "record"

// Recorder logs what one relay observes. Anyone may download the log.
type Recorder struct {
	log     *observationLog
	options relay.Options
}

// NewRecorder replaces runtime.Mesh with a recording wrapper. logDirectory is this relay's own.
func NewRecorder(runtime *service.Runtime, relayOptions relay.Options, logDirectory string) (*Recorder, error) {
	log, err := openLog(logDirectory)
	if err != nil {
		return nil, fmt.Errorf("open observation log: %w", err)
	}
	log.add(Observation{Kind: RelayStarted}, nil)
	options := transport.RequestOptions{MaxSize: readRequestSize, Public: true}
	runtime.Mesh.HandleRequest(kindReadLog, options, log.handleRead)
	runtime.Mesh = newRecordingMesh(runtime, log)
	return &Recorder{log, relayOptions}, nil
}

// Serve is recorded.Serve with a recording wrapper around each connection. It closes the log when ctx ends.
func (r *Recorder) Serve(ctx context.Context, recorded *relay.Relay, serveClient func(lightlink.Conn)) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return r.log.run(ctx) })
	group.Go(func() error {
		return recorded.Serve(ctx, r.options, r.recordClients(serveClient))
	})
	return group.Wait()
}

func (r *Recorder) recordClients(serveClient func(lightlink.Conn)) func(lightlink.Conn) {
	return func(conn lightlink.Conn) {
		r.log.add(Observation{Kind: EntryConnected, Address: conn.RemoteAddress()}, nil)
		serveClient(recordingConn{conn, r.log})
		r.log.add(Observation{Kind: EntryDisconnected, Address: conn.RemoteAddress()}, nil)
	}
}

// StartRelay is port.StartRelay behind a Recorder.
func StartRelay(port *relay.Port, runtime *service.Runtime, logDirectory string) ([]service.Task, error) {
	recorder, err := NewRecorder(runtime, relay.Options{}, logDirectory)
	if err != nil {
		return nil, err
	}
	honest, err := relay.New(runtime)
	if err != nil {
		return nil, err
	}
	return append(port.AddRelay(honest, recorder.recordClients(honest.ServeClient)), recorder.log.run), nil
}

// RunRelay runs the honest relay behind a Recorder until ctx ends.
func RunRelay(ctx context.Context, runtime *service.Runtime, options relay.Options, logDirectory string) error {
	recorder, err := NewRecorder(runtime, options, logDirectory)
	if err != nil {
		return err
	}
	honest, err := relay.New(runtime)
	if err != nil {
		return err
	}
	return recorder.Serve(ctx, honest, honest.ServeClient)
}

// recordingConn logs the polls, monitors, subscriptions, circuit requests and uploads of one light node.
type recordingConn struct {
	lightlink.Conn
	log *observationLog
}

func (c recordingConn) Read() ([]byte, error) {
	data, err := c.Conn.Read()
	items := map[ObservationKind][]Item{}
	_ = lightproto.Decode(data, func(message lightproto.Message) error { // The relay reports malformed data.
		switch typed := message.(type) {
		case *lightproto.Poll:
			c.log.add(Observation{Kind: EntryReceivedPoll, Address: c.RemoteAddress(), Height: typed.Head}, nil)
		case *lightproto.Monitor:
			c.log.add(Observation{Kind: EntryReceivedMonitor, Address: c.RemoteAddress(), PeerIndex: typed.EntryIndex}, nil)
		case *lightproto.Subscribe:
			observed := Observation{Kind: EntryReceivedSubscription, Address: c.RemoteAddress(), Height: typed.Head}
			if typed.IsCancelled {
				observed.Kind = EntryReceivedCancellation
			}
			c.log.add(observed, nil)
		case *lightproto.Open:
			request := Item{Tag: ComputeTag(typed.Layer[:]), Heights: typed.Heights}
			items[EntryReceivedRequests] = append(items[EntryReceivedRequests], request)
		case *lightproto.Prepare:
			preparation := Item{Tag: computeKeyTag(typed.Preparation[:])}
			items[EntryReceivedPreparations] = append(items[EntryReceivedPreparations], preparation)
		case *lightproto.Upload:
			items[EntryReceivedUploads] = append(items[EntryReceivedUploads], describeUpload(typed.Upload)...)
		}
		return nil
	})
	for _, kind := range slices.Sorted(maps.Keys(items)) {
		c.log.add(Observation{Kind: kind, Address: c.RemoteAddress(), Items: items[kind]}, nil)
	}
	return data, err
}
