# An invitation was visible in the process list

**Found by** the manual's known issues.

**Symptom.** `join` had the token in its arguments for as long as it waited for headquarters, and the manual left it in the history of the shell.

**Cause.** The flag took only the value.

**Fix.** `--token -` reads one line of standard input, and the manual uses that.

**Test.** `test/deployment` runs the commands of the manual.
