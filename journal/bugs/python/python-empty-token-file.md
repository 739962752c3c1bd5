# A token file that was empty during its rewrite ended a Python worker

- Date: 2027-01-09

A model found it as a tester. `fetch-secret >token` truncates the file before it writes. A call in between had no `Authorization`
header, and `run_worker` raised `AccessDeniedError`.

The parser accepts the empty text, which stands for no token. A reload that gives it is now logged, and keeps the previous token, as any
other invalid file does. A file that is empty from the start still means no token. There is no cost.

Test: `test_token_file_that_becomes_empty_keeps_the_previous_token`.
