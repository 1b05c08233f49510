# `verify` passed a member that no longer existed

An independent model tester found it. A new member took over the addresses of a destroyed one. `status` showed the old one as a ready voter, and `verify` exited with 0.

**Cause.** Both commands, and the wait of `restore`, attributed any answer at a member's address to that member.

**Fix.** They compare the node and realm names in the answer. Refusing the addresses in `member add` was rejected, because a new board on the old address is a normal replacement.

**Test.** `TestVerifyAndStatusReportAMemberAtWhoseAddressAnotherNodeAnswers` failed before. **Cost.** One status call per node.
