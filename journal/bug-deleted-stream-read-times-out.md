# A site's read of a stream's deleted events took minutes

**Found by** an independent model tester, on real processes.

**Symptom.** A page of 1,000 small deleted events took 90 s and 150 MB over an uplink of 20 Mbit/s. It ignored `timeout`, and the download continued after the client had left.

**Cause.** Each event of a sparse stream costs one block from the uplink, and only payload bytes ended a page.

**Fix.** A client's page at such a realm requests no further remote block after 3 s, or once its request has ended. It has at least one event, so a reader always advances.
Reading in growing batches was rejected by reasoning: each batch costs a round trip for the index, so a dense stream would get a few events per page on a slow link.

**Test.** `TestPageOfDeletedEventsEndsAtItsDeadline` fails without the deadline.

**Cost.** More pages. The total download is unchanged. A running request for one block is not canceled.

**Filtered replays** had the same fault: 250 matches took 22 s in one page, and now take 7 pages of 3.1 s. `TestFilteredReplayOfDeletedEventsEndsItsPageAtTheLoadTimeout` fails without that timeout.
It starts after the search for matches, because a search that outlasted it would be repeated for each event. So the search is not bounded, and a merged page can take 3 s for each read of an origin.
