# `{"all": false}` redrives every dead letter

- Date: 2027-01-10

A tester (a model) sent that body, as a generated client does for an empty selection, and got every dead letter redriven.

**Cause.** `all` has no presence, and over HTTP a request without a selection means all.

**Fix.** `RequestParser` refuses a stated `all` that is not true, in the body or the query, unless there are IDs. The unary RPC already refused it. `Exchange` cannot tell `false` from an omitted field, which the libraries of 0.5.0 send for all.

**Test.** Three cases of `HttpTest.refusesInvalidRequestWithItsCause` fail without the fix. The tester's script passes in both layouts.
