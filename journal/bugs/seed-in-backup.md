# A backup held the id index's secret

**Found by** a model, reviewing a later id index.

**How it showed.** By reading: whoever has a backup could choose ids that collide in that node's index.

**Cause.** The history, whose secret is in every backup, used the start's seed as the id index and the salts do.

**Fix.** The history's secret is a hash of the seed.

**Cost.** An existing directory keeps its secrets until its id index is rebuilt.

**Test.** `id_window::a_backup_does_not_hold_the_seed`.
