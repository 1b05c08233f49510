# A result lacked a cut-off site's events without a flag

**Found by** a model, in the known limits of the manual.

**Symptom.** A want for a job with `@site-*/` sources was satisfied during a cut or a catch-up, with neither flag.

**Cause.** Only inputs were checked for an absent owner.

**Fix.** Such a want is `unconfirmed`. A mirror lags from a cut until it reaches a reported end within 30 s. A run that starts meanwhile records that, so its wants say `stale` if the events arrive before it ends. Waiting was rejected: a cut can last days.

**Test.** `TestWantSaysThatARealmAmongItsSourcesIsCutOffOrCatchingUp`.

**Cost.** In a large fleet, a result from all sites is rarely without that flag.
