# `wayline inspect object ""` printed a stack trace

- Date: 2027-01-09

A model found this as a tester.

**Cause.** The store selects an endpoint by the first character of an object's name.

**Fix.** The command refuses an empty name with status 2. It has no cost.

**Test.** `InspectCommandTest.refusesAnEmptyObjectName`.
