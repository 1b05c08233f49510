# A group accepted a member with an earlier `since`

An independent model tester found it. The member got none of the earlier events, and no error, although the manual says that another filter is refused.

**Cause.** The given value was ignored, so that an age such as `2h` works.

**Fix.** An age only gets later, so an earlier value is refused. The tolerance is one minute, because the first of several members that start together need not have the earliest value.
`TestJoinRefusesASinceThatSelectsEarlierEventsThanItsGroup` failed before.

**Cost.** A program that passes an earlier value than its group's must correct it.
