# The manual

**Problem.** `wc -w docs/*.md` gave 46,700 words, against 30,800 in the release and a goal of 22,000. Each feature had brought a page with
its task, its mechanism, its edge cases and its own measurements.

| Option | Result |
| --- | --- |
| Shorten the sentences | Rejected: they were already dense, and shorter ones became riddles. |
| Delete edge cases | Rejected: most are limits that still hold. |
| Remove what the product already says | Flag tables repeated `--help`. Pages such as dev.md and cli.md shrank by 60%. |
| Remove past figures | performance.md had figures of seven commits before the release. It went from 5,500 to 3,500 words, although it gained the figures of three other pages. |
| Separate the readers | A user needs no sector layout or scheduler weights. They are now in docs/internals, 8,300 words, and the benchmark methods, metrics and test results are beside their code. |

The last three gave 21,400 words. About half of the reduction is text that moved, not text that was deleted.
Figures of the release that left the manual and were not measured again (restart at 100 million events, 1,000 nodes, the table of interfaces,
overload without retries, the cost of exports) are in [final-measurements](final-measurements.md) or in the history of docs/.

A script rewrote the links, and turned one into a link to a directory. The new link check of the release archive found that.
