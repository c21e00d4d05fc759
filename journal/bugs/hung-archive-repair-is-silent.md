# A hung write of a sweep or a retry raised no error

- **Found by** reading the code, and reproduced in simulated time.
- **Cause.** The stall detector only compared the progress with the head. A file system ignores a context, so a hung operation below the head ended all later repairs silently.
- **Fix.** Each write of a block or the progress, size check and scrub read reports an error every 10 s once it exceeds the stall timeout, which fires `DasnetGatewayArchiveFailing`.
  Readiness is unchanged on purpose: the gateway still serves reads, and a load balancer that removed it would halt the rollup.
- **Cost.** A goroutine and a timer per operation. The hung task still waits, because each further attempt would keep a thread.
- **Test.** `TestHungOperationBelowTheHeadKeepsCountingErrors`, seen failing.
