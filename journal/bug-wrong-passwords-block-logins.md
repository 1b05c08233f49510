# Devices with an old password blocked other logins

**Found by** an independent model tester (fleet).

**Symptom.** A right password timed out for 30 s or more.

**Cause.** All attempts shared one queue for bcrypt, and no failure was remembered.

**Fix.** Users take turns, and results are cached by hash and password.

**Test.** `TestWrongPasswordsOfOneUserDoNotDelayAnother`.

**Cost.** Up to 4,096 cached digests.
