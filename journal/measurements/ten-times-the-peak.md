# Ten times the peak, with the commit log

- Date: 2027-01-10
- Summary: Where the time goes on 12 and 24 separate servers, and what limits 100.

## The questions

Twelve servers of 4 cores need 48 cores, and their generators as many again, so one machine of 32 cores cannot answer these:

1. Do 12 cold servers with the commit log carry 80,000 cycles/s within the limits? If not, where does the time go, and is it the servers' or the generators'?
2. Do they return to the limits within 5 s after a machine is destroyed, slowed to half, or cut off?
3. Does anything grow faster than the load from 12 servers to 24?
