# Vacancies pass message bound

**Fixed.** Found by the tester of the cluster's core. Runs that showed it: 3 of 3, control 0 of 2.

**How it showed.** In a shortage, a node that runs short jobs one after another sends far more than 64 of the epochs' messages in an epoch.

Each job that ends, or stops growing, makes the node tell eight others of its vacancy. Nothing limits how often it does.

No node should handle over 64 messages in an epoch. In the control the same jobs run without a shortage.

**Cause,** from reading the code of 0.4.0: src/core/epochs/vacancies.cc:16 (announce), called from src/core/epochs/offer.cc:110, asks neither ControlLink::spare nor silent_until_.

**Fix.** A node announces a vacancy only while half of its allowance of messages is left. Otherwise the news waits for the next plan.

**Test.** `StayWithinTheAllowanceOfMessages`. The reproducer was `cluster/vacancies-pass-message-bound`.
