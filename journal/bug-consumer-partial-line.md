# A consumer continued a partial line of its output file

An independent model tester found it. After a write had failed within a line, the next run appended the repeated event to that line, so no valid line had it.

**Fix.** A consumer or group member first ends a partial last line of a regular file. `TestConsumerStartsANewLineAfterAPartialOne` failed before.

**Not chosen:** truncating the file, which could remove what another process has appended. So the partial line remains, and a reader must skip it.
