# `discarded append` merged conflicting writes and reversed a stream

- **Found by** an independent model tester, on real processes.
- **Symptom.** A set had Reserved (version 1) and Shipped (version 2), and the realm another version 1. The command refused Reserved and
  appended Shipped on top of the other event. The advised `--any-version` then gave Shipped before Reserved.
- **Cause.** The command continued a stream after a refusal, and a bare expected version is satisfied by any event at that version.
- **Fix.** The streams of a refused append are refused for the rest of the set, and so are the other streams of an atomic append that
  this refuses. A part that `--any-version` overrides is exempt. Without that exemption, one append that can never succeed, such as an ID conflict, would block its stream for good.
- **Test.** `TestDiscardedAppendsNeverOvertakeARefusedAppendOfTheirStream`, which fails without the fix. The tester's script passes.
- **Cost.** After a refusal, an unconditional append to the same stream also needs `--any-version`.
