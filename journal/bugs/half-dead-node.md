# A node could outlive a panic, and stay down after SIGHUP

- **Found by:** a model that reviewed the code; not seen on a running node.
- **Symptom:** Built from a package archive, which lacks `panic = "abort"`, a node would go on without a task that had panicked. systemd counts an end by SIGHUP as clean. A limit of 4,096 open files left storage 256.
- **Cause:** The abort came from the build profile alone, and the unit had only `Restart=on-failure`.
- **Fix:** `node run` installs a panic hook that aborts. The unit has `RestartForceExitStatus=SIGHUP`, and its comment says what it does on a failed mount. Storage keeps a quarter of the open files, up to 1,024. The guide gives the flag for overflow checks.
- **Cost:** Up to 768 fewer connections under a hard limit below 20,480.
- **Test:** `panic_of_a_detached_task_ends_the_process` and `connections_leave_files_for_storage_and_room_for_one_more`. The unit's line follows systemd.service(5), and has not run under systemd.
