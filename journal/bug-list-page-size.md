# A build list exceeded the response limit

**Found by.** An independent model tester.

**Symptom.** A list of 200 partitions with 1,992 inputs each had 74 MB, and the client refused it.

**Cause.** Pages were bounded by count only.

**Fix.** A page also ends once its items have 8 MiB as JSON. Clients already follow `next` after a short page.

**Test.** `TestPageOfLargeItemsIsCutBySize`.

**Cost.** Each listed item is encoded once more; not measured.
