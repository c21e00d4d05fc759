# A receipt expired while its block was pending

The tester who checked request histories found it. A block was pending for a quarter of the retention. A retry with the same key directly after the certificate added it again.

A receipt aged from the block's signature. It now ages from its certificate.

The receipt's layout is unchanged. Its time field holds the time of the certificate, and older files expire as early as before. A restarted producer also derives
its rate limit from that field, so its first blocks can wait longer, by the duration of the last certification.

Test: `TestReceiptAgesFromItsCertificate`.
