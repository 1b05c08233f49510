# Which digits of a partition's name are a time?

Testers found eight wrong answers with one cause: a regular expression guessed the time from the text of a range. It missed compact hours and lists, and it found hours in a compartment and a serial number.

| Option | Result |
| --- | --- |
| Widen the expression | Each form that it learns makes more numbers into hours. It would also change the names of stored backfills, whose progress is an index |
| Expand the range, and ask the job about each name | Right, but a backfill has up to 10 million names, and each node parses it at every start |
| Rewrite the text into a form that the old expression reads correctly | Possible for a serial number, but compact hours of a year would be a list of 8,760 values |
| **Store where the time is** | Chosen |

The job's format and pattern give a layout, such as `meter/10442871/%Y-%m-%dT%H`, which follows the zone in the range's text. A stored request thus stays independent of later definitions.
The parser maps the layout's digits to literals and brace expressions. It searches each run of ascending times for the zone's changes, and refuses more than 500,000 runs.

A request keeps the layout only if the plain text, and the text with a zone, both have other names. So only requests that the previous release gets wrong need format version 4.

A job without `time` still needs a guess. Keeping a skipped hour costs one needless partition there, and dropping a number loses one silently, so a number is an hour only if the job marks it.

One mistake was caught before it landed. Omitting skipped hours from lists would have dropped the shift that starts at 02:00 from `{02,10,18}` without an error, where the old code failed the want.
For periods of over an hour, a skipped time therefore moves forward, as the period's name does.
