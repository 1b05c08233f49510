# A client accepted a node of another site at the same address

**Found by** the manual's known issues.

**Symptom.** Any site can enroll a node for a private address of another. A client that reached it sent its token there.

**Cause.** A client checked the CA and the address, but not the realm.

**Fix.** The Go and Python clients compare the node's realm with `--node-realm`, or for an enrolled node with that of their own certificate. So workers and jobs need no setting.
Remembering the first realm at an address was rejected: an operator's laptop meets the same address at every site.

**Test.** `TestClientRefusesANodeOfAnotherSiteAtTheSameAddress` and `TestPythonClientRefusesANodeOfAnotherSiteAtTheSameAddress`.

**Cost.** A client with only a token, and a third-party client, still cannot tell the sites apart.
