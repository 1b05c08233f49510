# Partitions that a site must not see

## Problem

1. A variable in an input matched any value. With `@hq/plan/{name}`, a site could read and taint the plans of other sites.
2. The record of an exported partition named its hidden inputs.
3. `hidden-DIGEST` was a plain hash, so a site could confirm a guess.

## Options

| Problem | Option | Result |
| --- | --- | --- |
| 1 | No variable grants anything | Every job with `@hq/model/{day}` would need an export |
| 1 | Refuse the values that name another site | A plan can be named after a customer |
| 1 | **A time variable grants values that look like times, and any other only the site's name** | Chosen. Other values need an export prefix |
| 2 | Omit hidden inputs | The site would take its view of the lineage for complete |
| 2 | **Replace each by a name that derives from its run ID** | Chosen. All senders produce the same rows without sharing a key |
| 3 | **HMAC with a key that no site receives** | Chosen for wants and messages, which only the scheduler writes |

The rows of a filtered copy are permanent, so redaction starts at a selection of format version 3. A relay of the earlier release cannot decode that selection and
refuses to serve it. It would otherwise send other rows than the origin.

## What failed

Several tests named partitions with `{n}` and relied on the wide grant. They now use times.

A test on real processes found two gaps:

- The reason of a taint was exported with each visible consumer, also if the taint named a hidden partition or came from another site. An invalidation does not say
  which partition its taint has named, so every free text is now replaced. The scheduler's constant reasons stay, because a realm of format version 2 matches them.
- A site took every satisfied want of the owner as the confirmation that no late event had reached the hidden lineage. The previous release satisfies it without reading
  the site's marks. An answer now says that it was evaluated, and any other leaves the outcome `unconfirmed`. That is conservative: the flag stays until the owner is upgraded.
