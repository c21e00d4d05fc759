package checker

import (
	"slices"
	"testing"

	"github.com/baltra/dasnet/internal/devnet/history"
	"github.com/baltra/dasnet/internal/devnet/history/historytest"
)

// newRunWithPendingBlock ends 2 s after its second block was scheduled. The final scan read the first one.
func newRunWithPendingBlock() (builder *historytest.Builder, pending *history.Submission) {
	builder = historytest.NewBuilder(2)
	builder.Run.Required = []history.Check{history.CheckNoBlockLost}
	first := builder.SubmitHonest(builder.Lights...)
	pending = builder.Submit(history.BehaviorHonest, history.ExpectAvailable)
	pending.Error, builder.End.Time = "no receipt before the end of the run", pending.Scheduled.Add(2*second)
	builder.Add(history.Read{Started: pending.Scheduled.Add(second), Time: builder.End.Time, Height: first.Height, Digest: first.Digest, Final: true})
	return builder, pending
}

func TestPendingReceiptExplainsOneLaterHeader(t *testing.T) {
	builder, pending := newRunWithPendingBlock()
	unnamed := *pending
	pending.Height, pending.Header = 0, history.Hash{}
	builder.AddVerdicts(&unnamed, available, second, builder.Lights...)
	expectViolationText(t, builder, "", false)

	unnamed.Header[0]++
	builder.AddVerdicts(&unnamed, available, second, builder.Lights...)
	expectViolationText(t, builder, "no submission to judge them by", true)

	builder.Verdicts = builder.Verdicts[:len(builder.Lights)]
	builder.AddVerdicts(&unnamed, available, -second, builder.Lights...)
	expectViolationText(t, builder, "no submission to judge them by", true)
}

func TestBlockCertifiedDuringTheFinalScanIsNotLost(t *testing.T) {
	builder, pending := newRunWithPendingBlock()
	builder.AddVerdicts(pending, available, 3*second/2, builder.Lights...)
	expectViolationText(t, builder, "", false)

	builder.AddVerdicts(pending, available, second/2, 0)
	expectViolationText(t, builder, "was not read back", true)
}

func TestInterruptedScanLosesNoBlock(t *testing.T) {
	builder, _ := newRunWithPendingBlock()
	builder.Events = slices.DeleteFunc(builder.Events, func(event history.Event) bool { _, isRead := event.(history.Read); return isRead })
	builder.End.Interrupted = true
	expected := []string{"no-block-lost: required, but not exercised: a signal ended the run before its final scan"}
	if violations := Check(builder.Load(t)).Violations; !slices.Equal(violations, expected) {
		t.Errorf("violations are %q, expected %q", violations, expected)
	}
}
