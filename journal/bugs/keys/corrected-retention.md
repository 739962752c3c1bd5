# A corrected retention kept the mistaken one's delay

- Date: 2027-01-09

A model that tested release 0.3.0 set a retention of 3 s, corrected it to 30 s at once, and lost an old key after 3 s. Only a new or shorter retention set the time before which
a policy removes nothing, so the longer one inherited the short delay.

Any change of the retention during that delay now starts the delay of the new value. Putting the same policy again still does not, so programs that set their policies at each start
cannot postpone removals. It costs nothing. `PolicyRulesTest` shows it.
