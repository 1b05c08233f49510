# A site's read of a stream's deleted events took minutes

**Found by** an independent model tester, on real processes.

**Symptom.** A page of 1,000 small deleted events took 90 s and 150 MB over an uplink of 20 Mbit/s. It ignored `timeout`, and the download continued after the client had left.

**Cause.** Each event of a sparse stream costs one block from the uplink, and only payload bytes ended a page.

**Fix.** A client's page at such a realm requests no further remote block after 3 s, or once its request has ended. It has at least one event, so a reader always advances.
Reading in growing batches was rejected by reasoning: each batch costs a round trip for the index, so a dense stream would get a few events per page on a slow link.

**Test.** `TestPageOfDeletedEventsEndsAtItsDeadline` fails without the deadline.

**Cost.** More pages. The total download is unchanged. A running request for one block is not canceled, and a filtered replay has no such deadline.
