# A start converted a backup into a data directory

**Found by** a model, trying an operator's slips (`../review-slips-2.md`).

**How it showed.** With `data_directory` naming a backup, the node restored it in place. It lost its manifest, and `backup create`
refused it from then on.

**Cause.** A copy of a backup may be put in place, and nothing told it from the original.

**Fix.** The manifest stores its own inode number and birth time, which no copy has. A start refuses the directory unless both are known and differ.

**Not chosen.** Refusing every directory with a manifest, which would end the documented restore in place. The inode number alone, which FUSE
and CIFS mounts may change.

**Cost.** The manifest has version 3, which earlier releases refuse. A copy of a backup with an older manifest is refused too, and
needs `backup restore`. So is any copy if either file system has no birth times.

**Test.** `backup::a_start_refuses_a_backup_and_restores_a_copy_of_it` and `a_start_refuses_a_backup_on_a_file_system_without_birth_times`.
