# A replacement refused appends at a site that had long been running

**Found by** an independent model tester (operator).

**Symptom.** Five nodes were invited, and three of the previous release joined and accepted appends. After their upgrade, a replacement waited for four voters.

**Cause.** It got the count from headquarters, which did not know that the site had started without it.

**Fix.** A node takes the count, or its absence, from the member through which it joins.

**Test.** `TestNodeAwaitsNoVotersIfTheMemberThatItJoinsAcceptsAppends`.
