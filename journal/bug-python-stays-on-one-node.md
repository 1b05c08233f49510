# The Python client stayed on a node that could not serve it

**Found by** an independent model tester of connectors, and one of fleets.

**Symptom.** It raised `disk_full` or `unauthenticated` although other nodes accepted the request, and never learned of added nodes.

**Cause.** It took the refusal of one node for that of the realm, and asked for the members once.

**Fix.** Those refusals are final once every node has given them, or one has given them twice. The first request after 5 s asks for the members again.

**Test.** `NodeChoiceTest` in `TestPythonClientChoosesNodesAndFindsInputs`.

**Cost.** One status request per 5 s of activity. A wrong password is sent to every node of the realm.
