# Half-done TLS handshakes swelled a node

- **Found by:** reading the journal, as K50.
- **How it showed:** 2,000 connections that sent only a hello took about 80 MiB, with no credential.
- **Cause:** Only their number was bounded, at 16,384.
- **Fix:** A handshake waits, unread, for a share of a budget, and hosts take turns. While others have to wait, those that
  have had their time are closed. A hello that claims to be large is refused before OpenSSL allocates for it.
- **Test:** `Memory.HalfDoneHandshakesMakeWayForThoseThatWait`, `AllOfACrowdThatConnectsAtOnceGetIn` and
  `AHelloThatClaimsMoreThanItsRecordIsRefused`.
- **Cost:** By default 1,024 handshakes run at once on a node, and 768 from one host.
- **Tried:** Closing old ones only while one is waiting. That freed one place a tick.
