# A TOML key in another case replaced a value or removed a member

- **Found by** the operator tester: one `[[Storage]]` among seven tables gave six storage nodes.
- **Cause:** the decoder matches fields without regard to case.
- **Fix:** a key with an uppercase letter is an unknown key. **Cost:** a second parse; a file with such a key must be corrected.
- **Test:** `TestKeyInAnotherCaseIsUnknown`.
