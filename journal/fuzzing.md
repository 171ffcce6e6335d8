# What fuzzing found

Random bytes stop at the first signature or checksum, so two targets sign or checksum the altered input again. That is where the storage findings came from. The network decoders, which bound every list before they allocate, had none.

| finding | found by |
|---|---|
| a journal record with an unknown instance panics at start | the seeded test, within 1,500 inputs |
| an altered history baseline in a checkpoint overflows a subtraction | libFuzzer, after 973 inputs |
| a run descriptor with a huge bucket count overflows a multiplication | the seeded test, within 15,000 inputs |
| a run descriptor with no buckets indexes an empty filter | altering every byte in turn |

All four need a valid checksum over wrong content, as in a backup from an untrusted source.

libFuzzer was expected to be the strongest tool everywhere. On the data directory it ran 14 inputs a second under the address sanitizer and missed the last two findings in 5,796 inputs. The directory has only 28,000 checksummed bytes, so trying each with two masks took a minute on five threads and found both.

The other nine targets ran for 2 minutes each, and `operations` and `snapshot` for 400 s more: 11 million inputs in all, with no finding. The slowest was `cluster_file`, with 60,000.
