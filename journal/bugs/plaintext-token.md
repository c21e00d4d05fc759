# The clients sent the producer's token in clear text

The documents listed it. `dasnet submit` and `client.Submitter` sent the token to any `http` URL, which is also the default for a URL
without a scheme, and repeated it after a redirect from `https` to `http`.

They now send it only over TLS or to a loopback address. **Cost:** a setup that uses plain HTTP on a private network must add
`--allow-plaintext-token` or `AllowPlaintextToken`. Other programs, such as op-batcher, still send what their URL says: a server cannot prevent that.

**Test:** `TestTokenDoesNotLeaveTheHostUnencrypted`, which was an expected failure.

A tester then found that `http://LOCALHOST` passed the check but went to `HTTP_PROXY`, which exempts only the lowercase name.
The client now lowercases it (`TestTokenForLocalhostBypassesTheProxy`).
