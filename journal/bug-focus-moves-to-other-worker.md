# Enter opened the dialog of another worker

**Found by** an independent model tester (console).

**Symptom.** The focused Drain button belonged to the next worker once its own had left the list. Dialogs also outlived their view and lost the focus, a failed preview claimed a possible change, and a phone hid five tabs.

**Cause.** A refresh reuses elements, and kept the focus with its target only for links.

**Fix.** It does so for actions too. A dialog closes with its view and returns the focus, and the tabs wrap.

**Test.** `TestFocusDoesNotMoveToTheActionOfAnotherWorker`, and the other tests in `confirmations_test.go`.

**Cost.** None.
