# The duration of BLS operations depended on the secret key

**Found by** the project's own notes. `DerivePublicKey` took 275 us for the secret 1 and 445 us for a random one.

**Cause.** gnark-crypto's scalar multiplication branches on its scalar. Signing split the secret into two random shares, which does not protect
against an observer of both in one run. The derivation of the public key, at each start, used the secret directly.

**Fix.** Both multiplications use CIRCL, which was already a dependency: complete formulas, a fixed window and a constant-time table lookup.
Signatures are unchanged, as the test vectors show. Verification stays with gnark-crypto. None of this code has been audited.

**Cost.** A vote takes about 0.5 ms instead of about 0.2 ms, measured on a busy machine. `light.wasm` grows by 150 KB, or 1.5%. CIRCL marks its BLS12-381 package as deprecated, since the curve is not post-quantum.

**Test.** `TestDurationDoesNotDependOnTheSecret`. It detects only a gross dependence, and only in the derivation; the rest follows from CIRCL's design.
