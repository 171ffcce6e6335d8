# Model checking the view change

## Problem

The safety argument for chained, cumulative votes is our own, and one hole in it (a second new-view
message after a restart) was found only by rereading. It needed an exhaustive check.

## What was tried

Stateright was chosen over Spin because it runs under `cargo test` with nothing to install.

| model, 3 correct nodes and 3 views | states | result |
|---|---|---|
| each node has its own view and its full vote history, 30 proposals | unknown | not finished in 150 s on 8 cores |
| the same with 20 proposals | unknown | not finished in 60 s |
| views finish one after another; history is reduced to certificates; 30 proposals | 11,659,902 | agreement holds |
| the same, forks at height 1 only | 1,113,463 | holds; this one runs in CI |
| the same, and the last view may reach height 3 | 8,423,042 | holds |

The reduction is sound because a step in view v depends only on messages of views up to v.

## Wrong guess

Height 2 looked enough for every planted defect. Ranking locks by height alone was *not* found there:
the stale, higher base must be extended once more before it conflicts with a commit, which takes
height 3. A model that is too small passes quietly, so every rule has its planted defect, and each is
run on a tree in which it shows.

The replacement model has 50,745 states and four planted defects.
