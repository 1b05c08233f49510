# Idle clients on three ports ended nodes

**Found by** an independent model tester of limits.

**Symptom.** With MQTT and an open file limit of 1,024, nodes exited with "too many open files".

**Cause.** Each client port got a third of the descriptors, however many were open.

**Fix.** The open ports share two thirds equally. One pool for all was rejected, because devices could then keep operators out.

**Test.** `TestAllClientPortsLeaveAThirdOfTheDescriptors`.

**Cost.** With MQTT and 65,536 descriptors, a port admits 14,562 connections instead of 21,845.
