# A hint from a full partition's window was no result

- Date: 2027-01-09

[An earlier fix](refusal-then-applied.md) had left this open, and the simulation showed it in about 1 seed in 300. A first attempt got a message and its copy got a hint, or the retry of a
request that had got a hint took a message. The request was a long poll that named a partition on which its server had over a thousand calls open.

The server answered such a poll by itself, so the partition had no record. Now `RedirectRecorder` collects the hints for 20 ms, and the partition records up to 1,000 of them in one command before they are sent.
A poll that turns out to have another record goes to the partition, which replays it.

Sending each poll to the partition would restore the flood that [the windows](../../decisions/sudden-load.md) exist to prevent. `OVERLOADED` would too, because a retry passes the window.

Such a hint now takes 20 ms and one write, and a record of about 22 bytes for 370 s. The command needs feature level 3; until then these polls wait for a slot or for the end of their wait.

`SuddenLoadTest.retryOfAPollThatAFullPartitionHasRedirectedTakesNoMessage` fails without the fix.
