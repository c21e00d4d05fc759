# A restart of the servers forgot the height that the producer had adopted

- **Found by** a tester of [offers with certificates](offers-without-certificates.md), which caused it.
- **Symptom.** After a loss of every disk the head was 1, and wallets offered height 153 and left. All servers restarted, and refused height 154 with `header_height_limit`. Every submission got 503.
- **Cause.** The producer stores the reported height, but servers raised their height limit only in memory.
- **Fix.** A server stores its highest offer with the certificate. After a restart it verifies the file and repeats the offer to its peers.
- **Cost.** A new file, `highest-offer`, which earlier releases ignore. It is written in the background, so that a stalled disk blocks no link.
  If every server crashes during that write, the network waits for the next offer of a wallet.
- **Test.** `TestHeightLimitOfACertifiedOfferSurvivesARestartOfAllServers`.
