# An agent that once failed to start its threads never proved again

**Found by** an independent, model-run test of the banks' clients.

**Symptom.** Under a limit on threads that its burst of file operations reached, a processor stayed alive, and lost every round also after the limit was lifted.

**Cause.** The first proof started rayon's global pool, which gets only one attempt.

**Fix.** The agent starts that pool before anything else, and exits if it cannot.

**Test.** `exits_if_it_cannot_start_the_threads_of_its_proofs`.

**Cost.** None.
