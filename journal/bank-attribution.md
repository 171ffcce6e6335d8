# Naming the censored bank

## Problem

A primary holds a bank by holding a lane, which delays every bank behind it by the same time. Ranked
by delay, the victim is one of hundreds with equal figures, and ranked by delayed requests the
busiest banks always win.

## Decision

The victim is in the first omitted batch of each held lane. A finding names the banks of the last 32
such batches, ordered by how many of them contain the bank. Ties go to the bank whose presence chance
explains least, by its share of all batches. Where chance explains all of them, the busiest is first.
If any batch was overtaken, batches from an earlier pause are left out, because they would favour the
busiest banks.

Rejected by argument: a sum of log-likelihoods. The busiest bank is in nearly every batch, so it
scores nothing even when it is the victim, and a rare bank that appears once by chance outranks it.

The verdict orders banks by their fifth-best position among the complaints. Four hostile complaints
can then neither add a bank nor push the victim back.

## What it cannot do

One held request has a payer and a payee, and nothing shows which of them is the target. In the
simulator a bank that is held once is named first or second, and one that is delayed repeatedly is
first. Holding the second-busiest payee holds nearly every batch, as holding the busiest does, and
the two cannot be told apart.

## A mistake

The status page's worst banks recorded a batch's delay once, when it was first overtaken. A bank that
waited 1.6 s showed 276 ms. The delay is now raised at every poll while the batch is held.
