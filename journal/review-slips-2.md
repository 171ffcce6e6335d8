# Review: more slips, and carrying the journal over

A third check used the two guides on clusters of 4 nodes on loopback with a light load. Each slip ran once or
twice by script, without systemd. After the repairs, the balances were compared with the receipts and the imports.

## A stall that the guide did not end

All nodes pruned. Node 3 was restored from a backup that was too old, so it could not catch up. Node 1 was then
restored from the same backup without its journal, which stalled the ledger. All nodes restarted, and node 3 was
restored from a new backup, again without its journal. Both of these restores go against the guide.

Moving `data.old` back on node 1, as the guide advises, left it `recovering` for the 45 s of the wait. While it was
`recovering` on the restored directory, it had signed votes to replace the master, and its peers showed a higher
sequence number than `data.old` had. The same advice ended four other stalls. The likely difference is those votes,
but no control confirmed it. All 4 nodes held the last block. Balances could not be read, and no other repair was tried.

Open: a node that has run on a restored directory can make its intact `data.old` outdated.

## Other findings

- After a repeated first `mv`, the directory with the votes is `data.old.~1~`. Moving `data.old` back left the ledger
  stalled, and moving `data.old.~1~` back ended the stall. The guide now names it.
- A `data_directory` that names a backup converts it into a data directory. It still verifies and restores, but it loses
  its manifest, and `backup create` refuses it.
- `backup create` reported a flipped bit in the id log of a running node, and `status` did not within 10 s. A restart repaired it.
- The journal step fails without a message if `data` has the marker `recovering`.

## Refuted

- The journal step as written, repeated, after the `mv`, on a running node, after a killed restore, and with a backup that is too old.
- The journal of another node or another cluster: the start is refused. The node's own outdated journal: it stays `recovering`.
- Secret, public, bank and node keys in each other's positions; a receipt path that names a key; merged signatures of
  different commands; another node's address; a cut, outdated or regenerated cluster file; a submission during a stall.
- Concurrent backups, another node's backup or a snapshot into the same directory, mixed or missing manifests, and a
  backup as an archive or into a node's directory.
- Flipped bits in both identity files, in the journal, and in the newest segment of all nodes.
