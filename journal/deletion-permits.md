# Deletion permits

## Problem

A site deleted its log up to a mark that headquarters had once advertised as archived. The mark said nothing about the archive's state at the time of the deletion.
A later loss check asked whether the catalog recorded a loss, and gave up after 20 s without an answer. So a site still deleted the last copy of events if it was cut off,
if it asked before the first upload to a new archive, or if a lagging replica lacked a segment that the catalog named. Each earlier fix had added a narrower case.

With the advertised mark as the limit, `TestSitesNeverDeleteALastCopy` fails in 6 of 6 runs: for a lost archive, a lagging replica and a stall, with two seeds each.

## Invariant

A floor rises only under a permit: the statement that this range was just read back from an archive. No permit is stored.

## Options

| Option | Result |
| --- | --- |
| Keep the mark, and extend the loss check to read segments | An earlier attempt timed out on large ranges, and a timeout counted as consent |
| One permit for the whole range | Its duration grows with the budget: an eighth of 150 GB is 19 GB |
| **Partial permits of about 5 s, joined by the requester** | Chosen. A failure keeps what is verified, and each deletion still writes one checkpoint |
| Permits for segments only | A log keeps up to three segments of 16 MiB in pieces, which exceeds the smallest budget of 32 MiB. So permits read pieces too. Only the archive's own realm stops at the last segment, because it reads deleted events from there |

A permit has the chain hash at its end, so a realm with the same name and other events deletes nothing. A filtered copy has another chain, and could test guesses of hidden
events against the origin's hashes, so it gets only the history.

A relay forwards requests for mirrors, but not for the requester's own log: a realm reads its deleted events from its uplink, and a relay may delete its copy too.

## Costs

- A cut-off site deletes nothing. The forecast of the days until a disk is full now starts when the budget is exceeded; before, the preceding day without growth diluted it.
- Headquarters downloads each event once more for each realm that deletes it, two objects at a time on each node, paced like uploads.
- A site of format version 2 gets no further mark, and its loss check is always answered with a loss, because any other answer lets it delete up to a remembered mark.
- The archive can still be lost between a permit and the commit of the floor. No protocol closes that interval.

## The clock

The interval of expired UUIDv7s ended at the site's clock. If that was ahead during a deletion, new IDs were refused until that date. It now ends at the earlier of that and the permit's
clock; later IDs get fingerprints. If both clocks are ahead, no realm has evidence of the right time. The refusal then remains, and loses nothing.

## max_age

The age of a file was the time since its last commit, less the longest interval between two files, so that a jump of the clock expired nothing. At a quiet site that interval is the whole age.

| Option | Result |
| --- | --- |
| Omit the longest interval between events instead | Fails for a site without appends |
| The earlier of the site's and the permit's clock | Deletes everything after a clock that was behind is corrected, and does nothing for headquarters' own log |
| Monotonic time since the leader first saw the file | Never reaches 90 days across restarts |
| **The age since the upload, which the archive already records by monotonic clocks** | Chosen. It is the rule for the mirrors of headquarters too. The leader asks every eighth of `max_age` |

Events that arrive after a long cut now stay for `max_age` from their upload.
