# Keys from before an upgrade never reached the servers

A tester got a receipt while the servers ran a release without reservations, upgraded them, and replaced the producer's disk. The retry added the block twice,
because records were stored only at submission.

A server now copies the producer's records on each new link, and the producer signs records for the receipts that have none.

**Cost:** a request of up to 41 kB from each server whenever it connects to the producer.

**Tests:** `TestServerCopiesTheProducersReservationsOnANewLink` and `TestKeyOfAnEarlierReleaseSurvivesTheLossOfTheProducersDisk`.
