# The Kubernetes manifest discards the evidence of a rollback

- Date: 2027-01-10

A model that compiled the open bugs saw that `deploy/kubernetes.yaml` kept the state directory in an `emptyDir`. New pods then serve a store that went back while no server ran.

**Fix.** All servers mount one `ReadWriteMany` claim. A StatefulSet with a claim for each pod needs no such storage class, but stops a server before it starts the new one, which the rollout avoids on purpose.
Without a suitable class the pods stay pending, so the omission is visible.

**Test.** `deploy/check-kubernetes` fails unless the state volume names an existing claim, and did so before the fix. No pod has been run.
