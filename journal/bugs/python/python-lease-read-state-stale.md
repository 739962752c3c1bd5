# A Python lease returned the state of its grant after a newer write

- Date: 2027-01-09

A model found it as a tester. A holder passed its token to `wayline state put`, which stored 200. `lease.read_state()` and
`download_state()` still gave 100, the holder added 1, and the acknowledged write was lost.

The handle answered from the state that came with the grant until it had written itself. But any program with the token can write.

Both methods now always ask a server, for tasks and in `wayline.aio` too. Keeping the cache until `token` is read was rejected, because
`get_lease` and `list_keys` also give the token. The cost is one read for each call; `initial_state` still needs none.

Test: `test_holder_reads_what_another_program_wrote_with_its_token`.
