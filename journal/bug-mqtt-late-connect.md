# A CONNECT that had waited at a paused node erased a session

**Found by** an independent model tester (connectors).

**Symptom.** The device had given up, and subscribed at another node. The first node resumed and applied the old Clean Start. The session was "present" but empty.

**Cause.** The order of the appends alone decided which connection was the latest.

**Fix.** After it has read the last record, a node refuses a CONNECT whose socket is closed with nothing behind it. It also refuses one that has waited over a second if the record is of a later CONNECT. The kernel supplies the time of arrival.

**Test.** `TestConnectThatWaitedAtAPausedNodeKeepsTheLaterSession`. `TestMessageThatFollowsItsConnectWithoutAConnackIsStored` guards the clients that publish and close without waiting.

**Cost.** None. If the close is lost too, the comparison needs wall clocks that agree within the client's timeout.
