# The OpenAPI description requires two optional filters

- Date: 2027-01-10

A tester (a model) found `group` and `key` of `ListMessages` marked as required, and the names of two deletions as optional.

**Cause.** `OpenApi` decided by the field's name alone. **Fix.** A field with presence is optional, and `limit` and `schedule` are required names.

**Test.** `OperatorEndpointsTest.openApiRequiresNamesButNoFilters` fails without the fix. The tester's script passes.
