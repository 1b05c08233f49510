# A repeated want lost its early tick

**Found by** the build simulation, once it had a final cut with a liveness check.

**Symptom.** A want of an early tick failed on a hidden input. Its repetition built the partition before its time, and it stayed `built`.

**Cause.** The local want that records a redacted failure had no tick.

**Fix.** That want, and every obligation to repeat one, keeps the tick.

**Test.** Seed 2385 in `TestCutOffSiteSeedsThatHaveFailed`.

**Cost.** None.
