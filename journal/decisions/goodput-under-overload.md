# Goodput under overload

- Date: 2027-01-10
- Summary: Removing the feedback that made more load deliver less.

## Problem

At twice the fleet's load, three servers of 0.4.0 delivered half as many messages as at its normal load.

## Uploads do not yield

An upload put each slice of 256 KiB at the end of its loop's task queue. A root of 5 MB waited 20 times behind a saturated loop, and the next version grew meanwhile. It now writes until the socket is full, and
resumes as soon as the socket has space. Its direct memory is still one slice.

A prototype with one large slice raised the follow-ups of two saturated servers from 13,264 to 20,756 a second, and cut the mean write from 2.4 to 1.6 MB (one simultaneous pair, on a shared machine).
