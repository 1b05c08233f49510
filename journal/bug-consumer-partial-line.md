# A consumer continued a partial line of its output file

An independent model tester found it. After a write had failed within a line, the next run appended the repeated event to that line, so no valid line had it.

**Fix.** A consumer or group member first ends a partial last line of a regular file. `TestConsumerStartsANewLineAfterAPartialOne` failed before.

**Not chosen:** truncating the file, which could remove what another process has appended. So the partial line remains, and a reader must skip it.

**Regression.** A tester started members that append to one file. One saw the middle of another's write, and added an empty line. A line now counts as partial only if the file does not grow for 1 s.
The last case of the test failed before.
