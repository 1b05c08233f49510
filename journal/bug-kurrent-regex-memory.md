# Small KurrentDB filters exhausted memory

**Found by.** An independent model tester.

**Symptom.** 24 reads with the filter `(?:<3,000 letters>){1000}` took a node past 2 GiB.

**Cause.** The text of the expression was bounded, but not the 3 million instructions that it compiled to.

**Fix.** The size is estimated from the syntax tree before compiling. Above 4 MiB the filter is refused; otherwise it is charged to the
client's calls.

**Test.** `TestCompiledPatternsAreBoundedAndCharged`.

**Cost.** One more parse for each filtered read.
