# One command as root broke the service user's next one

**Found by** a model, following the public documents (area `public`).

**How it showed.** After `backup create` had run once as root, the service user's backups into that directory failed.

**Cause.** New files belonged to the caller, and only their owner can read them.

**Fix.** A file or directory that root creates gets the owner of the directory that holds it.

**Cost.** Whoever owns the target's parent directory can read a backup that root has made.

**Test.** `file_system::new_files_and_directories_get_the_owner_of_their_directory`, which differs from the old behaviour only as
root.

**Siblings**, found by a model that tested the operator's tools. `node init` as root left a data directory of root, and now follows the same rule. `cluster update` failed on a file
with root as its owner or group, and now gives up that part of the ownership. A key that root generates stays root's, since the directory's owner may be another party.
The tests are `private_directory_gets_the_owner_of_its_parent` and `owner_of_a_directory_replaces_a_file_that_root_has_put_there`, which also differ only as root.

**A foreign group**, found by a model that tested the operator's tools. `cluster update` still failed on a file of root whose group the user is not in, since only root's group was given up. Any group is now
given up if every user can read the file. The user's own group then gets no permission that others lack, so the former group loses its write permission. A file that only its group reads is still refused, and the
error names the group. The test is `foreign_group_is_given_up_only_if_every_user_reads_the_file`, which differs only as root.

**An ACL, and group 0**, found by a model that tested these fixes. `cluster update` exited with 0 and locked out a reader in two cases: it dropped the file's POSIX ACL, and it gave up group 0 of a file with mode 0640, although
that group's members need not be root. It now copies the ACL, and treats group 0 like any other. A group without read permission is given up. The cost is that an owner outside group 0 must first change such a file's group or mode.
The tests are `replacement_keeps_the_access_acl` and `group_0_is_not_given_up_while_only_it_reads_the_file`, which differs only as root.
