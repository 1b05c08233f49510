# A new definition took effect before its new input had arrived

**Found by** an independent model tester (builds).

**Symptom.** A cut directly after `job apply` stopped a job whose previous definition had all its inputs.

**Cause.** The import waited only for the code.

**Fix.** It also waits for the constant inputs that the definition adds, if the publisher has built them: for the record, and for the chunks.

**Test.** `TestSiteKeepsItsDefinitionUntilANewConstantInputHasArrived`.

**Cost.** The first fix made the publisher's other job changes and requests wait for that transfer, which an independent model tester (review of builds) showed as a hang. Those now end the wait, because
an apply is atomic and a request must not overtake it: `TestNewInputInTransitDelaysNoOtherJobOrRequest`. A cut directly after that still stops the job.
