# A cut-off was signed with old time zone rules, or the opposite offset

- **Found by:** a model that compared the product with public reports of similar faults, on running processes.
- **Symptom:** On a host with old rules, days closed an hour off for 50 years. `Etc/GMT+3` closed them six hours later than its signers meant. No output showed an offset.
- **Cause:** `jiff` prefers the host's rules to its bundled ones, whatever their age. The sign in `Etc/GMT+3` is the opposite of the usual one.
- **Fix:** The host's rules count only if their version is later than the program's. Those names are refused for new commands. Signers see the next close in UTC.
- **Sibling:** `resume-bank` also ends a suspension of debits, which its signers did not see. Its description now says so.
- **Cost:** A host's newer rules are ignored if it has no `tzdata.zi` that states their version.
- **Test:** `ledger::cut_off::the_newer_of_the_hosts_and_the_programs_rules_apply` and `admin::cut_off::tests::times_and_zones_are_read_or_refused` in `dimora`.
