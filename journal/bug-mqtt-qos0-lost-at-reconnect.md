# QoS 0 messages were lost when a client moved to another node

**Found by** an independent model tester (review of the client fixes).

**Symptom.** 200 messages, a DISCONNECT, and the same at the next node lost 16% to 28%.

**Cause.** The successor's record fenced what the first node had received but not yet appended.

**Fix.** A record names its node. A CONNECT at another node waits 0.5 s before its own record, or until its client sends anything. It then replaces no later connection. A record at each close would end the wait sooner, but costs every connection a commit; it was not built.

**Test.** `TestConnectWaitsForItsPredecessorAtAnotherNode`, `TestConnectThatHasWaitedReplacesNoLaterConnection`.

**Cost.** 0.5 s per move. A predecessor that is slower still loses its QoS 0 messages: the order of a topic takes precedence.
