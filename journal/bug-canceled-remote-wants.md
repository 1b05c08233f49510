# Canceled wants for remote inputs stopped a cut-off site

Found by an independent model tester. After 100 expired wants for a partition with 2,000 inputs at headquarters, the site refused every want and fired no tick.

**Cause.** The canceled input wants stayed open until the owner answered, and filled the limit of open wants.

**Fix.** A want that the scheduler supersedes ends when its cancel is sent. Cancels of clients still wait for the owner.

**Test.** `TestUnneededWantsForInputsOfACutOffRealmEnd`.

**Cost.** Such a want can be `canceled` in the requester and `satisfied` in the owner.
