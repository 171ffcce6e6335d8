# Fair shares for clients

## Problem

Every limit on clients was first come, first served, and each was seen to let a few members stop the rest:

| resource | what happened |
|---|---|
| 512 disk queries | one bank filled the queue, and all statements stopped until 6 minutes after it had left |
| frames | 16 banks held 1 GiB with frames that they never finished |
| connections | 24 banks locked out all others and the operators, at 1,024 open files |
| queries of unregistered keys | they shared one rate, so one key made `status` fail |

## Options

| option | verdict |
|---|---|
| smaller limits per bank | 2,400 times any useful limit is still too much |
| a timeout for unfinished frames and idle connections | the holder reconnects, and a slow link is punished |
| wait for the resource | the waiting ones are the victims |
| **charge when it is taken, and evict the largest holder** | a newcomer always gets in, and one table serves all three resources |

A frame is charged by its declared length, before the bytes arrive. Declaring is free, but it only makes the declarer the largest holder. All unregistered keys count as one holder of connections and memory, since keys cost nothing to make.

A fair queue is not enough for history, because one query can decode 1,000 requests of 8,192 transfers. So a member reads one slice of 128 entries at a time, and a closed connection cancels the remaining slices.

Two leaks showed only on reading the code again. A complete large frame followed by one byte kept its buffer without a charge, so the charge now lasts until the buffer shrinks. Answers that wait for a client that does not read were not counted at all.

The tests check who is evicted and that the tables empty. No timing was measured for this change.

## What is open

A member still waits for one slice of each other busy member, and a slice's cost is not charged. Unregistered keys share 256 connections, so a flood of handshakes can still evict an observer.
